package builder

import (
	"crypto/rand"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The server looks at every process's arguments while git and its helpers are waiting for its answer.
func TestNoProcessHasThePasswordOfARepositoryInItsArguments(t *testing.T) {
	secret := rand.Text()
	for name, c := range map[string]struct{ inURL, user, password string }{
		"a password":        {"ada:" + secret + "%40%5Cn'$x", "ada", secret + `@\n'$x`},
		"a token as a name": {secret, secret, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			git, _ := exec.LookPath("git")
			backend := cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + w.repo, "GIT_HTTP_EXPORT_ALL=1"}}
			server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
				files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
				for _, file := range files {
					if args, _ := os.ReadFile(file); strings.Contains(string(args), secret) {
						t.Errorf("anybody can read %q", args)
					}
				}
				if user, password, _ := req.BasicAuth(); user != c.user || password != c.password {
					answer.Header().Set("WWW-Authenticate", `Basic realm="git"`)
					answer.WriteHeader(http.StatusUnauthorized)
					return
				}
				backend.ServeHTTP(answer, req)
			}))
			defer server.Close()
			w.service.Source.Repository = strings.Replace(server.URL, "//", "//"+c.inURL+"@", 1) + "/.git"

			b, commit := w.builder(Config{}), w.script("echo fetched > out")
			if tip, err := remoteTip(t.Context(), b.dir, w.service.Source); tip != commit {
				t.Errorf("the tip is %q: %v", tip, err)
			}
			if got := w.outcome(b, commit); got != "built: fetched" {
				t.Error(got)
			}
		})
	}
}
