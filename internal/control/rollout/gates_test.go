package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func thawOrder() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}}
}

func (r *rig) observe(seen *api.ObserveCommitsRequest) {
	r.T.Helper()
	seen.After = r.Svc().Head
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
}

func (r *rig) mergeRevert(id, of string) {
	r.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: id, Reverts: []string{of}}}})
}

// shipEach lands commits, and lets each have a rollout of its own.
func (r *rig) shipEach(ids ...string) {
	for _, id := range ids {
		r.land(id)
		r.untilShipped(id)
	}
}

// newGateRig returns a fleet that runs the commit "base" in three stages, with this gate before the last.
func newGateRig(t *testing.T, gate *api.RolloutStage) *rig {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000})
	r.shipEach("base")
	r.stageRegions(&api.RolloutStage{}, gate)
	return r
}

func (r *rig) bringToLastGate(ids ...string) {
	for _, id := range ids {
		r.land(id)
		r.awaitStages(id, id, "base")
	}
}

func TestNothingOlderThanTheHeadAtAThawShips(t *testing.T) {
	for name, mend := range map[string]func(*rig){
		"a fix":                              func(r *rig) { r.Merge("fix"); r.Must(thawOrder()) },
		"a revert":                           func(r *rig) { r.mergeRevert("fix", "bad"); r.Must(thawOrder()) },
		"a fix that no builder has seen yet": func(r *rig) { r.Must(thawOrder()); r.runFor(2 * time.Second); r.Merge("fix") },
		"a fix and a commit that is ignored": func(r *rig) {
			r.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "fix"}, {Id: "docs", Ignored: true}}})
			r.Must(thawOrder())
		},
		"a fix, after a rollback by version 0.1.0": func(r *rig) {
			r.Svc().FloorSeq, r.Svc().FloorSettlesMs = 0, 0
			r.Merge("fix")
			r.Must(thawOrder())
			snapshot, _ := r.Snapshot()
			r.State, _ = state.Restore(snapshot)
			r.elect()
		},
	} {
		for _, canaries := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				var r *rig
				if canaries {
					r = newCanaryRig(t, 2, 2)
				} else {
					r = newRig(t, 3, &api.Policy{BakeMs: 1000})
					r.shipEach("base")
				}
				r.shipEach("bad")
				r.Must(rollback())
				r.land("unrelated")
				r.afterStep = func() {
					for _, h := range r.hosts {
						if h.serving.GetBuild() == statetest.BuildID("unrelated") {
							t.Fatalf("%s runs a commit that has the fault and lacks the fix", h.Name)
						}
					}
				}
				mend(r)
				r.runFor(30 * time.Second)
				r.Built("fix")
				r.untilShipped("fix")
			})
		}
	}
}

func approveCommit(id string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Commit: id}}}
}

func TestAnApprovalOfACommitLetsInNoOtherRelease(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{Approval: true})
	r.bringToLastGate("tested", "second", "replaced", "newest")
	r.Must(approveCommit("tested"))
	refused := func(id, when string) {
		t.Helper()
		if r.Do(approveCommit(id)).Err == nil {
			t.Errorf("%s, approving %s approved another release", when, id)
		}
	}
	refused("tested", "while it waits")
	r.awaitStages("newest", "newest", "tested")
	refused("tested", "once it is through")
	refused("replaced", "after it has left a full gate")

	r.applyMode("new")
	r.runUntil("the settings at the gate", func() bool { return len(r.Svc().Stages[2].Waiting) == 3 })
	r.Must(approveCommit("newest"))
	refused("newest", "with new settings behind it")
	if r.Do(approve("newest")).Err == nil {
		t.Error("a second approval of a build approved the settings behind it")
	}
	r.awaitStages("newest", "newest", "newest")
	r.Must(approveCommit(""))
}

func TestAGateHoldsAReleaseWithACommitThatWasTakenBack(t *testing.T) {
	for name, takeBack := range map[string]func(*rig){
		"a revert": func(r *rig) { r.mergeRevert("fix", "harm") },
		"a force push": func(r *rig) {
			r.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "base", Commits: []*api.Commit{{Id: "fix"}}})
		},
		"a rollback and a fix": func(r *rig) { r.Must(rollback()); r.Merge("fix"); r.Must(thawOrder()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
			r.bringToLastGate("harm", "sound", "last")
			takeBack(r)
			r.runFor(90 * time.Second)
			if got := r.leader.Stages(r.Svc())[2]; got.StableCommit != "base" || !strings.Contains(got.Waiting[0].WaitingFor, "a later release") {
				t.Fatalf("the last stage is %v", got)
			}
			r.Built("fix")
			r.awaitStages("fix", "fix", "base")
			r.bringToLastGate("next") // The gate is full, and the obsolete releases make way.
			r.awaitStages("next", "next", "next")
		})
	}
}

func TestOnlyAnApprovalThatNamesAnObsoleteReleaseLetsItPass(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 30_000, Approval: true})
	r.bringToLastGate("harm")
	r.Must(approve("harm"))
	r.mergeRevert("fix", "harm")
	if r.runFor(time.Minute); !r.stagesRun("harm", "harm", "base") {
		t.Fatal("an approval from before the revert let the release pass")
	}
	if r.Do(approveCommit("harm")).Err == nil || r.Do(approveCommit("")).Err == nil {
		t.Fatal("an approval that names no release was accepted")
	}
	r.Must(approve("harm"))
	r.awaitStages("harm", "harm", "harm")
}

func TestAGateKnowsOfARevertInsideAMergeAndThousandsOfCommitsLater(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
	r.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "merge", Merged: []string{"harm"}}}})
	r.Built("merge")
	r.awaitStages("merge", "merge", "base")
	r.pileUp(3000)
	r.untilShipped(r.Svc().Head)
	r.mergeRevert("fix", "harm")
	if r.runFor(90 * time.Second); r.Svc().StableIn(2).Commit != "base" {
		t.Errorf("the last stage runs %s", r.Svc().StableIn(2).Commit)
	}
}
