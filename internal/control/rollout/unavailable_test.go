package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func newOneAtATimeRig(t *testing.T) *rig {
	t.Parallel()
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{100}, MaxUnavailable: &api.Amount{Hosts: 1}})
	r.ending(r.ship("stable"))
	r.switchTakes = switchTakes
	return r
}

// breakHostsThatStop has the stable release keep failing on every host that stops its program from now on.
func (r *rig) breakHostsThatStop() {
	r.switchTakes = 24 * time.Hour
	r.afterStep = func() {
		for _, h := range r.hosts {
			h.broken = h.serving == nil
		}
	}
}

func (r *rig) expectDown(want int) {
	r.T.Helper()
	if down := len(r.hosts) - len(up(r.hosts)); down != want {
		r.T.Errorf("%d hosts are down, and %d should be; the service is waiting for %s", down, want, r.waitingFor())
	}
}

func TestAnExcludedHostThatIsDownHoldsNoTurn(t *testing.T) {
	r := newOneAtATimeRig(t)
	broken := r.hosts[0]
	broken.serving, r.crashes = nil, func(h *host, _ string) bool { return h == broken }
	exclusion := &api.ChangeNodeRequest{Name: broken.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, UntilIncluded: true, Reason: "it is broken"}
	r.afterStep = func() { broken.serving = nil }
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: exclusion}})
	if ending := r.ending(r.ship("next")); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Error(ending)
	}
}

func TestAHostThatStaysDownInARollbackUsesUpTheBound(t *testing.T) {
	r := newOneAtATimeRig(t)
	r.ending(r.ship("next"))
	r.breakHostsThatStop()
	r.order(withdraw())
	r.runFor(time.Minute)
	r.expectDown(1)
}

func unpinFourHosts(t *testing.T) *rig {
	r := newOneAtATimeRig(t)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: selector("h1,h2,h3,h4"), Reason: "to profile"}}})
	r.ending(r.ship("next"))
	r.breakHostsThatStop()
	r.order(&api.Command{By: "ann", Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{}}})
	return r
}

func TestAnUnpinIsNeverHurriedPastAHostThatStaysDown(t *testing.T) {
	r := unpinFourHosts(t)
	r.runFor(fleet.MaxDeadline / 2)
	r.expectDown(1)
}

func TestAnUnpinnedHostThatDiesInItsTurnKeepsIt(t *testing.T) {
	r := unpinFourHosts(t)
	r.runUntil("the first turn", func() bool { return len(up(r.hosts)) < len(r.hosts) })
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.serving == nil })].dead = true
	r.runFor(fleet.MaxDeadline / 2)
	r.expectDown(1)
}

func TestHostsThatAFileMovesToAnotherStageTakeTurns(t *testing.T) {
	t.Parallel()
	r, most := newTurnsRig(t, &api.Policy{BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 2}})
	r.stageRegions(&api.RolloutStage{Approval: true}, &api.RolloutStage{Approval: true})
	r.ship("next")
	r.awaitStages("next", "stable", "stable")
	for _, move := range []struct{ regions, runs string }{{"region=a,b", "next"}, {"region=a", "stable"}} {
		spec := fleet.SpecWithoutLogins(r.Svc().Spec)
		spec.Stages[0].Hosts = selector(move.regions)
		r.order(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: spec}})
		r.awaitStages("next", move.runs, "stable")
	}
	if total, _ := most(); total != 2 {
		t.Errorf("up to %d hosts switched at once, want 2", total)
	}
}

func TestAHostThatWasDrainedWhileSilentWaitsForAPlaceIfItServesAfterAll(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{WavesPercent: []float64{100}})
	silent := r.hosts[0]
	silent.dead = true
	r.runFor(time.Minute)
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runUntil("its turn", func() bool { return r.Svc().Drained().Contains(1) })
	r.switchTakes = time.Minute
	r.ship("next")
	r.runUntil("another replica's switch", func() bool { return len(up(r.hosts[:3])) == 1 })
	silent.dead = false
	if r.runFor(20 * time.Second); silent.serving == nil {
		t.Error("it has stopped beside that replica")
	}
	r.runUntil("its stop", func() bool { return silent.serving == nil })
}
