package sharedcache

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const login = "builders:password\n0123456789abcdef"

// A fileServer asks nobody for a login.
type fileServer struct{ files sync.Map }

func (s *fileServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPut {
		body, _ := io.ReadAll(r.Body)
		s.files.Store(r.URL.Path, string(body))
	} else if body, ok := s.files.Load(r.URL.Path); ok {
		io.WriteString(w, body.(string))
	} else {
		http.NotFound(w, r)
	}
}

func gatewayTo(t *testing.T, handler http.Handler) *Gateway {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	g, err := Open(Config{Address: server.URL, Login: login, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	g.remote.patience = time.Minute
	t.Cleanup(g.Close)
	return g
}

func urlAt(g *Gateway, service string) string {
	url, _ := g.Admit(service, 0)
	return url
}

func ask(t *testing.T, method, url, body string) (int, string) {
	t.Helper()
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

func TestAnEntryReachesOnlyTheBuildsOfItsService(t *testing.T) {
	server := &fileServer{}
	one, other := gatewayTo(t, server), gatewayTo(t, server)
	ask(t, "PUT", urlAt(one, "search")+"/entry", "right")
	for _, path := range []string{"/entry", "/../search/entry"} {
		ask(t, "PUT", urlAt(one, "mail")+path, "wrong")
	}
	if _, got := ask(t, "GET", urlAt(other, "search")+"/entry", ""); got != "right" {
		t.Errorf("another builder reads %q", got)
	}
	if code, _ := ask(t, "GET", urlAt(other, "shop")+"/entry", ""); code != http.StatusNotFound {
		t.Errorf("another service gets %d", code)
	}
	if code, _ := ask(t, "PUT", "http://"+one.listener.Addr().String()+"/search/entry", "wrong"); code != http.StatusForbidden {
		t.Errorf("a caller without the secret gets %d", code)
	}
	successor, _ := other.Admit("search", 7)
	if code, _ := ask(t, "GET", successor+"/entry", ""); code != http.StatusNotFound {
		t.Errorf("a later service of the same name gets %d", code)
	}
	printed, revoke := one.Admit("search", 0)
	revoke()
	if code, _ := ask(t, "PUT", printed+"/entry", "wrong"); code != http.StatusForbidden {
		t.Errorf("the secret of a job that has ended gets %d", code)
	}
}

func TestAnEntryThatWasChangedOnTheServerIsAMiss(t *testing.T) {
	server := &fileServer{}
	g := gatewayTo(t, server)
	pathOf := func(k key) string { return strings.TrimPrefix(g.remote.url(k), g.remote.address.String()) }
	stored := func(k key) string {
		ask(t, "PUT", urlAt(g, k.service)+"/"+k.path, "output")
		file, _ := server.files.Load(pathOf(k))
		return file.(string)
	}
	victim := key{"search", "entry"}
	right := stored(victim)
	for name, file := range map[string]string{
		"empty": "", "cut short": right[:len(right)-1], "edited": "O" + right[1:],
		"another service's": stored(key{"mail", "entry"}), "another entry's": stored(key{"search", "other"}),
	} {
		server.files.Store(pathOf(victim), file)
		if code, got := ask(t, "GET", urlAt(g, "search")+"/entry", ""); code != http.StatusNotFound {
			t.Errorf("a file that is %s gives %d, %q", name, code, got)
		}
	}
	stored(victim)
	if _, got := ask(t, "GET", urlAt(g, "search")+"/entry", ""); got != "output" {
		t.Errorf("the entry that was written again reads %q", got)
	}
}

func TestBuildsGoOnWithoutAServerThatFailsOrHangs(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		var calls atomic.Int32
		g := gatewayTo(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1); hangs {
				<-r.Context().Done()
			}
			w.WriteHeader(http.StatusInternalServerError)
		}))
		g.remote.patience = 50 * time.Millisecond
		read, _ := ask(t, "GET", urlAt(g, "search")+"/entry", "")
		written, _ := ask(t, "PUT", urlAt(g, "search")+"/entry", "output")
		if read != http.StatusNotFound || written != http.StatusCreated || calls.Load() > 1 {
			t.Errorf("a read gives %d and a write %d, after %d calls", read, written, calls.Load())
		}
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for _, cfg := range []Config{
		{Address: "cache.example.com", Login: login}, {Address: "http://a:b@cache.example.com", Login: login},
		{Address: "http://cache.example.com", Login: "builders:password\nshort"},
		{Address: "http://cache.example.com", Login: "builders:0123456789abcdef\n0123456789abcdef"},
	} {
		if _, err := Open(cfg); err == nil {
			t.Errorf("%v is accepted", cfg)
		}
	}
}

func TestGoCompilesNothingThatAnotherBuilderHas(t *testing.T) {
	server, module := &fileServer{}, t.TempDir()
	self, _ := os.Executable()
	helper := filepath.Join(t.TempDir(), GoHelperName)
	if err := os.Symlink(self, helper); err != nil {
		t.Fatal(err)
	}
	os.WriteFile(filepath.Join(module, "go.mod"), []byte("module example\ngo 1.24\n"), 0o644)
	compiles := func(g *Gateway, local, code string) bool {
		os.WriteFile(filepath.Join(module, "example.go"), []byte("package example\n"+code), 0o644)
		build := exec.Command("go", "build", "-x", "-buildvcs=false", ".")
		build.Dir, build.Env = module, append(os.Environ(), "GOCACHE="+t.TempDir(), "GORACE=atexit_sleep_ms=0")
		build.Env = append(build.Env, Environment(urlAt(g, "search"), local, helper)...)
		said, err := build.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return strings.Contains(string(said), "/compile ")
	}
	second, local := gatewayTo(t, server), t.TempDir()
	switch {
	case !compiles(gatewayTo(t, server), t.TempDir(), "const A = 1"):
		t.Error("the first builder has compiled nothing")
	case compiles(second, local, "const A = 1"):
		t.Error("the second builder has compiled it again")
	case compiles(gatewayTo(t, &fileServer{}), local, "const A = 1"):
		t.Error("the second builder has not kept what it fetched")
	case !compiles(second, local, "const A = 2"):
		t.Error("a change was not compiled")
	}
}
