package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAReceiverIsToldHowManyWebhooksItHasMissedAndCostsNoOtherAny(t *testing.T) {
	const rollouts, down, slow = 1100, "https://down.example", "https://slow.example"
	l := New(t, 1, nil)
	if err := applyChanged(l, func(spec *api.Service) { spec.Notify = []string{slow, down} }); err != nil {
		t.Fatal(err)
	}
	next := func(url string) *api.Notice {
		return l.Svc().Outbox[slices.IndexFunc(l.Svc().Outbox, func(n *api.Notice) bool { return n.Url == url })]
	}
	delivered := map[string]int{}
	for i := range rollouts {
		l.Time += 2 * time.Minute
		shipped(l, fmt.Sprint("v", i%2))
		if i >= 20 {
			l.Must(&api.Command{Kind: &api.Command_Notified{Notified: next(slow).Id}})
			delivered[slow]++
		}
	}
	for _, n := range l.Svc().Outbox {
		if delivered[n.Url] += max(1, int(n.Dropped)); n.Dropped > 0 && (n.Url == slow || n.Type != "webhooks.dropped") {
			t.Errorf("the outbox has %v", n)
		}
	}
	if delivered[slow] != rollouts || delivered[down] != rollouts || len(l.Svc().Outbox) > 1000 || l.Svc().DroppedNotices() == 0 {
		t.Errorf("the receivers can account for %v, and %d notices wait", delivered, len(l.Svc().Outbox))
	}
	if first := next(down); first.Rollout != l.Svc().Rollouts[0].Id {
		t.Errorf("the notice that may be on its way has been replaced by %v", first)
	}
}
