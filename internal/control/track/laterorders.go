package track

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// byVerdictIn, with a stage's name, is the author of a withdrawal that no operator has ordered.
const byVerdictIn = "the verdict in stage "

// checkNoLaterOrder refuses a ship if an operator has shipped, paused, stopped or withdrawn a release, or frozen the service, since it was
// begun. It is then the older order, and would undo that. Ships are ranked by when they were begun, however long each took to hash and upload.
func (tr *Track) checkNoLaterOrder(build string, req *api.StartRolloutRequest) error {
	const refusal = "during the upload %s, and this would undo that: if it is still wanted, run the command again"
	begunMs := req.BegunFleetMs
	switch {
	case begunMs == 0:
		return nil
	case req.DespiteFreeze && tr.FrozenBecause != "" && tr.FreezeOrderedMs > begunMs:
		return rejection.Conflictf(refusal, "an operator froze "+tr.Name()+" ("+tr.FrozenBecause+")")
	case tr.Running().GetPausedBy() != "" && tr.PauseOrderedMs > begunMs:
		return rejection.Conflictf(refusal, "an operator paused rollout "+tr.Running().Id+" ("+tr.Running().PausedBy+")")
	}
	for _, r := range slices.Backward(tr.Rollouts) {
		shipped := r.ChosenBecause == "" && !r.SettingsOnly && r.Release.Build != build
		withdrawn := r.Withdrawal != nil && !strings.HasPrefix(r.Withdrawal.OrderedBy, byVerdictIn)
		stopped := r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR || r.Ending.GetCause() == api.Cause_CAUSE_ABORTED
		var later string
		switch {
		case shipped && cmp.Or(r.BegunFleetMs, r.Accepted.GetFleetMs()) > begunMs:
			later = r.OrderedBy + " shipped build " + fleet.Short(r.Release.Build)
		case withdrawn && r.Withdrawal.Ordered.GetFleetMs() > begunMs:
			later = r.Withdrawal.OrderedBy + " rolled back rollout " + r.Id
		case stopped && r.Ending.Decided.GetFleetMs() > begunMs:
			later = "an operator stopped rollout " + r.Id
		default:
			continue
		}
		return rejection.Conflictf(refusal, later)
	}
	return nil
}
