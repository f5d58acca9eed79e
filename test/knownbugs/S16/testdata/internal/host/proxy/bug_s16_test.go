package proxy

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// The price of leaving a stranger's odd requests out: a page that a build adds, and always fails, looks like one of them.
func TestBugS16ANewPageThatAlwaysFailsIsNotCounted(t *testing.T) {
	var rep UsualRequests
	serve := func(path string, status int) *Meter {
		router, meter := meteredProgram(t, &rep, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		for range 100 {
			router.passRequest(httptest.NewRecorder(), requestOf("GET "+path))
		}
		return meter
	}
	serve("/shop", http.StatusOK)
	if serve("/basket", http.StatusInternalServerError).Read().Failed == 0 {
		t.Error("none of 100 failed requests was counted")
	}
}
