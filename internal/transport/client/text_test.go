package client

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTextThatIsNotUTF8IsNoOutage(t *testing.T) {
	s := newStage(t, nil)
	s.controller("near")
	_, err := New(s.operator()).Rollback(t.Context(), &api.RollbackRequest{Service: "web", Reason: "caf\xe9"})
	if !Refused(err) || !strings.Contains(Message(err), "not UTF-8") {
		t.Errorf("got %v, want a refusal that names the cause", err)
	}
}
