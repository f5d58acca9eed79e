package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// rolledBackBehindALock returns hosts that keep a bad program until they are told to stop it. The earlier build then starts, or does not.
func rolledBackBehindALock(t *testing.T, hosts int, policy *api.Policy, thenStarts bool) (r *rig, told func() int) {
	r = newRig(t, hosts, policy)
	r.ending(r.ship("v1"))
	r.ending(r.ship("v2"))
	bad := r.Svc().Stable()
	for _, h := range r.hosts {
		h.slow = true
	}
	r.lie = func(a *api.Aggregate) {
		keepers := roaring.New()
		for _, h := range r.hosts {
			if fleet.Lists(r.goal.StopFirstHosts[bad.Id], h.Node) && h.slow {
				h.serving, h.slow = nil, !thenStarts
			} else if h.serving.GetId() == bad.Id && r.goal.Stable.Id != bad.Id {
				keepers.Add(h.Number)
			}
		}
		for _, fact := range []*api.Fact{{Kind: api.Fact_KIND_KEEPS_ROLLED_BACK, Subject: r.goal.Stable.Id}, {Kind: api.Fact_KIND_SERVES, Subject: bad.Id}} {
			a.Facts = append(a.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(keepers)})
		}
	}
	r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	return r, func() int { return fleet.Count(fleet.Hosts(r.goal.StopFirstHosts[bad.Id])) }
}

func TestHostsStopAProgramThatHoldsALockOnlyWhileThatHelps(t *testing.T) {
	for name, c := range map[string]struct {
		hosts, want       int
		thenStarts, never bool
	}{
		"a lock": {40, 40, true, false}, "a migration": {40, 1, false, false}, "the only host": {1, 0, true, false}, "the file says no": {40, 0, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			policy := &api.Policy{WavesPercent: []float64{100}, RollbackDeadlineMs: 120_000, NeverStopFirst: c.never}
			r, told := rolledBackBehindALock(t, c.hosts, policy, c.thenStarts)
			if r.runFor(45 * time.Second); told() != 0 {
				t.Fatal("a host is told before half of the deadline")
			}
			r.runFor(30 * time.Second)
			r.elect()
			if r.runFor(40 * time.Second); told() != c.want {
				t.Errorf("%d hosts have been told, and not %d", told(), c.want)
			}
		})
	}
}
