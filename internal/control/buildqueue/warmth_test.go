package buildqueue

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheWarmestBuilderIsTheOneThatHasBuiltNearestToTheTree(t *testing.T) {
	l := statetest.New(t, 3, nil)
	l.Merge("c1", "c2", "c3", "c4", "c5")
	l.Finish("early", &api.FinishCommitRequest{Commit: "c1", Build: l.Publish("c1")})
	l.Finish("late", &api.FinishCommitRequest{Commit: "c5", Build: l.Publish("c5")})
	earlyIsWarmer := func(id string) bool {
		warmth := warmthFor(job{svc: l.Svc(), Job: l.Entry(id).Job()})
		return warmth["early"] > warmth["late"]
	}
	if !earlyIsWarmer("c2") || earlyIsWarmer("c4") {
		t.Error("the nearest build does not decide")
	}
	if l.Svc().Spec.Source.Incremental = api.Source_INCREMENTAL_TRUE; !earlyIsWarmer("c4") {
		t.Error("an incremental build does not go to the builder of an ancestor")
	}
}
