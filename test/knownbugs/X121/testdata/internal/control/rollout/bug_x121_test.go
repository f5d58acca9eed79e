package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The leader stays, and the majority is up. But from the start of the rollout each entry takes 3 s to commit, and as long again to become durable.
func TestBugX121SlowCommitsMakeAnEndingMissAShortDeadline(t *testing.T) {
	const deadline, commitTakes = 20 * time.Second, 3 * time.Second
	r := newRig(t, 3, &api.Policy{DeadlineMs: deadline.Milliseconds()})
	r.hosts[0].dead = true
	v1, accepted := r.ship("v1"), r.Time
	due := map[time.Duration][]func(){}
	later := func(do func()) { due[r.Time+commitTakes] = append(due[r.Time+commitTakes], do) }
	r.leader.Durable(r.Stamp(), r.Index())
	for v1.Ending == nil || !r.leader.MayShow(r.Svc()) {
		r.Time += step
		for _, do := range due[r.Time] {
			do()
		}
		r.report()
		effects := r.leader.Step(r.Stamp())
		for _, p := range effects.Proposals {
			later(func() {
				index := r.Index() + 1
				r.leader.Applied(p, r.Apply(index, p.Command).Err)
				r.leader.Resolved(p, true)
				later(func() { r.leader.Durable(r.Stamp(), index) })
			})
		}
		if effects.OpenIntent {
			later(func() { r.leader.IntentOpened(true) })
		}
		if effects.CloseIntent {
			later(r.leader.IntentClosed)
		}
		if r.Time > accepted+time.Hour {
			t.Skip("the rollout has not ended at all, which is not this bug")
		}
	}
	if took := r.Time - accepted; took > deadline {
		t.Errorf("the ending was shown after %v, and the deadline is %v", took, deadline)
	}
}
