package track

import (
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// Obsolete says why a waiting release should not pass its gate, or is empty. That is so if it would bring the stage a commit that has
// since been taken back or a build that has since failed on canaries, or is below the floor. A later release carries its sound commits.
func (tr *Track) Obsolete(stage int, w *api.WaitingRelease) string {
	for _, why := range tr.obsoleteBecause(stage, w.Release) {
		if !strings.Contains(w.ApprovedDespite, why) {
			return why
		}
	}
	return ""
}

// obsoleteBecause returns every reason, since an approval overrules only those that held when it was given.
func (tr *Track) obsoleteBecause(stage int, release *api.Release) []string {
	return append(tr.FaultsOfBuild(stage, release), tr.turnedAwayFrom(stage, release)...)
}
