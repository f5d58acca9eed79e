package web_test

import (
	"strings"
	"testing"
)

func TestAnAdminMovesTheLead(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\n")
	b := newBrowser(t)
	b.signsIn(c.url+"/", "olga")
	b.sees("#controllers:has(button:enabled)", "Leads", "Follows")
	b.photograph("controllers")
	button := strings.TrimSuffix(evaluate[string](b, `document.querySelector('#controllers button').innerText`), "…")
	name := strings.TrimPrefix(button, "Hand over to ")
	b.orders(button, "its disk is to be replaced")
	b.sees("#controllers tr:has(.badge.good)", name)
	if audit := c.Do(t, "audit"); !strings.Contains(audit, "hand over to "+name+": its disk is to be replaced") {
		t.Errorf("the audit record is:\n%s", audit)
	}
}
