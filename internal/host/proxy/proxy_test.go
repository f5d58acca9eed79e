package proxy

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// The fronts are also tested with real programs and switches, in package supervisor.

func TestASwitchThatIsNoLongerPermittedIsUndone(t *testing.T) {
	router, old, next := NewRouter(), NewBackend("old", nil), NewBackend("next", nil)
	router.Switch(old, func() bool { return true })
	if router.Switch(next, func() bool { return false }) {
		t.Error("the switch is reported as made")
	}
	var reached string
	router.route(t.Context(), func(b *Backend) bool { reached = b.Address; return true })
	if reached != "old" {
		t.Errorf("a client reached %q", reached)
	}
}

func TestARequestBodyStaysAtItsEndAfterTheServerHasClosedIt(t *testing.T) {
	body := &requestBody{source: io.NopCloser(iotest.DataErrReader(strings.NewReader("!")))}
	if _, err := io.ReadAll(body); err != nil {
		t.Fatal(err)
	}
	body.source = io.NopCloser(iotest.ErrReader(http.ErrBodyReadAfterClose))
	if _, err := body.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("got %v, want io.EOF", err)
	}
}

// serveBehind returns the URL of an http front with a program behind it, and that program's meter.
func serveBehind(t *testing.T, program http.HandlerFunc) (url string, server *httptest.Server, meter *Meter) {
	server = httptest.NewServer(program)
	t.Cleanup(server.Close)
	backend, router := NewBackend(server.Listener.Addr().String(), &api.Run{Front: api.Run_FRONT_HTTP}), NewRouter()
	backend.Meter = new(Meter)
	router.Switch(backend, func() bool { return true })
	front := httptest.NewServer(http.HandlerFunc(router.passRequest))
	t.Cleanup(front.Close)
	return front.URL, server, backend.Meter
}

func get(t *testing.T, url string) (response *http.Response, body string) {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response, string(text)
}

func TestGetsPassWholeOverAConnectionThatIsKept(t *testing.T) {
	url, server, meter := serveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/trailer":
			w.WriteHeader(http.StatusEarlyHints)
			w.Header().Set("Trailer", "Sum")
			io.WriteString(w, strings.Repeat("x", 1<<20))
			w.Header().Set("Sum", "7")
		case "/empty":
			w.WriteHeader(http.StatusNoContent)
		case "/broken":
			w.WriteHeader(http.StatusInternalServerError)
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
	if response, body := get(t, url+"/trailer"); len(body) != 1<<20 || response.Trailer.Get("Sum") != "7" {
		t.Errorf("got %d bytes and the trailer %v", len(body), response.Trailer)
	}
	for path, want := range map[string]int{"/empty": 204, "/broken": 500, "/missing": 404} {
		if response, _ := get(t, url+path); response.StatusCode != want {
			t.Errorf("%s gave %s", path, response.Status)
		}
	}
	server.CloseClientConnections()
	if response, _ := get(t, url+"/empty"); response.StatusCode != http.StatusNoContent {
		t.Errorf("after the program closed its idle connections: %s", response.Status)
	}
	if counts := meter.Read(); traffic.Requests(counts) != 5 || counts.Failed != 1 {
		t.Errorf("the meter has %v", counts)
	}
}

func TestAProgramLearnsThatItsClientHasHungUp(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	noticed := make(chan struct{})
	url, _, _ := serveBehind(t, func(_ http.ResponseWriter, r *http.Request) {
		hangUp()
		<-r.Context().Done()
		close(noticed)
	})
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if _, err := http.DefaultClient.Do(request); err == nil {
		t.Error("the request was answered")
	}
	<-noticed
}

func TestHeadersOfOneConnectionAreNotPassedOn(t *testing.T) {
	url, _, _ := serveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", r.URL.RawQuery)
		w.Header().Set("Keep-Alive", "timeout=5")
		io.WriteString(w, r.Header.Get("Connection")+r.Header.Get("Keep-Alive")+r.UserAgent()+r.Header.Get("X-Forwarded-For"))
	})
	for _, connection := range []string{"keep-alive", "keep-alive,other"} {
		request, _ := http.NewRequest(http.MethodGet, url+"?"+connection, nil)
		request.Header = http.Header{"Connection": {connection}, "Keep-Alive": {"timeout=5"}, "User-Agent": {""}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		saw, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if string(saw) != "127.0.0.1" || response.Header["Keep-Alive"] != nil || response.Header["Connection"] != nil {
			t.Errorf("with %s the program saw %q, and the client %v", connection, saw, response.Header)
		}
	}
}

// Three crashes make a host give up on its build, so one request must not be able to cause them.
func TestARequestThatCrashesProgramsReachesOnlyTwo(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		router := NewRouter()
		var crashes atomic.Int32
		var startProgram func()
		startProgram = func() {
			program := httptest.NewUnstartedServer(nil)
			program.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/crash" {
					crashes.Add(1)
					program.Listener.Close()
					startProgram()
					panic(http.ErrAbortHandler)
				}
			})
			program.Start()
			t.Cleanup(program.Close)
			backend := NewBackend(program.Listener.Addr().String(), &api.Run{Front: api.Run_FRONT_HTTP})
			backend.Meter = new(Meter)
			router.Switch(backend, func() bool { return true })
		}
		startProgram()

		// The first request leaves a kept-alive connection, on which a failure is taken for an idle timeout.
		var answer *httptest.ResponseRecorder
		for _, path := range []string{"/", "/crash"} {
			answer = httptest.NewRecorder()
			router.passRequest(answer, httptest.NewRequest(method, path, nil))
		}
		if answer.Code != http.StatusBadGateway || crashes.Load() != 2 {
			t.Errorf("a %s crashed %d programs, and was answered with %d", method, crashes.Load(), answer.Code)
		}
	}
}
