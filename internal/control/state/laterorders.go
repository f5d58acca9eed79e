package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// byVerdictIn, with a stage's name, is the author of a withdrawal that no operator has ordered.
const byVerdictIn = "the verdict in stage "

// checkNoLaterOrder refuses a ship if an operator has shipped, stopped or withdrawn a release since it was begun. It is then the older
// order, and would undo that. Ships are ranked by when they were begun, however long each took to hash and upload.
func (svc *Service) checkNoLaterOrder(build string, begunMs int64) error {
	if begunMs == 0 {
		return nil
	}
	for _, r := range slices.Backward(svc.Rollouts) {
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
		return reject(Conflict, "during the upload %s, and this would undo that: if it is still wanted, run the command again", later)
	}
	return nil
}
