package track

import (
	"fmt"

	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// No rollout takes a program away from its files. A rollout moves none, so a file may add to the folders that hosts write to, but neither
// change nor drop one. And a home that has been data stays so, for every release, until an operator abandons it.

// HomeIsData reports whether every new release gets a home that is data, whatever it states.
func (tr *Track) HomeIsData() bool { return tr.DataHomeThrough == fleet.EveryRelease }

// LacksDrain reports whether hosts would wait without limit for the service's programs to save, although its file has not chosen that.
func (tr *Track) LacksDrain() bool {
	hasData := fleet.KeepsData(tr.Spec.Run) || tr.HomeIsData()
	return hasData && !tr.Deleted && !tr.Spec.DrainsForever && fleet.StatedDrainMs(tr.Spec.Run) == 0
}

// releasesInUse returns the stable release, and the newer ones that hosts run or are about to.
func (tr *Track) releasesInUse() []*api.Release {
	return slices.DeleteFunc(append(fleet.Releases(tr.Goal), tr.Running().GetRelease(), tr.Stable()), func(r *api.Release) bool {
		return r == nil || r.Sequence < tr.Stable().GetSequence()
	})
}

// hasDataHome is true also of a release that states it, before any host has said that it has made the home.
func (tr *Track) hasDataHome() bool {
	return tr.HomeIsData() || slices.ContainsFunc(tr.releasesInUse(), func(r *api.Release) bool {
		return fleet.HomeOf(r.Run) == api.Run_HOME_DATA && r.Sequence > tr.DataHomeThrough
	})
}

// checkKeepsFiles refuses settings under which hosts would leave files behind.
func (tr *Track) checkKeepsFiles(run *api.Run, abandon bool) error {
	for _, r := range tr.releasesInUse() {
		switch key := fleet.DroppedFolder(r.Run, run); {
		case key == "":
		case fleet.DroppedFolder(tr.Stable().GetRun(), run) != "":
			return tr.errMovesData(key)
		default:
			return rejection.Conflictf("%s of %s cannot change while rollout %s has hosts write there: abort that first", key, tr.Name(), r.Rollout)
		}
	}
	switch key := fleet.DroppedFolder(tr.DataFolders, run); {
	case abandon && !leavesDataHome(run) && key == "":
		return rejection.Invalidf("this file does not take the home of %s out of data, and drops no folder, so there is nothing to abandon: "+
			"state `home: read-only` or `home: scratch`", tr.Name())
	case abandon:
	case key != "":
		return rejection.Conflictf("hosts have served with another %s of %s, in a release that has been rolled back: keep it or, "+
			"to go on without what they wrote there, add --abandon-data", key, tr.Name())
	case tr.hasDataHome() && leavesDataHome(run):
		return rejection.Conflictf("the home of %s is data, and with this file its programs would not get it: keep it or, "+
			"to go on without its files, add --abandon-data", tr.Name())
	}
	return nil
}

// leavesDataHome reports whether settings say that their program has no home that is data. Those that lack the key do not.
func leavesDataHome(run *api.Run) bool {
	return run.Home == api.Run_HOME_READ_ONLY || run.Home == api.Run_HOME_SCRATCH || !fleet.HasHome(run)
}

func (tr *Track) errMovesData(key string) error {
	return rejection.Conflictf("%s of %s cannot lose or change a folder that hosts have written to, since a rollout moves no files: "+
		"keep it, and move the files on each drained host, or make a new service", key, tr.Name())
}

// checkReleaseKeepsFiles is for settings that were accepted before the stable release had its folders, or before there was this rule.
func (tr *Track) checkReleaseKeepsFiles(release *api.Release) error {
	stable := tr.Stable()
	if key := fleet.DroppedFolder(stable.GetRun(), release.Run); key != "" && release.Sequence > stable.Sequence {
		return tr.errMovesData(key)
	}
	return nil
}

// checkRunningKeepsFiles refuses a rollback that would end a rollout whose hosts may have written to a folder that it has added.
func (tr *Track) checkRunningKeepsFiles() error {
	r := tr.Running()
	if r.GetPrevious() == nil || len(r.Waves) == 0 {
		return nil
	}
	key := fleet.DroppedFolder(r.Release.Run, r.Previous.Run)
	if key == "" {
		return nil
	}
	earlierStages := ""
	if r.StageIndex > 0 && r.Previous.Build != r.Release.Build {
		earlierStages = fmt.Sprintf(" The stages before stay on build %s until you run `fleetwave ship --build %s -s %s --despite-freeze`, "+
			"which keeps their files.", fleet.Short(r.Release.Build), fleet.Short(r.Previous.Build), tr.Name())
	}
	return rejection.Conflictf("hosts may have served with the new %s of rollout %s, which a rollback does not take back. "+
		"To go back without what they wrote there, run `fleetwave abort %[2]s`.%[3]s "+
		"To keep it, let the rollout succeed, and then ship the build that you want", key, r.Id, earlierStages)
}

// checkLabelsKeepFiles refuses labels that put a host in a stage which has yet to get a folder that the host writes to.
func (tr *Track) checkLabelsKeepFiles(host *api.Node) error {
	return tr.checkStagesKeepFiles(tr.Spec, roaring.BitmapOf(host.Number), func(uint32) *api.Node { return host })
}

// checkStagesKeepFiles is that for some hosts, under a file that has the service's stages.
func (tr *Track) checkStagesKeepFiles(spec *api.Service, hosts *roaring.Bitmap, node func(uint32) *api.Node) error {
	if tr.Loss != nil || len(spec.Stages) != len(tr.Stages) { // After a loss, the record may be of long ago.
		return nil
	}
	for from := range tr.LastStage() {
		left := fleet.Folders(tr.StableIn(from).GetRun())
		if left == nil {
			continue
		}
		haveIt := tr.HostsPlacedIn(from)
		if from == 0 {
			haveIt = roaring.Or(haveIt, roaring.AndNot(fleet.Hosts(tr.HostsWithNewFolder), tr.Members()))
		}
		for number := range roaring.Values(roaring.And(haveIt, hosts)) {
			host := node(number)
			to := fleet.StageOf(spec.Stages, host)
			if next := tr.StableIn(to); to > from && next != nil && fleet.DroppedFolder(left, next.Run) != "" && fleet.Selects(spec.Hosts, host) {
				return rejection.Conflictf("this would move %s into stage %s of %s, which lacks its %s: let the newest release reach that stage first",
					host.Name, spec.Stages[to].Name, tr.Name(), fleet.DroppedFolder(left, next.Run))
			}
		}
	}
	return nil
}

// applyFiles is called before a file that checkKeepsFiles has accepted replaces the service's own.
func (tr Editor) applyFiles(cmd *api.Command, run *api.Run) {
	if cmd.AbandonData && fleet.DroppedFolder(tr.DataFolders, run) != "" {
		tr.DataFolders = nil
		tr.registry.Record(cmd.By, "abandoned a data folder of %s", tr.Name())
	}
	switch {
	case tr.DataHomeThrough != 0 && run.Home == api.Run_HOME_UNSPECIFIED && fleet.HasHome(run):
		tr.DataHomeThrough = fleet.EveryRelease // Hosts give its releases that home again.
	case !tr.hasDataHome():
	case cmd.AbandonData && leavesDataHome(run):
		tr.DataHomeThrough = max(tr.LastSequence, 1) // A rollback still finds the files.
		tr.registry.Record(cmd.By, "abandoned the home of %s", tr.Name())
	default:
		tr.DataHomeThrough = fleet.EveryRelease
	}
}

// noteDataFolders records the folders of a rollout once its first wave has served with them.
func (tr Editor) noteDataFolders() {
	if r := tr.Running(); tr.Deleted {
		tr.DataFolders = nil
	} else if len(r.GetWaves()) > 0 && r.Waves[0].Reached != nil && fleet.DroppedFolder(tr.DataFolders, r.Release.Run) == "" {
		tr.DataFolders = fleet.Folders(r.Release.Run)
	}
}

// noteHostsWithNewFolder remembers a host that leaves the service, so that it does not return to a stage which lacks its folder.
func (tr Editor) noteHostsWithNewFolder() {
	last := tr.StableIn(tr.LastStage())
	if tr.Deleted || last == nil || fleet.DroppedFolder(tr.Stable().GetRun(), last.Run) == "" {
		tr.HostsWithNewFolder = nil
		return
	}
	hosts := fleet.Hosts(tr.HostsWithNewFolder)
	for stage := range tr.LastStage() {
		if fleet.DroppedFolder(tr.StableIn(stage).GetRun(), last.Run) != "" {
			hosts = roaring.Or(hosts, tr.HostsPlacedIn(stage))
		}
	}
	tr.HostsWithNewFolder = fleet.EncodeHosts(hosts)
}

// keepHome makes a service's home data on every host, because one has it so. An operator's order to abandon it stands.
func (tr Editor) keepHome(host string) {
	if tr.DataHomeThrough == 0 {
		tr.DataHomeThrough = fleet.EveryRelease
		tr.registry.Record(orders.ByTrain, "made the home of %s data on every host, since it is so on %s", tr.Name(), host)
	}
}
