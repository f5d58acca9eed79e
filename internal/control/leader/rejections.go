package leader

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// The pause after a rejection doubles from the first of these to the second.
const (
	firstRejectionPause   = 250 * time.Millisecond
	longestRejectionPause = time.Minute
)

// rejections has, by kind, the leader's own commands for one service that the replicated state rejected when they were last
// proposed. Each rejection is an entry in the log, so such a command waits until the service's record has changed, or for a pause.
type rejections map[string]rejected

type rejected struct {
	// decidedOn is the service's ChangedIndex when the command was proposed.
	decidedOn    uint64
	pause, until time.Duration
	reason       error
}

// kindOf names a command's kind. Each cause of a rollback is a kind of its own, so that no other can hold up the one at the deadline.
func kindOf(cmd *api.Command) string {
	return fmt.Sprintf("%T %v %s", cmd.Kind, cmd.GetFail().GetCause(), cmd.Tryout)
}

// note takes the result of a proposal. The reason is nil if it was accepted.
func (r rejections) note(now time.Duration, p *Proposal, reason error) {
	kind := kindOf(p.Command)
	if reason == nil {
		delete(r, kind)
		return
	}
	pause := backoff.Next(r[kind].pause, firstRejectionPause, longestRejectionPause)
	r[kind] = rejected{decidedOn: p.decidedOn, pause: pause, until: now + pause, reason: reason}
}

// holdsBack returns the wait that must be over before a command is proposed. It is the zero wait if there is none, or no command.
func (r rejections) holdsBack(now time.Duration, svc *state.Service, cmd *api.Command) rollout.Wait {
	if cmd == nil || len(r) == 0 {
		return rollout.Wait{}
	}
	if last := r[kindOf(cmd)]; now < last.until && last.decidedOn == svc.ChangedIndex {
		return rollout.Waitf("another try of a step that was refused (%v)", last.reason).Until(last.until)
	}
	return rollout.Wait{}
}

// repeated returns the reason of a command that has been rejected more than once, and is still being tried. It is empty if there is none.
func (r rejections) repeated(now time.Duration) string {
	for _, kind := range slices.Sorted(maps.Keys(r)) {
		if last := r[kind]; last.pause > firstRejectionPause && now < last.until+last.pause {
			return last.reason.Error()
		}
	}
	return ""
}
