// Package examples has only tests, which ship each example to a real fleet while clients load it.
package examples

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

var examples = []struct {
	name, needs, port string
	// build is the folder to ship, or empty for a Go program. Page is the file in it that a new version changes.
	build, page string
	connections string
	// kernel names the example that this one is a copy of, behind the kernel front.
	kernel string
}{
	{name: "inherit", needs: "go", port: "8781", page: "version", connections: "16"},
	// Python's server queues five connections, and no more.
	{name: "python", needs: "python3", port: "8782", build: "python/site", page: "index.html", connections: "4"},
	{name: "nginx", needs: "nginx", port: "8783", build: "nginx/build", page: "site/index.html", connections: "16"},
	{name: "nginx-kernel", kernel: "nginx", needs: "nginx", port: "8796", build: "nginx/build", page: "site/index.html", connections: "16"},
}

func TestNoRequestFailsThroughARolloutAndARollback(t *testing.T) {
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin") // t.Setenv does not allow parallel tests
	devtest.Need(t, "wrk")
	fleet := devtest.Start(t)
	host := fleet.Of(api.Role_ROLE_HOST)[0]
	ip, _, _ := net.SplitHostPort(host.Address)

	for _, e := range examples {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			devtest.Need(t, e.needs)
			if e.name == "inherit" {
				needRoot(t)
			}
			build, address := t.TempDir(), net.JoinHostPort(ip, e.port)
			if e.build == "" {
				devtest.Run(t, "go", "build", "-o", build, "./"+e.name)
			} else if err := os.CopyFS(build, os.DirFS(e.build)); err != nil {
				t.Fatal(err)
			}
			file := e.name + "/service.yaml"
			if e.kernel != "" {
				file = behindKernelFront(t, e.kernel+"/service.yaml", e.name, e.port, "40s")
			}
			fleet.Do(t, "apply", file)
			fleet.Do(t, "ship", build, "--service", e.name)
			first := supervisortest.Get(address, "/")

			stopLoad := startWrk(t, address, e.connections)
			if err := os.WriteFile(filepath.Join(build, e.page), []byte("the second version"), 0o644); err != nil {
				t.Fatal(err)
			}
			fleet.Do(t, "ship", build, "--service", e.name)
			if second := supervisortest.Get(address, "/"); second == first {
				t.Errorf("both versions answer %q", first)
			}
			fleet.Do(t, "rollback", e.name)
			supervisortest.Eventually(t, "the first version is back", func() bool { return supervisortest.Get(address, "/") == first })
			// The load goes on until the withdrawn program has been drained and stopped.
			supervisortest.Eventually(t, "two programs have stopped", func() bool {
				log, _ := os.ReadFile(filepath.Join(fleet.Dir, "data", host.Name, "services", e.name, "program.log"))
				return bytes.Count(log, []byte(" stopped\n")) == 2
			})
			stopLoad()
		})
	}
}

var (
	wrkRequests = regexp.MustCompile(`[1-9]\d* requests in .*`)
	wrkFailures = regexp.MustCompile(`Socket errors.*|Non-2xx.*`)
)

// startWrk returns a function that ends the load, and fails the test if any request failed.
func startWrk(t *testing.T, address, connections string, flags ...string) (stop func()) {
	var output bytes.Buffer
	wrk := exec.CommandContext(t.Context(), "wrk", "--threads", "1", "--connections", connections,
		"--duration", "5m", "--timeout", "30s", "http://"+address+"/")
	wrk.Args = append(wrk.Args, flags...)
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
