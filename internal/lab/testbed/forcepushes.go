package testbed

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// lookForTipsEvery is how often an operator looks whether a branch waits for them.
const lookForTipsEvery = 500 * time.Millisecond

// AcceptForcePushes plays an operator who accepts every tip that a service waits at, until ctx ends. The lab's repositories have no
// replicas, so each is a force push. One may need a second order, if a restore has lost the first.
func (b *Bed) AcceptForcePushes(ctx context.Context, service string) {
	for wait.Sleep(ctx, lookForTipsEvery) {
		call, cancel := context.WithTimeout(ctx, 10*lookForTipsEvery)
		known, _ := b.API.GetService(call, &api.GetServiceRequest{Service: service})
		if tips := known.GetWaitingTips(); len(tips) > 0 && known.AcceptedTip != tips[len(tips)-1] {
			// If this is refused, the tip still waits at the next look.
			_, _ = b.API.AcceptTip(call, &api.CommitOrder{Service: service, Commit: tips[len(tips)-1], Reason: "a force push"})
		}
		cancel()
	}
}
