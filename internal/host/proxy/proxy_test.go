package proxy

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
)

// The fronts are tested with real programs and switches, in package supervisor.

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
