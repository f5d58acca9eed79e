package web_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func (b browser) searches(query string) {
	b.t.Helper()
	b.types(kb.Escape, kb.Escape)
	b.sees("body:not(:has(dialog[open]))", "Fleetwave")
	b.types("/", query, kb.Enter)
}

func (c *company) signal(signal syscall.Signal, nodes ...*api.Node) {
	for _, n := range nodes {
		if err := c.Signal(n.Name, signal); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestAnOrderIsRefusedInAnotherStateThanThePageShowed(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [30, 60, 100], bake: 10m}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop", "--detach")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "bob")
	confirmLate := func(button string, meanwhile func(), refusal string) {
		t.Helper()
		b.clicks("#main button", button)
		b.sees("#confirm", "Reason")
		meanwhile()
		b.types("it looks fine", kb.Enter)
		b.sees("#confirm-error", "Refused", refusal)
		b.types(kb.Escape)
	}

	confirmLate("to wave 2", func() {
		c.Do(t, "promote", "shop")
		b.sees("#orders button:nth-child(2):enabled", "to wave 3")
	}, "is in wave 2")
	c.Do(t, "pause", "shop", "--reason", "lunch")
	confirmLate("Resume", func() { c.Do(t, "pause", "shop", "--reason", "errors") }, "errors")
	c.Do(t, "freeze", "shop", "--reason", "a sale")
	confirmLate("Thaw", func() {
		c.Do(t, "thaw", "shop")
		c.Do(t, "freeze", "shop", "--reason", "an incident")
	}, "an incident")
}

func TestAnOrderThatOutlivesItsDialogIsFollowedToItsEnd(t *testing.T) {
	f, b := open(t, api.Role_ROLE_DEPLOY)
	f.slow.Lock()
	b.clicks("#rollback", "Roll back")
	b.sees("#confirm", "Reason")
	b.types("errors are up", kb.Enter)
	<-f.rollbacks
	b.sees("#confirm", "cannot be taken back", "Close")
	b.clicks("#cancel", "")
	b.sees("#unattended", "Roll back search", "may still go through")
	b.clicks("#orders button", "Freeze")
	b.sees("#confirm", "Freeze search?")
	f.slow.Unlock()
	b.sees("#unattended", "was carried out")
	b.sees("#confirm[open]:has(#really:enabled)", "Freeze search?", "Cancel")
}

func TestASilentHostIsNamedAndCanBeExcluded(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms}\n" +
		"run: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#commits tbody tr", "Take orders", "Shipped")

	t.Log("a search follows its commit")
	c.Do(t, "freeze", "shop", "--reason", "a sale")
	merge("Take cards", "echo two")
	b.sees("#commits tbody tr", "Take cards")
	cards := evaluate[string](b, `document.querySelector('#commits tbody code').innerText`)
	b.searches(cards)
	b.sees("#found", "Take cards", "live on 0 of 3")
	c.Do(t, "thaw", "shop")
	b.sees("#found", "Live", "live on 3 of 3")

	t.Log("a host that misses a rollback may still serve the commit")
	host := c.Of(api.Role_ROLE_HOST)[0]
	c.signal(syscall.SIGSTOP, host)
	defer c.signal(syscall.SIGCONT, host)
	c.Do(t, "rollback", "shop", "--reason", "cards are declined")
	b.sees("#found", "live on 0 of 3", "may still be serving on 1 silent host: "+host.Name)
	b.types(kb.Escape)
	b.sees("#main", "rolled back may still be serving on "+host.Name)
	b.photograph("silent-host")

	b.orders("Exclude "+host.Name, "it is frozen")
	b.sees("#progress", "100%", "of 2 hosts", "1 more excluded")
	c.signal(syscall.SIGCONT, host)
	b.sees("#progress", "100%", "of 3 hosts") // The exclusion ends by itself.
	c.Do(t, "hosts", "exclude", host.Name, "--until-included", "--reason", "in repair")
	b.sees("#progress", "of 2 hosts", "1 more excluded")
	b.orders("Include "+host.Name, "it is mended")
	b.sees("#progress", "100%", "of 3 hosts")

	t.Log("other searches")
	for query, want := range map[string]string{
		"us-east": "us-east-1", "sho": "Services", "region=us-east,eu-west": "2 hosts", cards[:3]: "too short", "tier=none": "No host has",
	} {
		b.searches(query)
		b.sees("#found", want)
	}
	b.types(kb.Escape)

	t.Log("a commit that crashes leads to the log of its crash")
	merge("Take cheques", "echo cheques bounce; exit 1")
	c.Do(t, "thaw", "shop")
	b.sees("#verdict", "cheques bounce")
	b.sees("#commits tbody tr", "Take cheques")
	b.clicks("#commits tbody a", "")
	b.sees("#found", "The program's log on")
	b.photograph("crash")
	b.clicks("#found a[href*=host]", "")
	b.sees("#found pre", "cheques bounce")

	t.Log("a rollout is shown under its own service's name")
	c.apply("name: other\nrun: {command: ./run}\n")
	rollout := strings.Fields(strings.Split(c.Do(t, "history", "shop"), "\n")[1])[0]
	b.do(chromedp.Navigate(fmt.Sprintf("%s/?service=other&rollout=%s", c.url, rollout)))
	b.sees("#main:has(#verdict) h1", "shop")

	t.Log("a phone")
	b.do(chromedp.EmulateViewport(375, 700))
	b.sees("#operator button", "Sign out")
	b.photograph("phone")
	if evaluate[bool](b, `document.querySelector('#search kbd').checkVisibility() || document.documentElement.scrollWidth > 375`) {
		t.Error("the page does not fit a phone")
	}
}

