// Package examples has only this test, which ships each example to a real fleet while wrk loads it.
package examples

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/dev"
	"github.com/fleetwave/fleetwave/internal/keeper/keepertest"
)

var examples = []struct {
	name, needs, port string
	// build is the folder to ship, or empty for a Go program. Page is the file in it that a new version changes.
	build, page string
	connections string
}{
	{name: "inherit", needs: "go", port: "8781", page: "version", connections: "16"},
	// Python's server queues five connections, and no more.
	{name: "python", needs: "python3", port: "8782", build: "python/site", page: "index.html", connections: "4"},
	{name: "nginx", needs: "nginx", port: "8783", build: "nginx/build", page: "site/index.html", connections: "16"},
}

func TestNoRequestFailsThroughARolloutAndARollback(t *testing.T) {
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin") // t.Setenv does not allow parallel tests
	need(t, "wrk")
	fleet := startFleet(t)
	fleetwave := func(t *testing.T, args ...string) {
		t.Helper()
		run(t, fleet.Program, append(args, "--identity", fleet.Admin())...)
	}
	host := fleet.Of(api.Role_ROLE_HOST)[0]
	ip, _, _ := net.SplitHostPort(host.Address)

	for _, e := range examples {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			need(t, e.needs)
			build, address := t.TempDir(), net.JoinHostPort(ip, e.port)
			if e.build == "" {
				run(t, "go", "build", "-o", build, "./"+e.name)
			} else if err := os.CopyFS(build, os.DirFS(e.build)); err != nil {
				t.Fatal(err)
			}
			fleetwave(t, "apply", e.name+"/service.yaml")
			fleetwave(t, "ship", build, "--service", e.name)
			first := keepertest.Get(address, "/")

			stopLoad := startWrk(t, address, e.connections)
			if err := os.WriteFile(filepath.Join(build, e.page), []byte("the second version"), 0o644); err != nil {
				t.Fatal(err)
			}
			fleetwave(t, "ship", build, "--service", e.name)
			if second := keepertest.Get(address, "/"); second == first {
				t.Errorf("both versions answer %q", first)
			}
			fleetwave(t, "rollback", e.name)
			keepertest.Eventually(t, "the first version is back", func() bool { return keepertest.Get(address, "/") == first })
			// The load goes on until the withdrawn program has been drained and stopped.
			keepertest.Eventually(t, "two programs have stopped", func() bool {
				log, _ := os.ReadFile(filepath.Join(fleet.Dir, "data", host.Name, "services", e.name, "program.log"))
				return bytes.Count(log, []byte(" stopped\n")) == 2
			})
			stopLoad()
		})
	}
}

func need(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed", program)
	}
}

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, output)
	}
}

func startFleet(t *testing.T) *dev.Fleet {
	// Started by root, nginx serves as nobody, who cannot enter a folder of t.TempDir's.
	dir, err := os.MkdirTemp("", "examples")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(dir, "fleetwave")
	run(t, "go", "build", "-o", program, "../cmd/fleetwave")
	fleet, err := dev.Start(t.Context(), dev.Config{
		Dir: filepath.Join(dir, "fleet"), Program: program, HostsPerRegion: 1, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := fleet.Stop(); err != nil {
			t.Error(err)
		}
	})
	return fleet
}

var (
	wrkRequests = regexp.MustCompile(`[1-9]\d* requests in .*`)
	wrkFailures = regexp.MustCompile(`Socket errors.*|Non-2xx.*`)
)

// startWrk returns a function that ends the load, and fails the test if any request failed.
func startWrk(t *testing.T, address, connections string) (stop func()) {
	var output bytes.Buffer
	wrk := exec.CommandContext(t.Context(), "wrk", "--threads", "1", "--connections", connections,
		"--duration", "5m", "--timeout", "30s", "http://"+address+"/")
	wrk.Stdout, wrk.Stderr = &output, &output
	if err := wrk.Start(); err != nil {
		t.Fatal(err)
	}
	return func() {
		_ = wrk.Process.Signal(os.Interrupt)
		if err := wrk.Wait(); err != nil || !wrkRequests.Match(output.Bytes()) || wrkFailures.Match(output.Bytes()) {
			t.Fatalf("wrk: %v\n%s", err, &output)
		}
		t.Logf("%s", wrkRequests.Find(output.Bytes()))
	}
}
