package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestARestartIsOrderedAndShowsInTheTimeline(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", "shop", c.file(script("echo one")))
	c.Do(t, "ship", "shop", c.file(script("echo two")))
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the new controllers to agree on their version", func() bool {
		return c.Command("restart", "shop", "eu-west-1").Run() == nil
	})
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#orders:has(#rollback:enabled)", "Roll back to", "Restart")
	b.orders("Restart", "they leak")
	b.sees("#verdict", "Restarted", "3 of 3")
	b.clicks("#about a", "Events")
	b.sees("#events", "ordered a restart of shop: they leak", "Switched to a new program", "eu-west-1", "Wave 1 of 1 opened")
	b.photograph("events")
	b.do(chromedp.Navigate(c.url + "/?events=all&on=region%3Dmoon"))
	b.sees("#events", "Events of all services", "No host has region=moon")
}

func TestAVerdictFromTheTrafficIsATable(t *testing.T) {
	f, b := open(t, api.Role_ROLE_VIEW)
	s := corvane(0.6)
	s.Traffic = "bad: failed in eu-west on the new build: 41.2% of 398 requests, with 2 of 2 hosts failing (there is no control)"
	f.board.Put(packed([]*api.ServiceStatus{s}))
	b.sees("#traffic table", "failed in eu-west", "41.2% of 398; 2 of 2 hosts failing", "No control")
	b.photograph("traffic")
}
