package web_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestAFailedSingleRunIsShownAndCanBeResolved(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run, once: true}\n")
	c.Do(t, "ship", c.file("#!/bin/sh\necho no such table\nexit 7\n"), "--service", "shop", "--detach")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "bob")
	b.sees("#single-run", "at most once", "Failed")
	b.sees("#main", "no such table", "Let it run again")
	b.photograph("single-run")
	b.clicks("#main button", "Count the run as done")
	b.sees("#confirm", "Reason")
	b.types("I made the table by hand", kb.Enter)
	b.sees("#single-run", "Done")
}
