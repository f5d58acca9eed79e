package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestAPinIsShownAndEnded(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the new controllers to agree on their version", func() bool {
		return c.Command("pin", "shop", "eu-west-1", "--reason", "to profile it").Run() == nil
	})
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#pins:has(button:enabled)", "eu-west-1", "1 of 1 healthy", "to profile it")
	b.photograph("pins")
	b.orders("Unpin eu-west-1", "that is done")
	b.sees("body:not(:has(#pins))", "shop")
	if audit := c.Do(t, "audit"); !strings.Contains(audit, "unpinned eu-west-1 in shop: that is done") {
		t.Errorf("the audit record is:\n%s", audit)
	}
}
