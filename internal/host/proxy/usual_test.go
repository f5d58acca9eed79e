package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

func requestOf(line string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	return httptest.NewRequest(method, target, nil)
}

func TestARequestIsUnusualOnlyWhereOthersDoNotVary(t *testing.T) {
	var u UsualRequests
	for i := range 1000 {
		for _, line := range []string{"GET /", "POST /api/cart", fmt.Sprintf("GET /wiki/page-%d/text", i), fmt.Sprintf("GET /find?q=%d", i)} {
			u.learn(requestOf(line), &http.Response{})
		}
	}
	for line, unusual := range map[string]bool{
		"GET /": false, "POST /api/cart": false, "GET /wiki/another/text": false, "GET /find?q=new": false,
		"GET /boom": true, "GET /?boom": true, "PUT /": true, "POST /api/boom": true, "POST /api/cart/boom": true, "POST /api": true,
	} {
		if u.isUnusual(requestOf(line)) != unusual {
			t.Errorf("%s: unusual is %v", line, !unusual)
		}
	}
}

func TestAUsualRequestsIsBoundedAndThenTakesRequestsToBeUsual(t *testing.T) {
	var u UsualRequests
	for i := range 4 * maxPlaces {
		u.learn(requestOf(fmt.Sprintf("GET /%d/%d/a/b/c/d/e", i%200, i/200)), &http.Response{})
	}
	for range 1000 {
		u.learn(requestOf("POST /late"), &http.Response{})
	}
	if u.places > maxPlaces || u.isUnusual(requestOf("POST /late")) {
		t.Errorf("it has %d places, and a request that has often been served is unusual: %v", u.places, u.isUnusual(requestOf("POST /late")))
	}
}

func TestAFailureCountsOnlyIfEarlierProgramsHaveServedSuchRequests(t *testing.T) {
	var u UsualRequests
	// release returns how to ask a new program, which fails one path, and its meter.
	release := func(fails string) (func(path string, times int), *Meter) {
		router, meter := meteredProgram(t, &u, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == fails {
				w.WriteHeader(http.StatusInternalServerError)
			}
		})
		return func(path string, times int) {
			for range times {
				router.passRequest(httptest.NewRecorder(), requestOf("GET "+path))
			}
		}, meter
	}
	wantFailed := func(m *Meter, want uint64, why string) {
		if got := m.Read().Failed; got != want {
			t.Errorf("%d failures were counted, although %s", got, why)
		}
	}

	ask, first := release("/boom")
	ask("/shop", traffic.MinPast)
	ask("/boom", 5)
	wantFailed(first, 5, "no earlier program says what is usual")

	ask, sound := release("/boom")
	ask("/boom", 5)
	wantFailed(sound, 0, "no program has ever served that request")

	ask, bad := release("/shop")
	ask("/shop", 5)
	wantFailed(bad, 5, "the earlier programs served that request")
}

// meteredProgram returns a router to a new program, and that program's meter.
func meteredProgram(t *testing.T, u *UsualRequests, handler http.HandlerFunc) (*Router, *Meter) {
	program := httptest.NewServer(handler)
	t.Cleanup(program.Close)
	backend, router := NewBackend(program.Listener.Addr().String(), &api.Run{Front: api.Run_FRONT_HTTP}), NewRouter()
	backend.Meter = NewMeter(u)
	router.Switch(backend, func() bool { return true })
	return router, backend.Meter
}

func TestAFailedRequestWithSomethingNewCountsOnlyIfAProgramHasInvitedIt(t *testing.T) {
	for _, c := range []struct {
		invitation, value, target, header string
		counts                            bool
	}{
		{target: "/shop", header: "Accept", counts: true},
		{target: "/shop", header: "Boom"},
		{target: "/shop", header: "Cookie"},
		{target: "/shop", header: "Cookie", invitation: "Set-Cookie", value: "a=b", counts: true},
		{target: "/login?next=shop", header: "Accept"},
		{target: "/login?next=shop", header: "Accept", invitation: "Location", value: "login?next=shop", counts: true},
	} {
		var u UsualRequests
		usual, odd := requestOf("GET /shop"), requestOf("GET "+c.target)
		usual.Header.Set("Accept", "page")
		odd.Header.Set(c.header, "harm")
		stable, _ := meteredProgram(t, &u, func(http.ResponseWriter, *http.Request) {})
		for range 2 * traffic.MinPast {
			stable.passRequest(httptest.NewRecorder(), usual.Clone(t.Context()))
		}
		candidate, meter := meteredProgram(t, &u, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(c.header) == "harm" {
				w.WriteHeader(http.StatusInternalServerError)
			} else if c.invitation != "" {
				w.Header().Set(c.invitation, c.value)
				w.WriteHeader(http.StatusFound)
			}
		})
		candidate.passRequest(httptest.NewRecorder(), usual)
		candidate.passRequest(httptest.NewRecorder(), odd)
		if counted := meter.Read().Failed == 1; counted != c.counts {
			t.Errorf("%+v: that it was counted is %v", c, counted)
		}
	}
}

func TestANewHeaderIsUsualWhereHeadersVary(t *testing.T) {
	for _, requests := range []int{maxBranches / 2, 100 * maxBranches} {
		var u UsualRequests
		r := requestOf("GET /")
		for i := range requests {
			u.learn(r, &http.Response{})
			r.Header = http.Header{fmt.Sprint("Meta-", i): {""}}
		}
		if len(u.headers) > maxBranches || u.isUnusual(r) {
			t.Errorf("after %d requests it knows %d headers, and a new one is unusual: %v", requests, len(u.headers), u.isUnusual(r))
		}
	}
}
