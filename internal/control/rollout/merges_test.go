package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestACommitInsideAMergeCanBeRevertedByItself(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 1000})
	for _, c := range []*api.Commit{{Id: "merge", Merged: []string{"kept", "unwanted"}}, {Id: "revert", Reverts: []string{"unwanted"}}} {
		seen := &api.ObserveCommitsRequest{After: r.Svc().Head, Commits: []*api.Commit{c}}
		r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
		r.Built(c.Id)
		r.untilShipped(c.Id)
	}
	r.runFor(time.Second)
	for id, want := range map[string]string{"merge": "live", "kept": "live", "unwanted": "reverted"} {
		where, err := r.leader.WhereInAll(r.Stamp(), r.Services(), id)
		if err != nil || where.Stage != want || (where.LiveHosts == 0) != (want == "reverted") {
			t.Errorf("of %s, where says %v, with the error %v", id, where, err)
		}
	}
}

// With on_culprit: wait, builders push nothing, and so report no commit for a build that leaves another out.
func TestWithoutCanariesASecondCulpritIsNamedOnceAPersonHasRevertedTheFirst(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
	r.land("base")
	r.untilShipped("base")
	r.crashes = is("first", "between", "second", "last", "second without", "last without", "revert")
	r.land("first", "between", "second", "last")
	r.runUntil("the first culprit", func() bool { return r.Culprits() != nil })
	seen := &api.ObserveCommitsRequest{After: "last", Commits: []*api.Commit{{Id: "revert", Reverts: []string{"first"}}}}
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	for _, id := range []string{"between", "second", "last"} {
		r.Finish("builder-a", &api.FinishCommitRequest{Commit: id, Build: r.Publish(id + " without")})
		if r.Svc().Shippable(r.Svc().CommitByID(id)) {
			t.Errorf("%s may ship, although no search needs it", id)
		}
	}
	r.Built("revert")
	if r.runFor(2 * time.Minute); !slices.Equal(r.Culprits(), []string{"first", "second"}) {
		t.Errorf("the culprits are %v, and the service is waiting for %s", r.Culprits(), r.waitingFor())
	}
}
