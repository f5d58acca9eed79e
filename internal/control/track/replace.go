package track

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A file with run.data or a writable mount must state run.replace. A service that was stored without it keeps its settings, and its
// programs keep running, but every switch could lose writes. So no release with such settings is rolled out or tried on canaries.

// LacksReplace reports whether the next release would have such settings.
func (tr *Track) LacksReplace() bool {
	if !fleet.KeepsData(tr.NextSettings()) && !fleet.KeepsData(tr.Stable().GetRun()) {
		return false
	}
	due := tr.DueChanges() // These would go out by themselves, without a file that is being held.
	return fleet.SharesDataUnasked(tr.Spec, tr.NextSettings()) || (len(due) > 0 && fleet.SharesDataUnasked(tr.Spec, tr.settingsWith(due)))
}

func (tr *Track) checkReplace(release *api.Release) error {
	if fleet.SharesDataUnasked(tr.Spec, release.Run) {
		return rejection.Conflictf("%s has run.data or a :rw mount, and its old and new program would use those files at once: "+
			"state run.replace in its file, and run `fleetwave apply`", tr.Name())
	}
	return tr.checkReleaseKeepsFiles(release)
}
