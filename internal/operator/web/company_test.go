package web_test

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/oidc/oidctest"
)

// A company is a real fleet with a real identity provider, and `fleetwave dashboard serve`.
type company struct {
	devtest.Fleet
	t        *testing.T
	provider *oidctest.Provider
	url      string // the dashboard's
	address  string // the fleet's, for signing in
	access   string // the text of the access file
}

// newCompany serves the dashboard at a site such as http://127.0.0.1, on a free port.
func newCompany(t *testing.T, site string) *company {
	c, port := newCompanyWithoutDashboard(t, site)
	if strings.HasPrefix(site, "https") {
		c.serve(port, c.certificateFlags()...)
	} else {
		c.serve(port)
	}
	return c
}

func newCompanyWithoutDashboard(t *testing.T, site string) (c *company, port string) {
	t.Parallel()
	c, port = &company{t: t, Fleet: devtest.Start(t)}, supervisortest.Port(t)
	c.url = site + ":" + port
	c.provider = oidctest.Start(t, c.url+"/callback")
	example, err := os.ReadFile("../../../examples/sign-in/access.yaml")
	if err != nil {
		t.Fatal(err)
	}
	c.access = strings.Replace(string(example), "http://127.0.0.1:9400", c.provider.Issuer, 1)
	c.address = regexp.MustCompile(`--fleet (\S+)`).FindStringSubmatch(c.Do(t, "access", "apply", c.file(c.access)))[1]
	return c, port
}

// serve starts an instance of the dashboard.
func (c *company) serve(port string, flags ...string) *exec.Cmd {
	server := exec.Command(c.Program, append([]string{"dashboard", "serve", "--fleet", c.address, "--url", c.url, "--listen", "127.0.0.1:" + port}, flags...)...)
	c.start(server, port)
	return server
}

// start runs a server until the test ends, and waits for it to listen.
func (c *company) start(server *exec.Cmd, port string) {
	server.Stderr = c.t.Output()
	if err := server.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { server.Process.Kill(); server.Wait() })
	waittest.Poller(50*time.Millisecond, patience)(c.t, server.Path+" to listen", func() bool {
		response, err := http.Get("http://127.0.0.1:" + port + "/healthz")
		return err == nil && response.Body.Close() == nil
	})
}

// certificateFlags borrows the certificate of Go's test servers.
func (c *company) certificateFlags() []string {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	if err != nil {
		c.t.Fatal(err)
	}
	file := func(kind string, der []byte) string {
		return c.file(string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	return []string{"--tls-cert", file("CERTIFICATE", lender.Certificate().Raw), "--tls-key", file("PRIVATE KEY", key)}
}

func (c *company) file(text string) string {
	path := filepath.Join(c.t.TempDir(), "run")
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		c.t.Fatal(err)
	}
	return path
}

func script(line string) string { return "#!/bin/sh\n" + line + "\nexec sleep 600\n" }

func (c *company) apply(serviceFile string, flags ...string) {
	c.Do(c.t, append([]string{"apply", c.file(serviceFile)}, flags...)...)
}

// repository returns a new git repository, and a function that merges a new version of its program.
func (c *company) repository() (dir string, merge func(subject, line string)) {
	dir = filepath.Join(filepath.Dir(c.Program), "repository")
	devtest.Run(c.t, "git", "init", "-q", "-b", "main", dir)
	return dir, func(subject, line string) {
		if err := os.WriteFile(filepath.Join(dir, "program"), []byte(script(line)), 0o755); err != nil {
			c.t.Fatal(err)
		}
		devtest.Run(c.t, "git", "-C", dir, "add", ".")
		devtest.Run(c.t, "git", "-C", dir, "-c", "user.name=Grace", "-c", "user.email=grace@example.com", "commit", "-qm", subject)
	}
}

// wantOnRecord waits for a line of the audit record.
func (c *company) wantOnRecord(pattern string) {
	c.t.Helper()
	waittest.Poller(100*time.Millisecond, patience)(c.t, "the audit record to have "+pattern, func() bool {
		return regexp.MustCompile(pattern).MatchString(c.Do(c.t, "audit", "--json"))
	})
}
