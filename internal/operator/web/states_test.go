package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// stageInTable is an expression for the word that the table of commits has for one of them.
func stageInTable(commit string) string {
	return fmt.Sprintf(`[...document.querySelectorAll('#commits tbody tr')].find(row => row.cells[0].innerText === %q)?.querySelector('.badge').innerText`, commit[:8])
}

// agreeOn waits until the table has this word for a commit, and requires the same of its panel, `where` and `commits`.
func (s shop) agreeOn(commit, stage string) {
	s.t.Helper()
	s.awaitTrue(fmt.Sprintf("%s === %q", stageInTable(commit), stage))
	s.clicks("#commits td:first-child a", commit[:8])
	s.sees("#found h2 .badge", stage)
	s.clicks("#found button", "Close")
	word := strings.ToLower(stage)
	if said := s.run("where", commit); !regexp.MustCompile(`Stage +` + word + ":").MatchString(said) {
		s.t.Errorf("the page says %s, and where says:\n%s", stage, said)
	}
	if said := s.run("commits", "shop"); !regexp.MustCompile(commit[:12] + ".* " + word + "  ").MatchString(said) {
		s.t.Errorf("the page says %s, and commits says:\n%s", stage, said)
	}
}

func TestThePageAndTheCommandsHaveOneWordForACommitsState(t *testing.T) {
	s := openShop(t)
	s.apply(fromGit, "0s")
	s.mergeAndShip("a")
	bad := s.mergeAndShip("bad")
	s.run("rollback", "shop", "--reason", "wrong prices")
	s.serves("a")
	s.agreeOn(bad, "Withdrawn")
	s.photograph("withdrawn")

	t.Log("it rolls out again under its fix, and passes through no other state")
	evaluate[any](s.browser, fmt.Sprintf(`window.words = [], new MutationObserver(() => words.push(%s))
		.observe(document.body, {subtree: true, childList: true, characterData: true}), 0`, stageInTable(bad)))
	wait := s.write("wait", "")
	s.merge("fix", "Mend the prices")
	s.run("thaw", "shop")
	s.agreeOn(bad, "Rolling out")
	os.Remove(wait)
	s.serves("a", "bad", "fix")
	s.agreeOn(bad, "Live")
	if words := slices.Compact(evaluate[[]string](s.browser, `words.filter(Boolean)`)); !slices.Equal(words[slices.Index(words, "Rolling out"):], []string{"Rolling out", "Live"}) {
		t.Errorf("the table said %q", words)
	}

	t.Log("an abort withdraws a commit too")
	s.write("wait", "")
	aborted := s.merge("slow", "Start slowly")
	s.agreeOn(aborted, "Rolling out")
	s.run("abort", "shop", "--reason", "it hangs")
	s.agreeOn(aborted, "Withdrawn")
	s.serves("a", "bad", "fix")
}

func TestThePageNamesTheCommitThatWasBuiltAndKeepsItsPanelInAnOutage(t *testing.T) {
	s := openShop(t)
	s.apply(fromGit, "0s")
	s.mergeAndShip("a")
	s.run("freeze", "shop", "--reason", "so that it is held in time")
	held := s.merge("held", "Break the law")
	s.run("hold", held, "--reason", "the lawyers")
	s.run("thaw", "shop")
	s.mergeAndShip("sound")
	s.serves("a", "sound")

	s.sees("#about", "without "+held[:8])
	built := evaluate[string](s.browser, `document.querySelector('#about a').innerText`)
	if files := devtest.Run(t, "git", "-C", filepath.Join(s.dir, "repo"), "ls-tree", "--name-only", built); files != "a.txt\nsound.txt\n" {
		t.Errorf("the page names commit %s, which has:\n%s", built, files)
	}
	for _, command := range [][]string{{"status"}, {"status", "shop"}, {"history", "shop"}, {"show", "shop"}} {
		if said := s.run(command...); !strings.Contains(said, built) {
			t.Errorf("%v does not name commit %s:\n%s", command, built, said)
		}
	}
	s.clicks("#about a", built)
	s.sees("#found", "Add sound", "Without "+held[:8], "Build log")
	s.photograph("built-commit")

	for _, controller := range s.fleet.Of(api.Role_ROLE_CONTROLLER) {
		s.fleet.Halt(controller)
	}
	// The panel asks again only once it has dealt with its last answer, so by the second failure it has dealt with the first.
	evaluate[any](s.browser, `window.failures = 0, (send => window.fetch = async (address, options) => {
		const response = await send(address, options);
		failures += address === 'api/GetCommit' && (!response.ok || Boolean((await response.clone().json()).error));
		return response;
	})(window.fetch), 0`)
	s.sees("#found", "No update from the fleet's leader")
	s.awaitTrue(`failures > 1`)
	s.sees("#found", "Add sound", "Build log")
	s.photograph("panel-in-an-outage")
}

func TestAPhoneShowsAProblemWholeAndAnExcludedHostIsNotToBeExcluded(t *testing.T) {
	s := openShop(t)
	s.do(chromedp.EmulateViewport(375, 800))
	s.apply(fromGit, "0s")
	s.mergeAndShip("a")
	s.mergeAndShip("bad")
	silent := s.fleet.Of(api.Role_ROLE_HOST)[0]
	s.fleet.Halt(silent)
	s.run("rollback", "shop", "--reason", strings.Repeat("customers see wrong prices. ", 6))
	s.sees("#main", "is frozen", "Host "+silent.Name+" is silent", "hosts exclude")
	s.awaitTrue(`document.querySelectorAll('.problem button').length > 1`)
	s.photograph("phone")

	// Each problem's text has the whole width, and none of it is hidden.
	cramped := evaluate[[]string](s.browser, `[...document.querySelectorAll('.problem')].filter(problem =>
		problem.querySelector('div:not(.buttons)').offsetWidth < 0.85 * problem.offsetWidth || problem.scrollWidth > problem.clientWidth ||
		[...problem.querySelectorAll('.why')].some(why => why.scrollHeight > why.clientHeight + 1)).map(problem => problem.innerText)`)
	if len(cramped) > 0 || !evaluate[bool](s.browser, `document.documentElement.scrollWidth <= innerWidth`) {
		t.Errorf("the page is too wide, or these are cramped: %q", cramped)
	}
	s.sees("#commits", "Withdrawn")
	s.awaitTrue(`(table => table.scrollWidth <= table.clientWidth)(document.querySelector('#commits .scroll'))`)

	s.run("hosts", "exclude", silent.Name, "--reason", "in repair")
	s.awaitTrue(`(text => text.includes('1 more excluded') && text.includes('may still be serving') && !/hosts exclude|Exclude/.test(text))(
		document.querySelector('#main').innerText)`)
	s.photograph("phone-excluded")
}
