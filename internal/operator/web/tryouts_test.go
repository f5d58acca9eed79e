package web_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestATryoutIsShownAndEnded(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms}\n" +
		"run: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	devtest.Run(t, "git", "-C", repository, "checkout", "-qb", "faster")
	merge("Take them faster", "echo two")
	waittest.Poller(200*time.Millisecond, patience)(t, "a stable release, and the new controllers to agree on their version", func() bool {
		return c.Command("try", "shop", "faster", "--detach").Run() == nil
	})
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#tryouts:has(button:enabled)", "faster", "Running", "to bake")
	b.photograph("tryout")
	b.orders("End the tryout", "it is no faster")
	b.sees("#tryouts:not(:has(button))", "Stopped", "it is no faster")
	c.wantOnRecord("of faster in shop: it is no faster")
}
