package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// These tests hold what an order's dialog says against what that order then does to a real fleet.

// ship ships a build with the file NAME.txt, and returns the start of the build's id.
func (s shop) ship(name string, flags ...string) (build string) {
	answer := s.run(append([]string{"ship", filepath.Dir(s.write(name+"/"+name+".txt", name)), "--service", "shop", "--json"}, flags...)...)
	return regexp.MustCompile(`"build":\s*"(\w{8})`).FindStringSubmatch(answer)[1]
}

// applyRollout applies a file with the shop's program, and these keys in its rollout section.
func (s shop) applyRollout(keys, more string) {
	s.run("apply", s.write("shop.yaml", fmt.Sprintf(`name: shop
run:
  command: while [ -e %s/wait ]; do sleep 0.1; done; exec python3 -m http.server --bind 127.0.0.1 $PORT
  listen: ":%s"
  user: %s
  health: {http: /, start_timeout: 4m}
rollout: {%s}
%s`, s.dir, shopPort, devtest.Me(s.t), keys, more)))
	s.clicks("#services a", "shop")
}

// reads opens a dialog, waits for its texts, and closes it. A dialog is fixed when it opens, so it is opened anew until the page has caught up.
func (s shop) reads(selector, button string, texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		s.awaitTrue(fmt.Sprintf(`(button => {
			const dialog = document.querySelector('#confirm');
			if (!dialog.open && !button) return false;
			if (!dialog.open) button.click();
			if (dialog.querySelector('[aria-busy=true]')) return false;
			const said = dialog.innerText;
			dialog.close();
			return said.includes(%q);
		})([...document.querySelectorAll(%q)].find(e => !e.disabled && e.innerText.includes(%q)))`, text, selector, button))
	}
}

func TestRollbacksAndBarsAreShownAsTheyHappen(t *testing.T) {
	s := openShop(t)
	s.applyRollout("waves: [100], bake: 0s", "")
	s.ship("a")
	b, c := s.ship("b"), s.ship("c")
	s.ship("c")
	s.sees("#verdict", "Succeeded, and changed nothing")

	t.Log("hosts that take turns back are not said to go at once, or shown as switching while they wait")
	s.applyRollout("waves: [100], bake: 0s, max_unavailable: 1", "")
	s.reads("#rollback", "Roll back", "To\nbuild "+b, "3 hosts will go back, at most 1 at a time")
	wait := s.write("wait", "")
	s.clicks("#rollback", "Roll back")
	s.types("first reason", kb.Enter)
	s.awaitTrue(`/1\s+Switching\s+2\s+Staged/.test(document.querySelector('#progress').innerText)`)
	os.Remove(wait)
	s.serves("b")
	s.sees("#verdict", "First reason")

	t.Log("a dialog lifts no later bar than the one that it shows")
	s.clicks("#bars button", "Lift the bar")
	s.sees("#confirm", c)
	s.run("unbar", "shop", c, "--reason", "the database")
	s.ship("c")
	s.run("rollback", "shop", "--rollout", s.latestRollout(), "--reason", "second reason")
	s.types("the database", kb.Enter)
	s.sees("#confirm-error", "Refused", "barred again since", "second reason")
	s.types(kb.Escape)
	s.serves("b")

	t.Log("the note follows a rollback of an earlier success")
	s.sees("#verdict", "Second reason")
	s.clicks("#orders button", "Roll back")
	s.sees("#confirm", "This withdraws build "+b)
	s.types("third reason", kb.Enter)
	s.sees("#verdict", "The last rollback, of build "+b, "Third reason")
	s.serves("a")

	s.sees("#bars", b)
	s.clicks("#bars button", "Lift the bar")
	s.sees("#confirm", b)
	s.types("the database", kb.Enter)
	s.awaitTrue(fmt.Sprintf(`!document.querySelector('#bars').innerText.includes(%q)`, b))
}

func (s shop) latestRollout() string {
	return regexp.MustCompile(`"id":\s*"(\w{12})"`).FindStringSubmatch(s.run("show", "shop", "--json"))[1]
}

func TestDialogsKnowWhereARolloutStands(t *testing.T) {
	s := openShop(t)
	s.applyRollout("waves: [30, 100], bake: 10m", "")
	s.ship("a", "--detach")
	s.reads("#rollback", "Roll back", "the hosts will run nothing", "If the rollout succeeds first, this order is refused")
	s.reads("#orders button", "Pause", "No further wave opens")

	t.Log("a paused rollout cannot be promoted")
	s.clicks("#orders button", "Promote")
	s.sees("#confirm", "opens the next wave")
	s.run("pause", "shop")
	s.types("it looks fine", kb.Enter)
	s.sees("#confirm-error", "Refused", "is paused")
	s.types(kb.Escape)
	s.sees(`#orders button[data-order=promote]:disabled`, "Promote")

	t.Log("the last wave has no further one")
	s.run("resume", "shop")
	s.run("promote", "shop")
	s.serves("a")
	s.reads("#orders button", "Pause", "cannot succeed until it is resumed")
	s.run("pause", "shop")
	s.reads("#main button", "Resume", "can succeed once its last bake is over")
}

func TestARollbackInALaterStageNamesAllThatGoesWithIt(t *testing.T) {
	s := openShop(t)
	const rollout, canary = "waves: [100], bake: 0s", ", canary: {hosts: {region: eu-west}, group_size: 1}"
	stages := func(gate string) string {
		return fromGit + "\nstages: [{name: staging, hosts: {region: ap-south}}, {name: production" + gate + "}]"
	}
	s.applyRollout(rollout+canary, stages(""))
	s.mergeAndShip("a")
	s.mergeAndShip("b")
	s.applyRollout(rollout+canary, stages(", approval: true"))
	s.merge("c", "Add c")
	s.sees("#stages", "At its gate")
	newer := evaluate[string](s.browser, `document.querySelector('#stages li code').innerText`)

	const inProduction = "#stages li:last-child button"
	s.reads(inProduction, "Roll back", newer, "Bars", "2 hosts of staging and production and 1 canary will go back")
	s.clicks(inProduction, "Roll back")
	s.types("it is bad", kb.Enter)
	s.serves("a")
	s.sees("#bars", newer)
}
