package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A file that states start-first lets two programs share their files. That is no part of a release, but it speaks of the file's own settings, and
// with --hold of the next build. So it is not in force while a stage still has, or has gone back to, the release from before.

func (svc *Service) forbidsSharing() bool {
	if !svc.Spec.GetStartFirstStated() || svc.Unshared == nil {
		return !svc.Spec.GetStartFirstStated()
	}
	for i, release := range svc.stableReleases() {
		if r := svc.Running(); r != nil && int(r.StageIndex) == i {
			release = r.Release
		}
		if release != nil && sameFile(release.Run, svc.Unshared.Run) && (svc.Unshared.Build == "" || svc.Unshared.Build == release.Build) {
			return true
		}
	}
	return false
}

// applySharing is called before a file replaces the service's own.
func (svc *Service) applySharing(cmd *api.Command, spec *api.Service) {
	switch stable := svc.Stable(); {
	case !spec.StartFirstStated || stable == nil:
		svc.Unshared = nil
	case !svc.forbidsSharing():
		if svc.Unshared.GetBuild() == "" && sameFile(spec.Run, svc.Unshared.GetRun()) {
			svc.Unshared = nil
		}
	case !sameFile(spec.Run, stable.Run):
		svc.Unshared = &api.Release{Run: proto.CloneOf(stable.Run)}
	case !cmd.RollOut:
		svc.Unshared = &api.Release{Run: proto.CloneOf(stable.Run), Build: stable.Build}
	default:
		svc.Unshared = nil
	}
}

// lostFileForbidsSharing reports whether the last goal shows that the record's start-first has been dropped, and no file has been applied since
// the loss. The reverse costs only a pause, and a goal of version 0.3.0 would look the same.
func (svc *Service) lostFileForbidsSharing(last *api.Goal) bool {
	return last.GetForbidsSharing() && !svc.forbidsSharing() && svc.latestApplied().GetRevision() <= svc.Loss.KnownRevision
}

func (svc *Service) dropStartFirst() {
	svc.Spec = fleet.ShallowCopy(svc.Spec)
	svc.Spec.StartFirstStated, svc.Unshared = false, nil
}
