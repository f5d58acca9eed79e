package web_test

import "testing"

func TestAPinIsShownAndCanBeEnded(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {bake: 1s}\n")
	c.Do(t, "ship", c.file("#!/bin/sh\nexec sleep 600\n"), "--service", "shop")
	c.Do(t, "pin", "shop", "us-east-1", "--reason", "<b>a core dump</b>", "--detach")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "bob")
	b.sees("#pins", "us-east-1", "Until unpinned", "<b>a core dump</b>")
	b.photograph("pins")
	b.orders("Unpin", "I have the dump")
	b.sees("#main:not(:has(#pins))", "shop")
}
