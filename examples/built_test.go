package examples

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// The examples that a builder builds from git. Each says "Hello", and a commit changes that word in one file.
var builtExamples = []struct {
	name, port, greetingFile string
	needs                    []string
	needsRoot                bool
	answer                   string // a pattern for what follows the greeting
}{
	{"container", "8800", "site/index.html", []string{"runc", "/usr/sbin/nginx"}, true, "from a container"},
	{"virtualenv", "8801", "app.py", []string{"/usr/bin/gunicorn"}, false, "from a virtualenv"},
	{"node", "8802", "greeting/index.js", []string{"npm"}, false, "from Node"},
	{"jvm", "8803", "Server.java", []string{"javac"}, true, `heap of 1\d\d MiB`},
	{"limits", "8804", "server.py", []string{"python3"}, true, `from fleetwave-limits, user 2\d{9}`},
}

func TestNoRequestFailsThroughACommitAndARollback(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "wrk", "git")
	fleet := devtest.Start(t)
	for _, e := range builtExamples {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			devtest.Need(t, e.needs...)
			if e.needsRoot {
				needRoot(t)
			}
			service := deployed{fleet, e.name, e.port}
			repository := newRepository(t, e.name)
			fleet.Do(t, "apply", filepath.Join(repository.dir, "service.yaml"))
			fleet.Do(t, "where", repository.commit(), "--service", e.name, "--wait", "10m")
			first := service.get("/")
			if !regexp.MustCompile("^Hello .*" + e.answer).MatchString(first) {
				t.Fatalf("the first version answers %q", first)
			}

			stopLoad := startWrk(t, service.address(), "8")
			repository.replace(e.greetingFile, "Hello", "Goodbye")
			fleet.Do(t, "where", repository.commit(), "--service", e.name, "--wait", "10m")
			if second := service.get("/"); !strings.HasPrefix(second, "Goodbye") {
				t.Errorf("the second version answers %q", second)
			}
			fleet.Do(t, "rollback", e.name)
			service.awaitOnly(t, first)
			if e.name == "limits" {
				fleet.Do(t, "thaw", e.name, "--ship-again")
				repository.replace("server.py", "CACHE_MIB = 8", "CACHE_MIB = 400")
				repository.commit()
				// Like the commits before, this waits for the builder, which has the other examples to build too.
				waittest.Poller(100*time.Millisecond, 10*time.Minute)(t, "a version is rolled back for lack of memory", func() bool {
					return strings.Contains(fleet.Do(t, "history", e.name, "--json"), "ran out of memory")
				})
			}
			stopLoad()
		})
	}
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the agents must run as root")
	}
}

// deployed is a service as it runs on a fleet's first host.
type deployed struct {
	fleet      devtest.Fleet
	name, port string
}

func (d deployed) host() *api.Node { return d.fleet.Of(api.Role_ROLE_HOST)[0] }

func (d deployed) address() string {
	ip, _, _ := net.SplitHostPort(d.host().Address)
	return net.JoinHostPort(ip, d.port)
}

func (d deployed) get(path string) string { return supervisortest.Get(d.address(), path) }

func (d deployed) log() string {
	log, _ := os.ReadFile(filepath.Join(d.fleet.Dir, "data", d.host().Name, "services", d.name, "program.log"))
	return string(log)
}

// awaitOnly waits until the service gives this answer, and every other program has been drained and stopped.
func (d deployed) awaitOnly(t *testing.T, answer string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("the service answers %q, and its log is:\n%s", d.get("/"), d.log())
		}
	}()
	supervisortest.Eventually(t, "only the expected version runs", func() bool {
		if d.get("/") != answer {
			return false
		}
		log := d.log()
		return strings.Count(log, " started as process ") == strings.Count(log, " stopped\n")+1
	})
}

// A repository starts as a copy of an example.
type repository struct {
	t   *testing.T
	dir string
}

func newRepository(t *testing.T, example string) repository {
	r := repository{t, t.TempDir()}
	if err := os.CopyFS(r.dir, os.DirFS(example)); err != nil {
		t.Fatal(err)
	}
	r.git("init", "--quiet", "--initial-branch", "main")
	return r
}

func (r repository) git(args ...string) string {
	return devtest.Run(r.t, "git", append([]string{"-C", r.dir, "-c", "user.name=Test", "-c", "user.email=test@example.com"}, args...)...)
}

func (r repository) commit() (id string) {
	r.git("add", "--all")
	r.git("commit", "--quiet", "--message", "A change")
	return strings.TrimSpace(r.git("rev-parse", "HEAD"))
}

func (r repository) replace(file, old, with string) {
	path := filepath.Join(r.dir, file)
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(strings.Replace(string(text), old, with, 1)), 0o644)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}
