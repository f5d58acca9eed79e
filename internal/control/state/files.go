package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// No rollout takes a program away from its files. A rollout moves none, so a file may add to the folders that hosts write to, but neither
// change nor drop one. And a home that has been data stays so, for every release, until an operator abandons it.

// HomeIsData reports whether every new release gets a home that is data, whatever it states.
func (svc *Service) HomeIsData() bool { return svc.DataHomeThrough == fleet.EveryRelease }

// releasesInUse returns the stable release, and the newer ones that hosts run or are about to.
func (svc *Service) releasesInUse() []*api.Release {
	return slices.DeleteFunc(append(fleet.Releases(svc.Goal), svc.Running().GetRelease(), svc.Stable()), func(r *api.Release) bool {
		return r == nil || r.Sequence < svc.Stable().GetSequence()
	})
}

// hasDataHome is true also of a release that states it, before any host has said that it has made the home.
func (svc *Service) hasDataHome() bool {
	return svc.HomeIsData() || slices.ContainsFunc(svc.releasesInUse(), func(r *api.Release) bool {
		return fleet.HomeOf(r.Run) == api.Run_HOME_DATA && r.Sequence > svc.DataHomeThrough
	})
}

// checkKeepsFiles refuses settings under which hosts would leave files behind.
func (svc *Service) checkKeepsFiles(run *api.Run, abandon bool) error {
	for _, r := range svc.releasesInUse() {
		switch key := fleet.DroppedFolder(r.Run, run); {
		case key == "":
		case fleet.DroppedFolder(svc.Stable().GetRun(), run) != "":
			return svc.errMovesData(key)
		default:
			return reject(Conflict, "%s of %s cannot change while rollout %s has hosts write there: abort that first", key, svc.Name(), r.Rollout)
		}
	}
	switch key := fleet.DroppedFolder(svc.DataFolders, run); {
	case abandon && !leavesDataHome(run) && key == "":
		return reject(Invalid, "this file does not take the home of %s out of data, and drops no folder, so there is nothing to abandon: "+
			"state `home: read-only` or `home: scratch`", svc.Name())
	case abandon:
	case key != "":
		return reject(Conflict, "hosts have served with another %s of %s, in a release that has been rolled back: keep it or, "+
			"to go on without what they wrote there, add --abandon-data", key, svc.Name())
	case svc.hasDataHome() && leavesDataHome(run):
		return reject(Conflict, "the home of %s is data, and with this file its programs would not get it: keep it or, "+
			"to go on without its files, add --abandon-data", svc.Name())
	}
	return nil
}

// leavesDataHome reports whether settings say that their program has no home that is data. Those that lack the key do not.
func leavesDataHome(run *api.Run) bool {
	return run.Home == api.Run_HOME_READ_ONLY || run.Home == api.Run_HOME_SCRATCH || !fleet.HasHome(run)
}

func (svc *Service) errMovesData(key string) error {
	return reject(Conflict, "%s of %s cannot lose or change a folder that hosts have written to, since a rollout moves no files: "+
		"keep it, and move the files on each drained host, or make a new service", key, svc.Name())
}

// checkReleaseKeepsFiles is for settings that were accepted before the stable release had its folders, or before there was this rule.
func (svc *Service) checkReleaseKeepsFiles(release *api.Release) error {
	stable := svc.Stable()
	if key := fleet.DroppedFolder(stable.GetRun(), release.Run); key != "" && release.Sequence > stable.Sequence {
		return svc.errMovesData(key)
	}
	return nil
}

// checkRunningKeepsFiles refuses a rollback that would end a rollout whose hosts may have written to a folder that it has added.
func (svc *Service) checkRunningKeepsFiles() error {
	r := svc.Running()
	if r.GetPrevious() == nil || len(r.Waves) == 0 {
		return nil
	}
	if key := fleet.DroppedFolder(r.Release.Run, r.Previous.Run); key != "" {
		return reject(Conflict, "hosts may have served with the new %s of rollout %s, which a rollback does not take back. To go back "+
			"without what they wrote there, run `fleetwave abort %[2]s`. To keep it, let the rollout succeed, and then ship the build that you want", key, r.Id)
	}
	return nil
}

// checkLabelsKeepFiles refuses labels that put a host in a stage which has yet to get a folder that the host writes to.
func (s *State) checkLabelsKeepFiles(host *api.Node) error {
	for _, svc := range s.Services() {
		if err := s.checkStagesKeepFiles(svc, svc.Spec, roaring.BitmapOf(host.Number), func(uint32) *api.Node { return host }); err != nil {
			return err
		}
	}
	return nil
}

// checkStagesKeepFiles is that for some hosts, under a file that has the service's stages.
func (s *State) checkStagesKeepFiles(svc *Service, spec *api.Service, hosts *roaring.Bitmap, node func(uint32) *api.Node) error {
	if svc.Loss != nil || len(spec.Stages) != len(svc.Stages) { // After a loss, the record may be of long ago.
		return nil
	}
	for from := range svc.lastStage() {
		left := fleet.Folders(svc.StableIn(from).GetRun())
		if left == nil {
			continue
		}
		for number := range roaring.Values(roaring.And(s.HostsIn(svc, from), hosts)) {
			host := node(number)
			to := fleet.StageOf(spec.Stages, host)
			if next := svc.StableIn(to); to > from && next != nil && fleet.DroppedFolder(left, next.Run) != "" && fleet.Selects(spec.Hosts, host) {
				return reject(Conflict, "this would move %s into stage %s of %s, which lacks its %s: let the newest release reach that stage first",
					host.Name, spec.Stages[to].Name, svc.Name(), fleet.DroppedFolder(left, next.Run))
			}
		}
	}
	return nil
}

// applyFiles is called before a file that checkKeepsFiles has accepted replaces the service's own.
func (s *State) applyFiles(svc *Service, cmd *api.Command, run *api.Run) {
	if cmd.AbandonData && fleet.DroppedFolder(svc.DataFolders, run) != "" {
		svc.DataFolders = nil
		s.record(cmd.By, "abandoned a data folder of %s", svc.Name())
	}
	switch {
	case svc.DataHomeThrough != 0 && run.Home == api.Run_HOME_UNSPECIFIED && fleet.HasHome(run):
		svc.DataHomeThrough = fleet.EveryRelease // Hosts give its releases that home again.
	case !svc.hasDataHome():
	case cmd.AbandonData && leavesDataHome(run):
		svc.DataHomeThrough = max(svc.LastSequence, 1) // A rollback still finds the files.
		s.record(cmd.By, "abandoned the home of %s", svc.Name())
	default:
		svc.DataHomeThrough = fleet.EveryRelease
	}
}

// noteDataFolders records the folders of a rollout once its first wave has served with them.
func (svc *Service) noteDataFolders() {
	if r := svc.Running(); svc.Deleted {
		svc.DataFolders = nil
	} else if len(r.GetWaves()) > 0 && r.Waves[0].Reached != nil && fleet.DroppedFolder(svc.DataFolders, r.Release.Run) == "" {
		svc.DataFolders = fleet.Folders(r.Release.Run)
	}
}

// keepHome makes a service's home data on every host, because one has it so. An operator's order to abandon it stands.
func (s *State) keepHome(svc *Service, host string) {
	if svc.DataHomeThrough == 0 {
		svc.DataHomeThrough = fleet.EveryRelease
		s.record(byTrain, "made the home of %s data on every host, since it is so on %s", svc.Name(), host)
	}
}
