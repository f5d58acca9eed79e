package web_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestADrainIsShown(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the new controllers to agree on their version", func() bool {
		return c.Command("hosts", "drain", "eu-west-1", "--reason", "a new disk").Run() == nil
	})
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#progress", "1 more drained")
}
