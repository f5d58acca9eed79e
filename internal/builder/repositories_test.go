package builder

import (
	"context"
	"fmt"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// manyServices are controllers with services that differ only in name. They keep only each one's head.
type manyServices struct {
	*world
	heads map[string]string
}

func (c manyServices) GetService(_ context.Context, req *api.GetServiceRequest) (*api.GetServiceResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	service := proto.CloneOf(c.service)
	service.Name = req.Service
	return &api.GetServiceResponse{Service: service, Head: c.heads[req.Service]}, nil
}

func (c manyServices) ObserveCommits(_ context.Context, req *api.ObserveCommitsRequest) (*api.Done, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heads[req.Service] = req.Commits[len(req.Commits)-1].Id
	return &api.Done{}, nil
}

func TestServicesOfOneRepositoryShareEachPollAndFetch(t *testing.T) {
	w := newWorld(t)
	first := w.commit("first")
	var connections int
	w.service.Source.Repository = w.serve(func(_ http.ResponseWriter, r *http.Request) (answered bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if strings.HasSuffix(r.URL.Path, "/info/refs") {
			connections++
		}
		return false
	})
	w.service.Source.PollMs = time.Hour.Milliseconds()
	b, controllers, listed := w.builder(Config{}), manyServices{w, map[string]string{}}, map[string]*api.GetServiceResponse{}
	b.controllers = controllers
	for i := range 30 {
		listed[fmt.Sprint(i)], _ = controllers.GetService(t.Context(), &api.GetServiceRequest{Service: fmt.Sprint(i)})
	}
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	awaitHeads := func(commit string) {
		w.until("every service's report", func() bool {
			for name := range listed {
				if controllers.heads[name] != commit {
					return false
				}
			}
			return true
		})
	}
	b.updateWatchers(t.Context(), listed, &watching)
	awaitHeads(first)
	connections = 0
	second := w.commit("second")
	b.nudge("main")
	if awaitHeads(second); connections != 2 {
		t.Errorf("one commit took %d connections to the repository", connections)
	}

	b.updateWatchers(t.Context(), nil, &watching)
	watching.Wait()
	b.removeUnusedFolders(nil)
	if left, _ := b.folders(); len(left) > 0 {
		t.Errorf("with no service left, the builder keeps %q", left)
	}
}

func TestABuildOnlyReadsItsMirrorAndNotThatOfAnotherLogin(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	b.users.namespaces = false // They would hide the other folders, since these are under /tmp.
	w.buildAs(b, "private", w.script("touch out"))
	private := w.mirror(b).dir
	w.service.Source.Repository += "/"
	tries := fmt.Sprintf(`exec > out 2> /dev/null; cat %s/HEAD; test -r %s/HEAD && echo reads; find %[2]s/.. -writable; true`, private, w.mirror(b).dir)
	if got := w.buildAs(b, "web", w.script(tries)); got != "reads" {
		t.Errorf("the build found %q", got)
	}
}

func TestAFolderOfAnEarlierVersionKeepsItsCaches(t *testing.T) {
	w := newWorld(t)
	data := t.TempDir()
	commit := w.script("echo x >> ~/cache; cat ~/cache litter | xargs > out")
	w.outcome(w.isolatingBuilder(data), commit)
	old := filepath.Join(data, "services", "web")
	w.git("clone", "--bare", ".", filepath.Join(old, "mirror.git"))
	for _, name := range []string{"checkout-0/litter", "checkout-0.reusable", "checkout-1/litter"} {
		os.Mkdir(filepath.Dir(filepath.Join(old, name)), 0o755)
		os.WriteFile(filepath.Join(old, name), []byte("litter"), 0o644)
	}
	w.expectOutcome(w.isolatingBuilder(data), commit, "built: x x")
	for _, name := range []string{"mirror.git", "checkout-0/litter", "checkout-1"} {
		if _, err := os.Stat(filepath.Join(old, name)); err == nil {
			t.Errorf("%s is still there", name)
		}
	}
}

// serve returns an address of the repository. Git answers the requests that first has not.
func (w *world) serve(first func(http.ResponseWriter, *http.Request) (answered bool)) string {
	git, _ := exec.LookPath("git")
	backend := &cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{"GIT_HTTP_EXPORT_ALL=1", "GIT_PROJECT_ROOT=" + w.repo}}
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if !first(out, r) {
			backend.ServeHTTP(out, r)
		}
	}))
	w.t.Cleanup(server.Close)
	return server.URL + "/.git"
}

func TestAMirrorThatIsNoRepositoryIsReplacedAtOnce(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	os.MkdirAll(w.mirror(b).dir, 0o755)
	os.WriteFile(filepath.Join(w.mirror(b).dir, "HEAD"), nil, 0o644)
	w.expectOutcome(b, w.script("echo sound > out"), "built: sound")
}
