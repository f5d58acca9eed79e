package web_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestAHotfixIsShownAndEnded(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms}\n" +
		"run: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	devtest.Run(t, "git", "-C", repository, "checkout", "-qb", "urgent")
	merge("Stop the leak", "echo two")
	waittest.Poller(200*time.Millisecond, patience)(t, "a stable release, and the new controllers to agree on their version", func() bool {
		return c.Command("hotfix", "shop", "urgent", "--detach", "--reason", "it leaks").Run() == nil
	})
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#hotfix:has(button:enabled)", "urgent", "it leaks", "no commit ships until")
	b.photograph("hotfix")
	b.orders("End the hotfix", "it is mended otherwise")
	b.sees("body:not(:has(#hotfix))", "shop")
	c.wantOnRecord("ended the hotfix urgent of shop: it is mended otherwise")
}
