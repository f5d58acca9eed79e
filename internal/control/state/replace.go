package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A file with run.data or a writable mount must state run.replace. A service that was stored without it keeps its settings, and its
// programs keep running, but every switch could lose writes. So no release with such settings is rolled out or tried on canaries.

// LacksReplace reports whether the next release would have such settings.
func (svc *Service) LacksReplace() bool {
	if !fleet.KeepsData(svc.next) && !fleet.KeepsData(svc.Stable().GetRun()) {
		return false
	}
	due := svc.DueChanges() // These would go out by themselves, without a file that is being held.
	return fleet.SharesDataUnasked(svc.Spec, svc.next) || (len(due) > 0 && fleet.SharesDataUnasked(svc.Spec, svc.settingsWith(due)))
}

func (svc *Service) checkReplace(release *api.Release) error {
	if fleet.SharesDataUnasked(svc.Spec, release.Run) {
		return reject(Conflict, "%s has run.data or a :rw mount, and its old and new program would use those files at once: "+
			"state run.replace in its file, and run `fleetwave apply`", svc.Name())
	}
	return svc.checkReleaseKeepsFiles(release)
}
