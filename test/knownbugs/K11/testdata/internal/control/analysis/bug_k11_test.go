package analysis_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

func TestBugK11ASyntaxErrorCountsAsNoData(t *testing.T) {
	spec := &api.Comparison{Command: []string{"sh", "-c", "if"}}
	if got := analysis.Run(t.Context(), &rollout.Analysis{Comparison: spec}, nil); !got.Unanswered {
		t.Errorf("got %+v", got)
	}
}
