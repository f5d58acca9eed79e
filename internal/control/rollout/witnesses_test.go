package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each of these has h1 stop its program.
var reasonsToStop = map[string]func(*shardRig){
	"in a wave":     func(r *shardRig) { r.ship("third") },
	"in a rollback": func(r *shardRig) { r.order(withdraw()) },
	"to drain":      func(r *shardRig) { r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN) },
}

func TestNoTurnRestsOnTheLastReportsOfDeadReplicas(t *testing.T) {
	for name, begin := range reasonsToStop {
		t.Run(name, func(t *testing.T) {
			r := newShardRig(t, 2, &api.Policy{})
			next := r.ship("next")
			r.mustSucceed(next)
			r.runFor(fleet.ReportLife)
			r.hosts[1].mute, r.hosts[2].mute = true, true
			begin(r)
			if r.runFor(fleet.ReportLife); r.hosts[0].serving.GetId() != next.Release.Id {
				t.Fatal("it stopped, although no other replica had proved its health")
			}
			r.hosts[1].mute, r.hosts[2].mute = false, false
			r.runUntil("its turn", func() bool { return r.hosts[0].serving == nil })
		})
	}
}

func TestATurnIsTakenBackBeforeTheReportsOfItsWitnessesExpire(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	r.hosts[0].slow = true
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runUntil("its turn", func() bool { return r.Svc().Drained().Contains(1) })
	r.hosts[1].mute, r.hosts[2].mute = true, true
	r.runFor(fleet.AttestationLife + time.Second)
	r.hosts[0].slow = false
	r.runFor(time.Minute)
	if r.expectFewest(3); !slices.Equal(r.needed(), []string{"h1"}) {
		t.Errorf("the status names %v", r.needed())
	}
}

func TestTheNextTurnWaitsUntilBalancersHaveFoundTheLastHostAgain(t *testing.T) {
	for name, takes := range map[string]time.Duration{"after a slow switch": switchTakes, "after one that no report showed": 0} {
		t.Run(name, func(t *testing.T) {
			const lead = time.Second
			r := newShardRig(t, 1, &api.Policy{})
			spec := fleet.SpecWithoutLogins(r.Svc().Spec)
			spec.Run.Listen, spec.Run.Front, spec.Run.Advertise = ":80", api.Run_FRONT_HTTP, &api.Advertise{LeadMs: lead.Milliseconds()}
			r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
			r.switchTakes = takes
			next := r.ship("next")
			r.runUntil("the first switch", func() bool { return r.serving(next.Release) == 1 })
			if r.runFor(fleet.ListingDelay + lead); len(r.exposed(next)) > 1 {
				t.Error("a second host has had its turn")
			}
			r.mustSucceed(next)
		})
	}
}

func TestReplicasOnTheirFallbackDoNotKeepAFixFromAnEarlierStage(t *testing.T) {
	r := newShardRig(t, 1, &api.Policy{})
	fallback, second := r.Svc().Stable(), r.ship("second")
	r.mustSucceed(second)
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	for _, h := range r.hosts[1:] {
		h.failed, h.failures, h.serving = second.Release.Rollout, 3, fallback
	}
	r.runFor(10 * time.Second)
	watch := r.afterStep
	r.afterStep = func() {
		if watch(); r.hosts[0].serving == nil && r.Svc().Deferred().IsEmpty() {
			t.Fatal("the replicas that stay are free to try their release again")
		}
	}
	r.mustSucceed(r.ship("fix"))
	r.awaitStages("fix", "fix", "fix")
	r.expectFewest(2)
}

func TestAWaveAndADeferralDoNotWaitForEachOthersWitnesses(t *testing.T) {
	r := newShardRig(t, 1, &api.Policy{WavesPercent: []float64{100}, MinHealthy: map[string]uint32{"shard": 2}})
	next := r.ship("next")
	r.runUntil("the wave", func() bool { return r.Svc().Turns != nil })
	first := fleet.EncodeHosts(roaring.BitmapOf(1))
	r.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: first}, DeferToo: first})
	r.elect() // The new leader finds both due at its first look.
	r.mustSucceed(next)
	r.expectFewest(2)
}
