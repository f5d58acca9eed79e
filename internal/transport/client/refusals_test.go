package client

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func TestTextThatIsNotUTF8IsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil)
		s.controller("near")
		_, err := New(s.operator()).Rollback(t.Context(), &api.RollbackRequest{Service: "web", Reason: "caf\xe9"})
		if !Refused(err) || !strings.Contains(Message(err), "not UTF-8") {
			t.Errorf("got %v, want a refusal that names the cause", err)
		}
	})
}

func TestARecordedRefusalSettlesEarlierAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorded := wire.Refusal(connect.CodeFailedPrecondition, errors.New("the rollout has ended"))
		recorded.Meta().Set(wire.RecordedHeader, "true")
		s := newStage(t, deposed, recorded)
		s.controller("near")
		if _, err := New(s.operator()).Freeze(t.Context(), &api.ServiceOrder{}); !Refused(err) {
			t.Errorf("got %v, want a refusal", err)
		}
	})
}
