package track

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A file that states start-first lets two programs share their files. That is no part of a release, but it speaks of the file's own settings, and
// with --hold of the next build. So it is not in force while a stage or a pin still has, or has gone back to, the release from before.

func (tr *Track) forbidsSharing() bool {
	if !tr.Spec.GetStartFirstStated() || tr.Unshared == nil {
		return !tr.Spec.GetStartFirstStated()
	}
	for i, release := range append(tr.StableReleases(), tr.PinnedReleases()...) {
		if r := tr.Running(); r != nil && int(r.StageIndex) == i {
			release = r.Release
		}
		if release != nil && sameFile(release.Run, tr.Unshared.Run) && (tr.Unshared.Build == "" || tr.Unshared.Build == release.Build) {
			return true
		}
	}
	return false
}

// applySharing is called before a file replaces the service's own.
func (tr Editor) applySharing(cmd *api.Command, spec *api.Service) {
	switch stable := tr.Stable(); {
	case !spec.StartFirstStated || stable == nil:
		tr.Unshared = nil
	case !tr.forbidsSharing():
		if tr.Unshared.GetBuild() == "" && sameFile(spec.Run, tr.Unshared.GetRun()) {
			tr.Unshared = nil
		}
	case !sameFile(spec.Run, stable.Run):
		tr.Unshared = &api.Release{Run: proto.CloneOf(stable.Run)}
	case !cmd.RollOut:
		tr.Unshared = &api.Release{Run: proto.CloneOf(stable.Run), Build: stable.Build}
	default:
		tr.Unshared = nil
	}
}

// LostFileForbidsSharing reports whether the last goal shows that the record's start-first has been dropped, and no file has been applied since
// the loss. The reverse costs only a pause, and a goal of version 0.3.0 would look the same.
func (tr *Track) LostFileForbidsSharing(last *api.Goal) bool {
	return last.GetForbidsSharing() && !tr.forbidsSharing() && !tr.AppliedSinceLoss()
}

// DropStartFirst takes the statement start-first out of the service's file.
func (tr Editor) DropStartFirst() {
	tr.Spec = fleet.ShallowCopy(tr.Spec)
	tr.Spec.StartFirstStated, tr.Unshared = false, nil
}
