package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (r *rig) ask(release *api.Release, extended bool) *api.Grant {
	wanted := &api.Activation{Service: service, Release: release.Id, Extended: extended}
	return r.leader.Grant(r.Stamp(), &api.AskBatch{Wanted: []*api.Activation{wanted}})
}

// askExtended asks twice, as a slow host does. The first request only makes the log allow extended permits.
func (r *rig) askExtended(release *api.Release) *api.Grant {
	r.ask(release, true)
	r.step()
	return r.ask(release, true)
}

func (r *rig) succeed(build string) *api.Rollout {
	rollout := r.ship(build)
	r.ending(rollout)
	r.runFor(time.Minute)
	return rollout
}

// rollBack orders a rollback, and returns how long the release took to leave the goal.
func (r *rig) rollBack(release *api.Release) time.Duration {
	ordered := r.Time
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	r.runUntil("the rollback", func() bool { return !fleet.Names(r.Svc().Goal, release.Id) })
	return r.Time - ordered
}

func TestAWithdrawalOutwaitsExtendedPermitsOnlyIfThereMayBeAny(t *testing.T) {
	for name, c := range map[string]struct {
		extended, failover bool
		pause, wait        time.Duration
	}{
		"ordinary":   {wait: fleet.PermitDrain},
		"extended":   {extended: true, wait: fleet.ExtendedPermitDrain},
		"new leader": {extended: true, failover: true, wait: fleet.ExtendedPermitDrain},

		"new leader, and no slow host":      {failover: true, wait: fleet.PermitDrain},
		"new leader, long after a slow one": {extended: true, pause: time.Minute, failover: true, wait: fleet.PermitDrain},
	} {
		r := newRig(t, 3, &api.Policy{})
		r.succeed("v1")
		v2 := r.succeed("v2").Release
		if c.extended {
			r.askExtended(v2)
		}
		r.runFor(c.pause)
		r.ask(v2, false) // A later, shorter permit must not shorten the wait.
		if c.failover {
			r.elect()
		}
		if took := r.rollBack(v2); took < c.wait || took > c.wait+2*step {
			t.Errorf("%s: the withdrawal took %v, not %v", name, took, c.wait)
		}
	}
}

func TestNoPermitIsExtendedUnlessTheLogSaysSoAndWillGoOnSayingSo(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	v1 := r.succeed("v1").Release
	wantOrdinary := func(when string) {
		if grant := r.ask(v1, true); fleet.Life(grant, r.goal, fleet.Scope{Release: v1.Id}) != fleet.PermitLife || len(grant.Changing) == 0 {
			t.Errorf("%s the answer is %v", when, grant)
		}
	}
	wantOrdinary("at first")
	r.step()
	r.Time += time.Minute
	if proposals := r.leader.Step(r.Stamp()).Proposals; len(proposals) == 0 || !r.ExtendsPermits() {
		t.Fatalf("the log allows extended permits: %v; the proposals are %v", r.ExtendsPermits(), proposals)
	}
	wantOrdinary("while the log is about to forbid them")
}

// A leader may answer an ask long after its majority was confirmed, when its controller has begun to follow the next leader.
func TestADeposedLeaderExtendsNoPermitOnItsSuccessorsWord(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.succeed("v1")
	v2 := r.succeed("v2").Release
	deposed, goal, askedAt := r.leader, r.goal, r.Time
	r.elect()
	r.runFor(3 * step)
	if r.askExtended(v2); !r.ExtendsPermits() {
		t.Fatal("the next leader has not allowed extended permits")
	}
	late := deposed.Grant(r.Stamp(), &api.AskBatch{Wanted: []*api.Activation{{Service: service, Release: v2.Id, Extended: true}}})
	if life := fleet.Life(late, goal, fleet.Scope{Release: v2.Id}); life > fleet.PermitLife {
		t.Errorf("an ask at %v got a permit for %v, which the next leader does not outwait", askedAt, life)
	}
}

func TestATermThatHasLostEntriesTellsTheNextToOutwaitExtendedPermits(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.succeed("v1")
	v2 := r.succeed("v2").Release
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	r.elect()
	if took := r.rollBack(v2); took < fleet.ExtendedPermitDrain {
		t.Errorf("the withdrawal took %v", took)
	}
}

