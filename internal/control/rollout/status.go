package rollout

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxMissingInStatus keeps a status small. Every watcher gets one every second, and a success can name 600 hosts.
const maxMissingInStatus = 20

// A StatusMark is equal for two moments between which a service's status cannot have changed.
type StatusMark struct {
	changed, news, presence, hosts uint64
	waiting                        wait
	overdue                        *roaring.Bitmap
	sourceTrouble, lacksHosts      string
}

// Mark returns the present StatusMark of a service.
func (l *Leader) Mark(svc *state.Service) StatusMark {
	return StatusMark{
		changed: svc.ChangedIndex, news: l.reports.changes[svc.Name()], presence: l.reports.changes[""],
		hosts: l.state.Members(svc).GetCardinality(), waiting: l.lane(svc.Name()).waiting,
		sourceTrouble: l.sourceTrouble(svc), overdue: l.lane(svc.Name()).returns.overdue, lacksHosts: l.lackedHosts(svc),
	}
}

// Status says how a service stands, and what it is waiting for. The caller may keep it.
func (l *Leader) Status(svc *state.Service) *api.ServiceStatus {
	if svc.Deleted {
		// Nothing limits how many of these there are, and every relay is sent them all.
		return &api.ServiceStatus{Service: svc.Name(), Epoch: svc.Goal.Epoch, At: l.now, Deleted: true}
	}
	waiting := l.lane(svc.Name()).waiting
	subject := cmp.Or(svc.Running().GetRelease(), svc.Stable())
	status := &api.ServiceStatus{
		Service: svc.Name(), Epoch: svc.Goal.Epoch, At: l.now,
		StableBuild: svc.Stable().GetBuild(), StableCommit: svc.Stable().GetCommit(),
		Rollout:    proto.CloneOf(svc.Latest()),
		WaitingFor: waiting.what, WaitingUntilFleetMs: waiting.ends.Milliseconds(),
		FrozenBecause: svc.FrozenBecause, SourceTrouble: l.sourceTrouble(svc), Build: subject.GetBuild(),
		Flow: l.reports.flow(svc.Name(), subject.GetBuild(), ""),

		PendingSettings: svc.PendingSettings(), Overdue: l.overdueHosts(svc), LacksHosts: l.lackedHosts(svc),
	}
	if status.Rollout != nil {
		status.Rollout.CountedHosts = nil
	}
	if ending := status.Rollout.GetEnding(); len(ending.GetMissing()) > maxMissingInStatus {
		ending.Missing = slices.Clone(ending.Missing[:maxMissingInStatus])
	}
	for _, c := range svc.Queue() {
		if !c.Dropped {
			status.QueuedCommits++
		}
	}

	sets := l.countedSets(svc, subject)
	status.Counts = sets.within(sets.hosts)
	for _, region := range l.state.Regions() {
		if !region.Hosts.Intersects(sets.hosts) {
			continue
		}
		rs := &api.RegionStatus{
			Region: region.Name, Counts: sets.within(region.Hosts),
			Flow: l.reports.flow(svc.Name(), subject.GetBuild(), region.Name),
		}
		for _, rack := range region.Racks {
			if rack.Hosts.Intersects(sets.hosts) {
				rs.Racks = append(rs.Racks, &api.RackStatus{Rack: rack.Name, Counts: sets.within(rack.Hosts)})
			}
		}
		status.Regions = append(status.Regions, rs)
	}
	return status
}

type countedSets struct{ hosts, present, holding, assigned, serving, healthy, failed *roaring.Bitmap }

func (l *Leader) countedSets(svc *state.Service, release *api.Release) countedSets {
	members := l.state.Members(svc)
	of := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return roaring.And(members, l.reports.hosts(svc.Name(), kind, subject))
	}
	sets := countedSets{
		hosts: members, present: roaring.And(members, l.reports.present()), assigned: members,
		holding: of(api.Fact_KIND_HOLDS, release.GetBuild()), serving: of(api.Fact_KIND_SERVES, release.GetId()),
		healthy: of(api.Fact_KIND_HEALTHY, release.GetId()), failed: of(api.Fact_KIND_FAILED, release.GetRollout()),
	}
	sets.failed.Or(roaring.And(members, l.reports.failures(svc.Name(), release.GetRollout()).atLeast(1)))
	if r := svc.Running(); release == nil || r != nil && !state.InLastWave(r) {
		sets.assigned = state.Hosts(svc.WaveHosts)
	}
	return sets
}

func (s countedSets) within(part *roaring.Bitmap) *api.Counts {
	n := func(set *roaring.Bitmap) uint32 { return uint32(part.AndCardinality(set)) }
	return &api.Counts{
		Hosts: n(s.hosts), Present: n(s.present), Holding: n(s.holding), Assigned: n(s.assigned),
		Serving: n(s.serving), Healthy: n(s.healthy), Faltered: n(s.failed),
	}
}

// Troubled returns the members of a service that are silent, or not healthy on what the goal assigns them.
func (l *Leader) Troubled(svc *state.Service) *roaring.Bitmap {
	fine := roaring.New()
	for _, share := range fleet.Partition(svc.Goal) {
		sound := l.reports.present()
		if share.Release != nil {
			sound = l.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, share.Release.Id)
		}
		fine.Or(share.Followers(sound))
	}
	return roaring.AndNot(l.state.Members(svc), fine)
}

// HostStatus says what one host is doing about each of its services.
func (l *Leader) HostStatus(host *api.Node, services []*state.Service) *api.HostStatus {
	status := &api.HostStatus{Node: host, Present: l.reports.present().Contains(host.Number)}
	for _, svc := range services {
		if !fleet.Member(svc.Goal, host) {
			continue
		}
		says := func(kind api.Fact_Kind, subject string) bool {
			return l.reports.hosts(svc.Name(), kind, subject).Contains(host.Number)
		}
		goal := fleet.Assign(svc.Goal, host).Release
		hs := &api.HostService{
			Service: svc.Name(), GoalBuild: goal.GetBuild(), Trouble: l.reports.trouble(svc.Name(), host.Number),
			Failures: l.reports.failuresOn(host.Number, svc.Name(), goal.GetRollout()), OverdueFrom: l.overdueFrom(svc, host.Number),
		}
		for _, release := range append([]*api.Release{svc.Latest().GetRelease()}, svc.Good...) {
			if release != nil && says(api.Fact_KIND_SERVES, release.Id) {
				hs.ServingBuild, hs.Healthy = release.Build, says(api.Fact_KIND_HEALTHY, release.Id)
			}
		}
		for _, stage := range svc.Goal.Stage {
			if says(api.Fact_KIND_HOLDS, stage.Build) {
				hs.HeldBuilds = append(hs.HeldBuilds, stage.Build)
			}
		}
		status.Services = append(status.Services, hs)
	}
	return status
}
