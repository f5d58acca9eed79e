package rollout_test

import (
	"slices"
	"strings"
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
func TestWithoutCanariesTheCandidatesForASecondCulpritAreShownAndNoUnpushedBuildShips(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
	r.RefusesRefs = true
	r.land("base")
	r.untilShipped("base")
	r.crashes = is("first", "between", "second", "last", "second without", "last without", "revert")
	r.land("first", "between", "second", "last")
	r.runUntil("the first culprit", func() bool { return r.Culprits() != nil })
	seen := &api.ObserveCommitsRequest{After: "last", Commits: []*api.Commit{{Id: "revert", Reverts: []string{"first"}}}}
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	for _, id := range []string{"between", "second", "last"} {
		r.Finish("builder-a", &api.FinishCommitRequest{Commit: id, Build: r.Publish(id + " without")})
	}
	r.Built("revert")
	r.runFor(2 * time.Minute)
	if slices.ContainsFunc(r.Svc().Rollouts, func(rollout *api.Rollout) bool { return len(rollout.Release.Without) > 0 }) {
		t.Error("hosts were given a build whose source is not in the repository")
	}
	if !strings.Contains(r.waitingFor(), "any of the 4 commits from between") || !strings.Contains(r.whereIs("second").Explanation, "may have caused") {
		t.Errorf("the service is waiting for %s, and the second culprit is %v", r.waitingFor(), r.whereIs("second"))
	}
}

func TestAFixIsAskedForAsSoonAsTheNewestCommitHasFailedOnTopOfACulprit(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
	r.land("base")
	r.untilShipped("base")
	r.crashes = is(commits(1, 30)...)
	r.land("c1")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	r.land(commits(2, 30)...)
	r.runUntil("the newest commit's failure", func() bool { return r.Svc().Line().Head().Failing() })
	r.runUntil("another rollout", func() bool { return r.Svc().Running() != nil })
	if !r.leader.Status(r.Svc()).NeedsFix {
		t.Error("no fix is asked for while the commits in between are tried")
	}
	if r.land("fix"); r.leader.Status(r.Svc()).NeedsFix {
		t.Error("a fix is asked for although the newest commit may be one")
	}
}

func TestAFixIsAskedForAlthoughNoCulpritCanBeNamed(t *testing.T) {
	r := newRig(t, 3, nil)
	r.crashes = is(commits(0, 12)...)
	wantSuccess(t, r.ending(r.ship("by hand")))
	r.mergeAndBuild("c0") // It has no parent that has succeeded.
	r.runUntil("a failure", func() bool { return r.Svc().Line().Head().Failing() })
	r.mergeAndBuild(commits(1, 12)...)
	r.runUntil("the newest commit's failure", func() bool { return r.Svc().Line().Head().Failing() })
	r.runUntil("another rollout", func() bool { return r.Svc().Running() != nil })
	if !r.leader.Status(r.Svc()).NeedsFix || r.Culprits() != nil {
		t.Errorf("no fix is asked for while the commits in between are tried, and the culprits are %v", r.Culprits())
	}
}