func TestACandidatesPermitIsNeverExtendedAndItsRollbackIsNoSlower(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r := newRig(t, 3, &api.Policy{BakeMs: 60_000})
		stable, candidate := r.succeed("v1").Release, r.ship("v2").Release
		r.runFor(10 * time.Second)
		for release, want := range map[*api.Release]time.Duration{stable: fleet.ExtendedPermitLife, candidate: fleet.PermitLife} {
			if life := fleet.Life(r.askExtended(release), r.goal, fleet.Scope{Release: release.Id}); life != want {
				t.Fatalf("a permit lasts %v, not %v", life, want)
			}
		}
		if failover {
			r.elect()
		}
		if took := r.rollBack(candidate); took > fleet.PermitDrain+2*step {
			t.Errorf("with failover %v, the rollback took %v", failover, took)
		}
	}
}

func TestOnlyALeaderThatCanChangeTheGoalTellsHostsToWaitForThat(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.succeed("v1")
	v2 := r.succeed("v2").Release
	r.askExtended(v2)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	r.cannotMakeDurable = true
	for r.step(); fleet.Names(r.Svc().Goal, v2.Id); r.step() {
		if grant := r.ask(v2, true); len(grant.Allowed) > 0 || len(grant.Changing) == 0 ||
			!fleet.Revoking(grant, service, fleet.Scope{Release: v2.Id}) {
			t.Fatalf("while the withdrawal waits, the answer is %v", grant)
		}
	}
	r.runFor(5 * time.Second)
	if grant := r.ask(v2, true); len(grant.Allowed)+len(grant.Changing) > 0 {
		t.Errorf("when the new goal cannot be shown, the answer is %v", grant)
	}
}

func TestAHostInAWaveHearsOfEveryReleaseThatIsAboutToBeWithdrawn(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{Approval: true}, &api.RolloutStage{Approval: true})
	v1, v2 := r.Svc().Stable(), r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	v3 := r.ship("v3").Release
	r.awaitStages("v3", "v1", "v1")
	v4 := r.ship("v4").Release
	r.runUntil("a wave", func() bool { return fleet.Names(r.Svc().Goal, v4.Id) })
	r.step()
	ask := &api.AskBatch{Wanted: []*api.Activation{{Service: service, Group: "stage-a", Release: v4.Id}}}
	r.leader.Grant(r.Stamp(), ask)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: v1.Rollout}}})
	r.step()
	grant := r.leader.Grant(r.Stamp(), ask)
	for _, release := range []*api.Release{v1, v2.Release, v3, v4} {
		if fleet.Revoking(grant, service, fleet.Scope{Group: "stage-a", Release: release.Id}) == (release == v1) {
			t.Errorf("about release %d, the answer is %v", release.Sequence, grant)
		}
	}
}

func TestAWithdrawalOutwaitsACanarysExtendedPermitDuringARunOfTheStableBuild(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r := newLoneCanaryRig(t, true)
		r.land("good")
		r.untilShipped("good")
		r.crashes = nothingStarts
		r.land("next")
		r.runUntil("a run of the stable build", func() bool {
			runs := r.Svc().CurrentCanaryRuns()
			return len(runs) > 0 && runs[0].Commit == ""
		})
		r.crashes = is()
		group, stable := fleet.CanaryPermitGroup(1), r.Svc().Stable()
		life := func(release *api.Release) time.Duration {
			asks := &api.AskBatch{Wanted: []*api.Activation{{Service: service, Group: group, Release: release.Id, Extended: true}}}
			r.step()
			return fleet.Life(r.leader.Grant(r.Stamp(), asks), r.goal, fleet.Scope{Group: group, Release: release.Id})
		}
		life(stable) // This makes the log allow extended permits.
		tried, good := life(r.Svc().CanaryRounds[0].Sides[0].Release), life(stable)
		if tried != fleet.PermitLife || good != fleet.ExtendedPermitLife {
			t.Fatalf("permits last %v for the run's release, and %v for the stable one", tried, good)
		}
		if failover {
			r.elect()
		}
		if took := r.rollBack(stable); took < fleet.ExtendedPermitDrain {
			t.Errorf("with failover %v, the withdrawal took %v", failover, took)
		}
	}
}
