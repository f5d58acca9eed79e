package builder

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// cacheServer returns the address of a server that takes PUT.
func (w *world) cacheServer() string {
	var files sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			body, _ := io.ReadAll(r.Body)
			files.Store(r.URL.Path, body)
		} else if body, found := files.Load(r.URL.Path); found {
			out.Write(body.([]byte))
		} else {
			http.NotFound(out, r)
		}
	}))
	w.t.Cleanup(server.Close)
	return server.URL
}

// sharingBuilder returns a builder that gives each service a user, and has a shared cache.
func (w *world) sharingBuilder(data, server, key string) *builder {
	if os.Geteuid() != 0 {
		w.t.Skip("needs root")
	}
	login := filepath.Join(w.t.TempDir(), "login")
	os.WriteFile(login, []byte("builders:secret\n"+strings.Repeat(key, 16)+"\n"), 0o600)
	os.Chmod(filepath.Dir(data), 0o755)
	b := w.builder(Config{DataDir: data, BuildUser: "nobody", Cache: server, CacheLoginFile: login})
	w.t.Cleanup(b.cache.close)
	return b
}

// Each step's builder is new, unless it has the folder of the step before.
func TestCcacheCompilesNothingThatAnotherBuilderOfTheServiceHas(t *testing.T) {
	w := newWorld(t)
	if _, err := exec.LookPath("ccache"); err != nil {
		t.Skip("needs ccache")
	}
	w.write("main.c", "int main(void) { return 42; }\n")
	commit := w.script(`CCACHE_STATSLOG=log ccache cc -c main.c; cc main.o; ./a.out || echo $? $(grep -qx cache_miss log && echo compiled) > out`)
	server, data := w.cacheServer(), ""
	for _, step := range []struct {
		what, service, key  string
		sameFolder, without bool
		want                string
	}{
		{what: "the first builder", service: "web", key: "a", want: "42 compiled"},
		{what: "another service", service: "mail", key: "a", want: "42 compiled"},
		{what: "a second builder", service: "web", key: "a", want: "42"},
		{what: "a job without the cache", service: "web", key: "a", sameFolder: true, without: true, want: "42 compiled"},
		{what: "another key", service: "web", key: "b", sameFolder: true, want: "42 compiled"},
	} {
		if !step.sameFolder {
			data = t.TempDir()
		}
		b := w.sharingBuilder(data, server, step.key)
		w.service.Name = step.service
		result, err := b.runClaim(t.Context(), &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: commit}, WithoutSharedCache: step.without})
		if got := w.builds[result.GetBuild()]; got != step.want {
			t.Errorf("%s gave %q, want %q (%v %s)", step.what, got, step.want, err, result.GetFailure())
		}
		b.workspaces[step.service].setBackgroundTask(nil)
	}
}

func TestABuildCanRunTheHelperForGoButCannotReplaceIt(t *testing.T) {
	w := newWorld(t)
	b := w.sharingBuilder(t.TempDir(), w.cacheServer(), "a")
	commit := w.script(`eval helper=$GOCACHEPROG; $helper < /dev/null > said; grep -o KnownCommands said > out; test ! -w $helper; test ! -w $(dirname $helper)`)
	w.expectOutcome(b, commit, "built: KnownCommands")
}
