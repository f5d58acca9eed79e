package track

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// canaryPrefetch has a group of canaries fetch a build. They get the deltas that its publisher made if they hold the base
// of those, and otherwise deltas against the hosts' base. interim lists the interim bases that they hold.
func (tr *Track) canaryPrefetch(build string, interim []string) *api.Stage {
	b := tr.Build(build)
	base, _ := tr.HostsBase()
	if upload := b.GetUploadBase(); upload != "" &&
		(upload == tr.Stable().GetBuild() || upload == tr.fallback().GetBuild() || slices.Contains(interim, upload)) {
		base = upload
	}
	prefetch := NewPrefetch(build, b.GetSizeBytes(), base)
	prefetch.ForGroup = true
	return prefetch
}

// Canaries returns the members that the service file makes canaries, except those that an operator has pinned or drained.
func (tr *Track) Canaries() *roaring.Bitmap {
	tr.Members()
	return roaring.AndNot(tr.canaries, roaring.Or(tr.pinnedOrWaiting(), tr.Drained()))
}

// choosesCanariesFrom is the version of the state from which a file may give a share of canaries. An older leader would make every host one.
const choosesCanariesFrom = 4

// CheckCanaryShare refuses a file that some controller would misread.
func CheckCanaryShare(spec *api.Service, version uint32) error {
	if spec.Policy.GetCanary().GetShare() != nil && version < choosesCanariesFrom {
		return rejection.Conflictf("rollout.canary.share needs every controller to be upgraded first, so choose canaries by their labels until then. " +
			"If the fleet has only just been created, try again in a second")
	}
	return nil
}

// outOfCountAsCanaries returns the canaries, drained or not, and the former canaries that have yet to leave their groups.
func (tr *Track) outOfCountAsCanaries() *roaring.Bitmap {
	hosts := tr.Canaries()
	hosts.Or(roaring.And(tr.canaries, tr.Drained()))
	for _, g := range tr.CanaryGroups {
		if !g.Borrowed {
			hosts.Or(fleet.Hosts(g.Hosts))
		}
	}
	hosts.And(tr.Members())
	return hosts
}

// canaryAssignments gives each canary the release of its run, or else the stable one. A free group keeps an assignment of its
// own, so that its permits never hold up those of the other hosts. The last assignment of a group lists all of its hosts.
func (tr *Track) canaryAssignments() (assignments []*api.Assignment) {
	interim := tr.CanariesBases()
	for i, g := range tr.CanaryGroups {
		rest := tr.stageAssignment(int(g.Stage), g.Hosts)
		rest.Group = fleet.CanaryPermitGroup(uint32(i + 1))
		sides := tr.RoundOf(uint32(i + 1)).GetSides()
		var builds []string
		for _, side := range sides {
			builds = append(builds, side.Release.Build)
		}
		for _, build := range slices.Concat(builds, interim) {
			// The whole fleet has the stable build, so it need not come through the group's own swarm.
			is := func(p *api.Stage) bool { return p.Build == build }
			if build != rest.Release.GetBuild() && !slices.ContainsFunc(rest.Stage, is) {
				rest.Stage = append(rest.Stage, tr.canaryPrefetch(build, interim))
			}
		}

		for _, side := range sides {
			if hosts := roaring.And(fleet.Hosts(side.Hosts), fleet.Hosts(g.Hosts)); side.Run.Opened != nil && !hosts.IsEmpty() {
				assignments = append(assignments, &api.Assignment{
					Hosts: fleet.EncodeHosts(hosts), Group: rest.Group, Good: rest.Good, Stage: rest.Stage,
					Release: side.Release, Fallback: rest.Release, Follows: side.Follows,
				})
			}
		}
		assignments = append(assignments, rest)
	}
	return assignments
}

func (tr Editor) groupCanaries(layout *api.GroupCanaries) error {
	if len(layout.Groups) > fleet.MaxCanaryGroups {
		return rejection.Invalidf("a service may have %d groups of canaries at most", fleet.MaxCanaryGroups)
	}
	var groups []*api.CanaryGroup
	for i, encoded := range layout.Groups {
		hosts, err := fleet.DecodeHosts(encoded)
		if err != nil || hosts.Intersects(fleet.Hosts(tr.Running().GetCountedHosts())) || !roaring.AndNot(hosts, tr.Canaries()).IsEmpty() {
			return rejection.Conflictf("group %d has hosts that are not canaries, or that the running rollout counts", i+1)
		}
		groups = append(groups, &api.CanaryGroup{Hosts: encoded})
	}
	if host := layout.BorrowedHost; host != 0 {
		if !tr.MayBorrow() || !tr.Countable().Contains(host) {
			return rejection.Conflictf("%s has no incident, has a running rollout, or does not count that host", tr.Name())
		}
		stage := slices.IndexFunc(tr.Stages, func(stage *api.StageRecord) bool { return fleet.Hosts(stage.Hosts).Contains(host) })
		if stage < 0 {
			stage = tr.LastStage()
		}
		groups = append(groups, &api.CanaryGroup{Hosts: fleet.EncodeHosts(roaring.BitmapOf(host)), Borrowed: true, Stage: uint32(stage)})
	}
	tr.editBranch().SetGroups(groups, "the hosts of its group changed")
	return nil
}
