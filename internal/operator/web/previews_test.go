package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// These tests hold what the controllers say that an order would do against what the page shows, for each kind of service and rollout.

// once repeats a command until the fleet accepts it.
func (c *company) once(args ...string) {
	waittest.Poller(200*time.Millisecond, patience)(c.t, "the fleet to accept "+strings.Join(args, " "), func() bool { return c.Command(args...).Run() == nil })
}

func TestARollbackNamesTheHotfixThePinAndTheTryoutThatGoWithIt(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms}\n" +
		"run: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	git := func(args ...string) string {
		return strings.TrimSpace(devtest.Run(t, "git", append([]string{"-C", repository}, args...)...))
	}
	c.Do(t, "where", git("rev-parse", "HEAD"), "--wait", "2m")
	merge("Take cards", "echo two")
	c.Do(t, "where", git("rev-parse", "HEAD"), "--wait", "2m")
	git("checkout", "-qb", "faster")
	merge("Take them faster", "echo three")
	c.once("try", "shop", "faster", "us-east-1", "--for", "25m", "--detach")

	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	bothSay := func(lines ...string) {
		b.clicks("#rollback", "Roll back")
		b.sees("#confirm", lines...)
		b.photograph("rollback")
		b.types(kb.Escape)
		dryRun := c.Do(t, "rollback", "shop", "--dry-run")
		for _, line := range lines {
			if !strings.Contains(dryRun, line) {
				t.Errorf("the dry run lacks %q:\n%s", line, dryRun)
			}
		}
	}
	b.sees("#tryouts", "Running", "On us-east-1")
	b.sees("#progress", "1 in a tryout")
	bothSay("these end: faster")

	c.Do(t, "try", "shop", "faster", "--end")
	c.once("pin", "shop", "eu-west-1", "--reason", "to profile it")
	b.sees("#pins", "Kept on")
	b.sees("#progress", "1 pinned")
	if width := evaluate[float64](b, `document.querySelector('#pins .lines').clientWidth`); width < 150 {
		t.Errorf("the pin's reason has %v pixels", width)
	}
	bothSay("these pinned hosts leave their release too: eu-west-1")

	hotfix := git("rev-parse", "HEAD")
	c.Do(t, "hotfix", "shop", "faster", "--reason", "it is too slow")
	b.sees("#about", "ordered by admin")
	bothSay("the hotfix faster")

	t.Log("the hotfix's commit is found")
	if where := c.Do(t, "where", hotfix[:8]); !strings.Contains(where, "It is the hotfix faster") {
		t.Errorf("where says:\n%s", where)
	}
	b.types("/", hotfix[:8], kb.Enter)
	b.sees("#found", "It is the hotfix faster", "live on 2 of 3 hosts")
	b.do(chromedp.Navigate(c.url + "/?find=eu-west-1"))
	b.sees("#found", "Healthy, pinned")
}

func TestARollbackCountsThePresentHosts(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	c.Do(t, "hosts", "exclude", "eu-west-1", "--reason", "repairs")
	c.Do(t, "ship", c.file(script("echo two")), "--service", "shop")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.clicks("#rollback", "Roll back")
	b.sees("#confirm", "3 hosts will go back")
	b.types(kb.Escape)
	c.Do(t, "hosts", "drain", "eu-west-1", "--reason", "repairs", "--wait")
	b.clicks("#rollback", "Roll back")
	b.sees("#confirm", "2 hosts will go back")

	t.Log("a freeze of the fleet leaves room for the service's own")
	c.Do(t, "freeze", "--fleet", "--reason", "a holiday")
	b.sees("#main:has([data-order=freeze]:enabled)", "a holiday")

	t.Log("an order that would be refused cannot be given")
	b.types(kb.Escape)
	c.Do(t, "rollback", "shop", "--reason", "it is bad")
	evaluate[any](b, `(e => { e.disabled = false; e.dataset.subject = JSON.stringify({service: 'shop', id: 'ffff', release: {build: 'ffff'}}); e.click(); })(
		document.querySelector('#orders [data-order=rollback]')) ?? 0`)
	b.sees("#confirm:has(#really:disabled)", "Refused", "has no rollout ffff")
}

func TestAnAbortSaysThatItStopsASingleRun(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.once("apply", c.file("name: shop\nrun: {command: ./run, once: true}\n"))
	c.Do(t, "ship", c.file(script("echo migrating")), "--service", "shop", "--detach")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#single-run", "Under way")
	b.sees("#orders:has([data-order=rollback]:disabled):has([data-order=restart]:disabled)", "Abort the run")
	b.clicks("#orders button", "Abort")
	b.sees("#confirm", "Stops", "Nothing is undone, and its outcome is unknown")
	b.types("it takes too long", kb.Enter)
	b.sees("#single-run", "Outcome unknown")
	b.sees("#verdict", "Stopped")
}

func TestASecretsRolloutIsNotShownAsABuilds(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	set := func(value string) {
		cmd := c.Command("secret", "set", "shop", "db")
		cmd.Stdin = strings.NewReader(value)
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	const file = "name: shop\nhosts: {}\nrun: {command: ./run, env: {PASSWORD: {secret: db}}}\n"
	set("first")
	c.apply(file + "rollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	c.Do(t, "ship", c.file(script("echo two")), "--service", "shop")
	c.apply(file + "rollout: {waves: [30, 100], bake: 10m}\n")
	set("second")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "olga")
	b.sees("#about", "Rolling out version 2 of the secret db")
	b.sees("#progress", "healthy on version 2 of the secret db")
	b.clicks("#rollback", "Roll back")
	b.sees("#confirm:has(#really:enabled)", "This withdraws build", "Bars")
	b.types(kb.Escape)
	b.clicks("#orders button", "Abort the rollout of version 2 of the secret db")
	b.sees("#confirm", "Hosts keep their build", "version 2 of the secret db, which then stays out")
	b.types("the wrong password", kb.Enter)
	b.sees("#verdict", "The last rollout, of version 2 of the secret db")
}
