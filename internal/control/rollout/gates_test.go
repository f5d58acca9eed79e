package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func thawOrder() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}}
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

// forgetFloor restarts the controllers on a snapshot such as version 0.1.0 wrote.
func (r *rig) forgetFloor() {
	r.Svc().FloorSeq, r.Svc().FloorSettlesMs = 0, 0
	r.RestartAsReleased()
	r.elect()
}

// readBranch has a builder say that the controllers knew the whole branch, so long ago.
func (r *rig) readBranch(ago time.Duration) {
	r.leader.NoteBranches(r.Stamp(), "builder", &api.ClaimCommitRequest{ReadMsAgo: map[string]int64{service: ago.Milliseconds()}})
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
		"a fix that builders see a minute late": func(r *rig) {
			r.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
			r.Must(thawOrder())
			r.readBranch(time.Second)
			r.runFor(30 * time.Second)
			r.elect()
			r.runFor(30 * time.Second)
			r.Merge("fix")
			r.readBranch(0)
		},
		"a fix and a thaw, in version 0.1.0":    func(r *rig) { r.Merge("fix"); r.Must(thawOrder()); r.forgetFloor() },
		"a revert and a thaw, in version 0.1.0": func(r *rig) { r.mergeRevert("fix", "bad"); r.Must(thawOrder()); r.forgetFloor() },
		"a fix that is seen just after the thaw, and a rollback by version 0.1.0": func(r *rig) {
			r.forgetFloor()
			r.Must(thawOrder())
			r.runFor(2 * time.Second)
			r.Merge("fix")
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

func (r *rig) abortRolloutOf(id string) *api.Rollout {
	r.land(id)
	r.runUntil("its rollout", func() bool { return r.Svc().Running() != nil })
	aborted := r.Svc().Running()
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: aborted.Id, Action: api.SteerRequest_ACTION_ABORT}}})
	return aborted
}

func TestAnAbortedCommitDoesNotGoAgainAheadOfItsFix(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 5000})
	r.shipEach("base")
	aborted := r.abortRolloutOf("bad")
	r.Merge("fix")
	r.Must(thawOrder())
	if r.runFor(time.Minute); r.Svc().Latest().Id != aborted.Id {
		t.Fatalf("%s went out while the fix was being built", r.Svc().Latest().Release.Commit)
	}
	r.Built("fix")
	r.untilShipped("fix")
}

func TestATrialBringsNoAbortedCommitBackToTheCanaries(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.abortRolloutOf("bad")
	r.runFor(10 * time.Second)
	r.crashes = is("fix")
	r.afterStep = func() {
		r.Reproduce()
		for _, h := range r.hosts {
			if h.serving.GetBuild() == statetest.BuildID("bad") {
				t.Fatalf("%s runs the aborted commit", h.Name)
			}
		}
	}
	r.land("fix")
	r.Must(thawOrder())
	r.runFor(2 * time.Minute)
	r.shipEach("better")
}

func TestSettingsNeedNoReadingOfTheBranchAfterAThaw(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{})
	r.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	r.shipEach("bad")
	r.Must(rollback())
	r.Must(thawOrder())
	r.applyMode("new")
	r.runUntil("the settings in the last stage", func() bool { return r.Svc().StableIn(2).Run.Env["MODE"] == "new" })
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
	refused("newest", "with only new settings left")
	if r.Do(approve("newest")).Err == nil {
		t.Error("a second approval of a build that was through approved new settings")
	}
	plain := approveCommit("")
	if plain.Service = service; r.Aim(plain, r.Time) == nil {
		t.Errorf("just after an approval, one that names nothing is for {%v}", plain)
	}
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Rollout: r.Svc().StableIn(1).Rollout}}})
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
	asTheDashboardDoes := &api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Rollout: r.Svc().StableIn(1).Rollout}}}
	if r.Do(approveCommit("harm")).Err == nil || r.Do(approveCommit("")).Err == nil || r.Do(asTheDashboardDoes).Err == nil {
		t.Fatal("an approval that names no build was accepted")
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

func TestAGateKnowsOfARevertInABuildThatWasShippedByItsID(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
	r.Merge("harm")
	r.ship("harm")
	r.awaitStages("harm", "harm", "base")
	r.Built("harm")
	r.mergeRevert("fix", "harm")
	if r.runFor(90 * time.Second); !r.stagesRun("harm", "harm", "base") {
		t.Fatal("the last stage got the reverted commit")
	}
}

// endRunOfStable records a run on canaries in which the first stage's release was the control of a trial.
func (r *rig) endRunOfStable(result api.CanaryRun_Result, regions ...string) {
	release := r.Svc().Stable()
	r.Svc().CanaryRuns = append(r.Svc().CanaryRuns, &api.CanaryRun{
		Commit: release.Commit, Build: release.Build, Settings: fleet.ReleaseID("", release.Run), Control: true, Round: 1,
		Result: result, Regions: regions, Started: r.Stamp(), Opened: r.Stamp(), Ended: r.Stamp(),
	})
	snapshot, _ := r.Snapshot()
	r.State, _ = state.Restore(snapshot)
	r.elect()
}

func TestAnApprovalDespiteAFailureInOneRegionSaysNothingOfAnother(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
	r.bringToLastGate("doubtful")
	r.endRunOfStable(api.CanaryRun_RESULT_FAILED, "b")
	r.Must(approve("doubtful"))
	r.endRunOfStable(api.CanaryRun_RESULT_FAILED, "c")
	if r.runFor(90 * time.Second); !r.stagesRun("doubtful", "doubtful", "base") {
		t.Fatal("it went on, though it had failed in another region after the approval")
	}
	r.Must(approve("doubtful"))
	r.awaitStages("doubtful", "doubtful", "doubtful")
}

func TestAGateHoldsABuildThatHasSinceFailedOnCanaries(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 30_000})
	r.bringToLastGate("doubtful")
	ended := r.endRunOfStable
	ended(api.CanaryRun_RESULT_PASSED, "a")
	ended(api.CanaryRun_RESULT_FAILED, "c")
	if r.runFor(90 * time.Second); !r.stagesRun("doubtful", "doubtful", "base") {
		t.Fatal("it went on to further hosts")
	}
	ended(api.CanaryRun_RESULT_PASSED, "a")
	ended(api.CanaryRun_RESULT_FAILED, "a", "c")
	if r.runFor(90 * time.Second); !r.stagesRun("doubtful", "doubtful", "base") {
		t.Fatal("it went on, though it had failed in an untried region as well as a tried one")
	}
	ended(api.CanaryRun_RESULT_PASSED, "c")
	ended(api.CanaryRun_RESULT_FAILED, "c") // It has passed there, so this says more about the region.
	r.awaitStages("doubtful", "doubtful", "doubtful")
}

func TestAnApprovalOverrulesOnlyWhatWasKnownWhenItWasGiven(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
	r.Merge("grave")
	r.bringToLastGate("slight")
	r.mergeRevert("first-revert", "slight")
	r.Must(approve("slight"))
	r.mergeRevert("second-revert", "grave")
	if r.runFor(90 * time.Second); !r.stagesRun("slight", "slight", "base") {
		t.Fatal("the last stage got a commit that was reverted after the approval")
	}
	r.Must(approve("slight"))
	r.awaitStages("slight", "slight", "slight")
}
