package web_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// These tests hold what the page says against what the hosts of a real fleet serve.

const shopPort = "8795"

// A shop is a service that lists its build's files. None of its programs gets ready while the file "wait" exists.
type shop struct {
	browser
	fleet devtest.Fleet
	dir   string
}

func openShop(t *testing.T) shop {
	devtest.Long(t)
	devtest.Need(t, "git", "python3")
	t.Parallel()
	s := shop{dir: t.TempDir(), fleet: devtest.Start(t)}
	dashboard := s.fleet.Command("dashboard", "--json")
	output, err := dashboard.StdoutPipe()
	if err == nil {
		err = dashboard.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dashboard.Process.Kill(); dashboard.Wait() })
	var invitation struct{ Link string }
	if err := json.NewDecoder(output).Decode(&invitation); err != nil {
		t.Fatal(err)
	}
	s.browser = newBrowser(t)
	s.do(chromedp.Navigate(invitation.Link))
	s.sees("#liveness", "Live")
	devtest.Run(t, "git", "init", "-q", "-b", "main", filepath.Join(s.dir, "repo"))
	return s
}

func (s shop) run(args ...string) string { return s.fleet.Do(s.t, args...) }

func (s shop) write(name, text string) string {
	path := filepath.Join(s.dir, name)
	os.MkdirAll(filepath.Dir(path), 0o755)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		s.t.Fatal(err)
	}
	return path
}

const fromGit = "source: {repository: ./repo, build: mkdir out; cp *.txt out, output: out, poll: 100ms, hold: true}"

func (s shop) apply(source, bake string) {
	s.run("apply", s.write("shop.yaml", fmt.Sprintf(`name: shop
run:
  command: while [ -e %s/wait ]; do sleep 0.1; done; exec python3 -m http.server --bind 127.0.0.1 $PORT
  listen: ":%s"
  user: %s
  health: {http: /, start_timeout: 4m}
rollout: {waves: [100], bake: %s}
%s`, s.dir, shopPort, devtest.Me(s.t), bake, source)))
	s.clicks("#services a", "shop")
}

// merge commits the file NAME.txt, and waits until the fleet knows of it.
func (s shop) merge(name, subject string) (commit string) {
	git := func(args ...string) string {
		return devtest.Run(s.t, "git", append([]string{"-C", filepath.Join(s.dir, "repo"), "-c", "user.name=Ann", "-c", "user.email=ann@example.com"}, args...)...)
	}
	s.write("repo/"+name+".txt", name)
	git("add", "-A")
	git("commit", "-qm", subject)
	commit = strings.TrimSpace(git("rev-parse", "HEAD"))
	supervisortest.Eventually(s.t, "the commit is seen", func() bool { return s.fleet.Command("where", commit).Run() == nil })
	return commit
}

func (s shop) mergeAndShip(name string) (commit string) {
	commit = s.merge(name, "Add "+name)
	s.run("where", commit, "--wait", "2m")
	return commit
}

// serves waits until every host lists just these files.
func (s shop) serves(names ...string) {
	s.t.Helper()
	link := regexp.MustCompile(`href="(\w+)\.txt"`)
	for _, host := range s.fleet.Of(api.Role_ROLE_HOST) {
		ip, _, _ := net.SplitHostPort(host.Address)
		supervisortest.Eventually(s.t, fmt.Sprint(host.Name, " serves ", names), func() bool {
			listed := link.FindAllStringSubmatch(supervisortest.Get(net.JoinHostPort(ip, shopPort), "/"), -1)
			return slices.EqualFunc(listed, names, func(match []string, name string) bool { return match[1] == name })
		})
	}
}

func (s shop) awaitTrue(expression string) {
	s.t.Helper()
	supervisortest.Eventually(s.t, expression, func() bool { return evaluate[bool](s.browser, expression) })
}

const noDialog = `!document.querySelector('dialog[open]')`

