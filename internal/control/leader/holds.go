package leader

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file puts holds into words, for `where` and for a commit's status.

// explainHold says why a commit that has not failed is not shipping.
func explainHold(svc *state.Service, e *judge.Entry) string {
	switch e.HoldReason() {
	case api.Hold_REASON_ORDER:
		return fmt.Sprintf("%s holds it (%s), until `fleetwave free %s`. %s", e.HoldOrder.By, e.HoldOrder.Reason, fleet.Short(e.Id), whoWaits(svc, e))
	case api.Hold_REASON_NEEDS:
		if len(e.RevertedNeeds) > 0 {
			return fmt.Sprintf("it needs %s, which has been reverted: revert it too or, if it can ship as the branch is, run `fleetwave free %s`. %s",
				fleet.ShortIDs(e.RevertedNeeds), fleet.Short(e.Id), whoWaits(svc, e))
		}
		return fmt.Sprintf("it needs %s, which is left out, and ships when that does", fleet.ShortIDs(e.Hold.Needs))
	case api.Hold_REASON_RETURNING:
		return "it has been freed, and ships with the next build that passes"
	}
	for _, id := range e.Lacks {
		if other := svc.Line().Entry(svc.CommitByID(id)); other != nil && (other.Hold.GetGuard() != api.Hold_GUARD_UNSPECIFIED || other == svc.HeldFromBefore(e)) {
			return fmt.Sprintf("it must not overtake commit %[1]s: see `fleetwave where %[1]s`", fleet.Short(id))
		}
	}
	return "it must not overtake an earlier commit"
}

// whatEndsAHold says, on a line of its own, what becomes of a commit that has lost a round. It is empty for any other.
func whatEndsAHold(svc *state.Service, e *judge.Entry) string {
	if e.HoldReason() != api.Hold_REASON_LOST {
		return ""
	}
	ends := fmt.Sprintf("\n%s It is tried again, and ships once it passes, or after `fleetwave free %s`.", whoWaits(svc, e), fleet.Short(e.Id))
	if src := svc.Spec.Source; e.HeldByWaves() {
		ends += fmt.Sprintf(" Only waves have shown its fault, so it gets another rollout after %v, or with a commit that needs it. If it is at fault, revert it yourself.", judge.WavePause)
	} else if len(e.MayNeed) > 0 {
		ends += fmt.Sprintf(" It was tried without %s, which it may need, so it is neither named as a culprit nor reverted until that ships or is reverted."+
			" If it is at fault, revert it yourself.", fleet.ShortIDs(e.MayNeed))
	} else if fleet.RevertsCulprits(src) && !svc.BuildsElsewhere() && e.Revert.GetRefusal() == "" {
		ends += fmt.Sprintf(" It is reverted if it still fails %v after it first did.", fleet.RevertAfter(src))
	}
	return ends
}

func whoWaits(svc *state.Service, e *judge.Entry) string {
	const wait = "Later commits wait for it, since "
	guard := e.Hold.Guard
	if guard == api.Hold_GUARD_UNSPECIFIED && !fleet.HoldsCommits(svc.Spec.Source) {
		guard = api.Hold_GUARD_POLICY // Trees without it are still built, to try it on, but none of them ships.
	}
	switch guard {
	case api.Hold_GUARD_POLICY:
		return wait + "the service does not let Fleetwave leave commits out (source.hold)."
	case api.Hold_GUARD_IN_ORDER:
		return wait + "it changes files under source.in_order, or was waiting when that was set."
	case api.Hold_GUARD_MAY_FIX_ROLLBACK:
		return wait + "it may be the fix for a build that was rolled back, or a live commit that was rewritten."
	case api.Hold_GUARD_REVERTS_SHIPPED:
		return wait + "it reverts a commit that would otherwise ship or stay live."
	case api.Hold_GUARD_LIVE:
		return wait + "a release has it already."
	case api.Hold_GUARD_NEEDED:
		return wait + "one that must not be left out needs it."
	}
	return "Later commits ship without it."
}
