package buildqueue

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheWarmestBuilderHasBuiltNearestToAJobsTree(t *testing.T) {
	l := statetest.New(t, 3, nil)
	l.Merge("c1", "c2", "c3", "c4", "c5", "c6")
	for builder, id := range map[string]string{"early": "c1", "late": "c5"} {
		done := &api.FinishCommitRequest{Commit: id, Build: l.Publish(id)}
		l.Must(&api.Command{By: builder, Kind: &api.Command_FinishCommit{FinishCommit: done}})
	}
	svc := l.Svc()
	entry := func(id string) *judge.Entry { return &judge.Entry{Commit: svc.CommitByID(id)} }
	atHead := &api.Round{Suspect: &api.Round_Side{Tree: &api.Tree{Commit: "c6"}}}
	for what, c := range map[string]struct {
		job  judge.Job
		want string
	}{
		"the head":                            {judge.Job{Entry: entry("c6")}, "late"},
		"an old commit":                       {judge.Job{Entry: entry("c2")}, "early"},
		"a round of that commit, at the head": {judge.Job{Entry: entry("c2"), Round: atHead}, "late"},
		"a probe of the head, on an old base": {judge.Job{Entry: entry("c6"), IsProbe: true}, "early"},
	} {
		warmth := job{svc: svc, Job: c.job}.warmth()
		if warmth[c.want] <= min(warmth["early"], warmth["late"]) || len(warmth) != 2 {
			t.Errorf("for %s the scores are %v, and %s should be warmest", what, warmth, c.want)
		}
	}
}