func TestAPageSaysWhatDoesNotAnswer(t *testing.T) {
	f, b := open(t, api.Role_ROLE_VIEW)
	f.leaderless.Store(true)
	b.sees("#main", "may be out of date", "No controller leads")
	b.do(chromedp.Reload())
	b.sees("#main", "The tables of commits, rollouts and hosts are missing")
	f.leaderless.Store(false)
	b.sees("#main", "Rank fresh pages higher")

	b.mayLoseServer.Store(true)
	f.stopDashboard()
	b.sees("#stale", "The dashboard's own server does not answer")
}

func TestAnOutageOfAllControllersIsCountedAndRaisesNoFalseAlarm(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms}\n" +
		"run: {command: ./run}\nrollout: {waves: [30, 100], bake: 0s}\n")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "bob")
	b.sees("#commits tbody tr", "Take orders", "Shipped")
	c.Do(t, "freeze", "shop", "--reason", "a sale")
	merge("Take cards", "echo two")
	b.sees("#commits tbody tr", "Take cards", "Built")

	for _, n := range c.Of(api.Role_ROLE_CONTROLLER) {
		c.Halt(n)
	}
	b.sees("#stale", "No update from the fleet's leader")
	b.do(chromedp.Reload())
	b.sees("#main", "The tables of commits, rollouts and hosts are missing")
	evaluate[any](b, `window.alarms = [], setInterval(() => alarms.push(...document.body.innerText.match(/.*(may be down|is silent|are silent).*/g) ?? []), 20)`)
	for _, n := range c.Of(api.Role_ROLE_CONTROLLER) {
		if err := c.Restart(n); err != nil {
			t.Fatal(err)
		}
	}
	b.sees("#liveness", "Live")
	waittest.Poller(100*time.Millisecond, patience)(t, "a thaw", func() bool { return c.Command("thaw", "shop").Run() == nil })
	b.sees("#commits tbody tr", "Take cards", "Shipped")
	if alarms := evaluate[[]string](b, `alarms`); len(alarms) > 0 {
		t.Errorf("the page said %q", alarms[0])
	}

	where := &api.GetCommitResponse{}
	cards := evaluate[string](b, `document.querySelector('#commits tbody code').innerText`)
	if err := protojson.Unmarshal([]byte(c.Do(t, "where", cards, "--json")), where); err != nil {
		t.Fatal(err)
	}
	took := where.Commit.Shipped.WallUnixMs - where.Commit.Seen.WallUnixMs
	if all := where.QueueMs + where.BuildMs + where.TransferMs + where.StartMs + where.BakeMs; all != took {
		t.Errorf("the times add up to %d ms, and the stamps are %d ms apart", all, took)
	}
	inAll := fmt.Sprintf("%d s", took/1000)
	if took < 10_000 {
		inAll = evaluate[string](b, fmt.Sprintf(`(%d / 1000).toFixed(1)`, took))
	}
	b.sees("#commits tbody td:nth-child(8)", inAll)
}
