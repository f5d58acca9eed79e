package train

import (
	"cmp"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// rotateSecrets starts the rotation of the first stage that can have one, or says what one is waiting for. It is empty if none is due.
// New versions go first, so that code is not tried with a password that may have been revoked. But after a failed try other code has a turn,
// since the stage's own may be what is broken.
func (t *Train) rotateSecrets(svc *state.Service) (d rollout.Decision, goFirst bool) {
	for _, due := range svc.DueRotations() {
		newest := due.Changes[len(due.Changes)-1]
		gathering := rollout.Waitf("further changes, before the new secrets roll out").Until(fleet.Millis(newest.Made.FleetMs) + settingsPause)
		last := svc.LastTry(due.Stage, newest)
		retry := pauseBeforeSettingsRetry(svc, newest, last)
		if last != nil { // Its tries would otherwise begin the pause again each time.
			retry = cmp.Or(t.PauseForBaseline(svc, due.Stage), retry)
		}
		switch held := t.lacksHosts(svc, due.Stage, false); {
		case fleet.SharesDataUnasked(svc.Spec, svc.StableIn(due.Stage).Run):
			d.Wait = cmp.Or(d.Wait, rollout.Waitf("its file to state run.replace"))
		case held.What != "":
			d.Wait = cmp.Or(d.Wait, held)
		case t.Now() < gathering.Ends:
			return rollout.Decision{Wait: gathering}, true
		case t.Now() < retry.Ends:
			d.Wait = cmp.Or(d.Wait, retry)
		default:
			rotate := &api.Rotate{Stage: uint32(due.Stage), Revision: svc.SettingsRevision}
			return rollout.Decision{Command: &api.Command{Kind: &api.Command_Rotate{Rotate: rotate}}}, last != svc.Latest()
		}
	}
	return d, false
}