func TestARollbackIsNotShownAsDoneWhileHostsServeTheBadBuild(t *testing.T) {
	s := openShop(t)
	s.apply(fromGit, "0s")
	s.mergeAndShip("a")
	bad := s.mergeAndShip("bad")
	s.sees("#about", "Runs build", bad[:8])
	wait := s.write("wait", "")
	s.clicks("#rollback", "Roll back")
	s.sees("#confirm", "Freezes", "until fleetwave thaw shop")
	s.types("wrong `prices`", kb.Enter)
	s.sees("#about", "Returning to build")
	s.sees("#main", "Rolling back", "still serves on 3 hosts", "is frozen")
	s.sees(".problem.stuck", "wrong `prices`")
	s.clicks("#commits a", bad[:8])
	s.sees("#found", "live on 3 of 3 hosts", "still serves on 3 hosts")
	s.clicks("#found button", "Close")
	s.clicks("#services a", "All services")
	s.sees("#main .services", "0 of 3", "returning to")
	s.serves("a", "bad")

	os.Remove(wait)
	s.sees("#main .services", "3 of 3", "Frozen")
	s.serves("a")

	t.Log("a deleted service is no outage")
	s.clicks("#services a", "shop")
	s.sees("#about", "Runs build")
	s.run("delete", "shop", "--reason", "closed")
	s.sees("#main", "There is no service called shop")
	deleted := evaluate[float64](s.browser, `performance.now()`)
	s.awaitTrue(fmt.Sprintf(`performance.now() > %f + 5000 && document.querySelector('#liveness').innerText === 'Live'`, deleted))
}

func TestThePageSaysWhatAReleaseLacks(t *testing.T) {
	s := openShop(t)
	s.apply(fromGit, "0s")
	s.mergeAndShip("a")

	t.Log("a stale Freeze keeps somebody else's reason")
	s.clicks("#orders button", "Freeze")
	s.sees("#confirm", "Freeze shop?")
	s.run("freeze", "shop", "--reason", "data corruption")
	s.types("lunch", kb.Enter)
	s.sees(".problem.stuck", "data corruption", "lunch")

	held := s.merge("held", "Held"+strings.Repeat("Word", 40))
	s.run("hold", held, "--reason", "the lawyers")
	s.run("thaw", "shop")
	s.mergeAndShip("sound")
	s.serves("a", "sound")
	s.sees("#about", "Runs build", "without "+held[:8])
	s.sees("#commits", "1 in this rollout", "HeldWord")
	s.awaitTrue(`(e => e.scrollWidth <= e.clientWidth)(document.querySelector('#commits .scroll'))`)
	s.clicks("#about a", "What changed")
	s.sees("#found", "1 commit added", "Add sound")
	s.clicks("#found button", "Close")

	s.run("free", held)
	s.run("where", held, "--wait", "2m")
	s.serves("a", "held", "sound")
	s.awaitTrue(`!document.querySelector('#about').innerText.includes('without')`)
	s.sees("#commits", "1 in this rollout")
	s.clicks("#about a", "What changed")
	s.sees("#found", "1 commit added", "HeldWord")

	t.Log("a panel does not hide an outage")
	for _, controller := range s.fleet.Of(api.Role_ROLE_CONTROLLER) {
		s.fleet.Halt(controller)
	}
	s.sees("#found", "No update from the fleet's leader")
}

func TestADialogDoesWhatItSaysAndNothingToANewerBuild(t *testing.T) {
	s := openShop(t)
	ship := func(name string, flags ...string) {
		s.run(append([]string{"ship", filepath.Dir(s.write(name+"/"+name+".txt", name)), "--service", "shop"}, flags...)...)
		s.serves(name)
	}
	s.apply("", "0s")
	ship("a")
	ship("b")
	s.sees("#about", "Runs build", "What changed")
	s.apply("", "5m")
	s.clicks("#rollback", "Roll back")
	s.sees("#confirm", "This withdraws build")
	ship("fix", "--detach")
	s.types("too late", kb.Enter)
	s.sees("#confirm", "Refused")
	s.serves("fix")

	t.Log("Back leaves no dialog open")
	evaluate[any](s.browser, `history.back() ?? 0`)
	s.awaitTrue(noDialog)

	t.Log("a stale Pause keeps somebody else's reason")
	s.clicks("#orders button", "Pause")
	s.sees("#confirm", "Pause shop?")
	s.run("pause", "shop", "--reason", "data corruption")
	s.types("lunch", kb.Enter)
	s.sees(".problem.stuck", "data corruption", "lunch")
	s.awaitTrue(noDialog)

	s.clicks("#rollback", "Roll back")
	s.sees("#confirm", "This ends the running rollout", "3 hosts will go back")
	s.awaitTrue(`!document.querySelector('#confirm').innerText.includes('Freezes')`)
	s.types("no fix", kb.Enter)
	s.sees("#verdict", "Rolled back by an operator")
	s.serves("b")
	ship("next", "--detach")
}
