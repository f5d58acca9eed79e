package builder

import (
	"context"
	"fmt"
	"maps"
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
	if left, _ := os.ReadDir(b.dir); len(left) > 0 {
		t.Errorf("with no service left, the builder keeps %v", left)
	}
}

func TestABuildOnlyReadsItsMirrorAndNotThatOfAnotherLogin(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	b.users.namespaces = false // They would hide the other folders, since these are under /tmp.
	w.buildAs(b, "private", w.script("touch out"))
	private := w.mirror(b).dir
	w.service.Source.Repository += "/"
	tries := fmt.Sprintf(`set +e; exec > out 2> /dev/null; cat %s/HEAD; test -r %s/HEAD && echo reads; find %[2]s/.. -writable; true`, private, w.mirror(b).dir)
	if got := w.buildAs(b, "web", w.script(tries)); got != "reads" {
		t.Errorf("the build found %q", got)
	}
}

func TestAFolderOfAnEarlierVersionKeepsItsCaches(t *testing.T) {
	w := newWorld(t)
	data := t.TempDir()
	commit := w.script("echo x >> ~/cache; xargs < ~/cache > out")
	w.outcome(w.isolatingBuilder(data), commit)
	old := filepath.Join(data, "services", "web", "mirror.git")
	w.git("clone", "--bare", ".", old)
	if got := w.outcome(w.isolatingBuilder(data), commit); got != "built: x x" {
		t.Error(got)
	}
	if _, err := os.Stat(old); err == nil {
		t.Error("the service's own mirror is still there")
	}
}

func TestAPollAsksOnlyForItsBranches(t *testing.T) {
	w := newWorld(t)
	first := w.commit("first")
	var others strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&others, "%s refs/heads/feature/%04d\n", first, i)
	}
	w.write(".git/packed-refs", others.String())
	w.git("branch", "main-line")
	second, b := w.commit("second"), w.builder(Config{})
	for _, address := range []string{w.repo, w.serve(func(http.ResponseWriter, *http.Request) bool { return false })} {
		sent, err := b.namedBranches(t.Context(), remoteOf(address), []string{"main", "feature/0007", "absent"})
		want := map[string]string{"refs/heads/main": second, "refs/heads/main-line": first, "refs/heads/feature/0007": first}
		if err != nil || !maps.Equal(sent, want) {
			t.Errorf("%s has sent %d branches: %v", address, len(sent), err)
		}
	}
	w.git("update-server-info")
	dumb := httptest.NewServer(http.FileServer(http.Dir(w.repo)))
	defer dumb.Close()
	for _, address := range []string{w.repo, dumb.URL + "/.git"} {
		if seen := b.lookAt(t.Context(), address, "main", "absent"); seen["main"].tip != second || seen["absent"].err == nil {
			t.Errorf("%s shows %v", address, seen)
		}
	}
}

func TestABuildHasItsTagEvenIfAnotherServiceHasFetchedItsCommit(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	w.buildAs(b, "web", w.script("git describe --tags --always > out"))
	commit := w.commit("release")
	w.git("tag", "v1")
	w.service.Source.WithoutTags = true
	w.buildAs(b, "other", commit)
	w.service.Source.WithoutTags = false
	if got := w.buildAs(b, "web", commit); got != "v1" {
		t.Errorf("it saw %q", got)
	}
}

func TestOneServicesFailuresDoNotCostTheOthersASoundMirror(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	w.outcome(b, w.script("touch out"))
	for range 2 * maxMirrorFailures {
		w.outcome(b, strings.Repeat("1", 40))
	}
	if w.mirror(b).deletions.Load() > 0 {
		t.Error("it was deleted")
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
