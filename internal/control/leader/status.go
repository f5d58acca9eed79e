package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxMissingInStatus is the most missing hosts that a status names. Every watcher gets a status every second, and a
// success can have 600 of them.
const maxMissingInStatus = 20

const maxCulpritsInStatus = 10

// A statusReader answers questions about services, hosts and commits. It decides nothing.
type statusReader struct{ *term }

// A StatusMark is a cheap stand-in for a service's status. If two marks are equal, the status has not changed between them.
type StatusMark struct {
	changedIndex, reportsVersion, presenceVersion, members uint64
	waiting                                                rollout.Wait
	overdue                                                *roaring.Bitmap
	traffic                                                rollout.TrafficMark
	sourceProblem, hostShortage, gates, refusedStep        string
	shortage                                               *api.Shortage
	tryouts                                                string
	liveCanaryGroups                                       int
	stuckSince                                             time.Duration
	unreturned, countable, stragglers                      uint64
	leaderIsNew                                            bool
	turns                                                  uint64
}

// Mark returns the current StatusMark of a service.
func (s statusReader) Mark(svc *state.Service) StatusMark {
	live := s.service(svc.Name())
	return StatusMark{
		changedIndex: svc.ChangedIndex, reportsVersion: s.Reports.VersionOf(svc.Name()), presenceVersion: s.presenceVersionFor(svc),
		members: svc.Members().GetCardinality(), waiting: live.waiting, overdue: live.rollouts.Rollbacks.OverdueSet(),
		traffic: live.rollouts.MarkOfTraffic(svc), tryouts: live.rollouts.Tryouts.Mark(svc),
		sourceProblem: s.Builds.SourceProblem(s.Now(), svc), hostShortage: live.train.HostShortage(svc),
		liveCanaryGroups: live.train.Canaries.LiveGroups(), gates: live.train.GateMark(svc), refusedStep: live.rejections.repeated(s.Now()),
		stuckSince: s.Tracker(svc.Name()).StuckSince(svc), unreturned: s.Unreturned(svc, anyRelease).GetCardinality(), leaderIsNew: s.IsNew(),
		countable: svc.Countable().GetCardinality(), shortage: s.shortage(svc), stragglers: live.rollouts.StragglerCount(svc),
		turns: live.rollouts.MarkOfTurns(svc),
	}
}

// Status says how a service stands, and what it is waiting for. The caller may keep it.
func (s statusReader) Status(svc *state.Service) *api.ServiceStatus {
	if svc.Deleted {
		// Keep it minimal: there may be any number of deleted services, and every relay is sent the status of each.
		return &api.ServiceStatus{Service: svc.Name(), Epoch: svc.Goal.Epoch, At: s.Stamp, Deleted: true, Health: s.leftOfDeleted(svc)}
	}
	live := s.service(svc.Name())
	subject := cmp.Or(svc.Running().GetRelease(), svc.Stable())
	status := &api.ServiceStatus{
		Service: svc.Name(), Epoch: svc.Goal.Epoch, At: s.Stamp,
		StableBuild: svc.Stable().GetBuild(), StableCommit: svc.Stable().GetCommit(),
		StableWithout: slices.Clone(svc.Stable().GetWithout()), StableBuiltFrom: svc.Stable().GetBuiltFrom(),
		Rollout:    proto.CloneOf(svc.Latest()),
		WaitingFor: live.waiting.What, WaitingUntilFleetMs: live.waiting.Ends.Milliseconds(),
		FrozenBecause: svc.FrozenBecause, SourceTrouble: s.Builds.SourceProblem(s.Now(), svc), Build: subject.GetBuild(),
		Flow: s.Reports.Flow(svc.Name(), subject.GetBuild(), ""), Traffic: live.rollouts.DescribeTraffic(svc),

		PendingSettings: svc.PendingSettings(), Overdue: live.rollouts.Rollbacks.OverdueHosts(), LacksHosts: live.train.HostShortage(svc),
		Canaries: live.train.Canaries.Status(svc), Stages: s.Stages(svc), ForgeTrouble: svc.Forge.GetTrouble(),
		Freeze: svc.FreezeID(), Pause: svc.PauseID(),
		AwaitsKeep: svc.Loss != nil, DroppedWebhooks: svc.DroppedNotices(),
		Health: s.health(svc), NeedsFix: live.waiting.NeedsFix || svc.FailsOnTopOfAFault(), RefusedStep: live.rejections.repeated(s.Now()),
		Incident: proto.CloneOf(cmp.Or(svc.Incident(api.Incident_KIND_PROGRAMS), svc.Incident(api.Incident_KIND_BUILDS))),
	}
	status.Shortage = proto.CloneOf(s.shortage(svc))
	status.Readers, status.Reads = svc.Spec.Run.GetReaders(), fleet.DescribeReads(svc.Spec.Run)
	status.Restart = svc.DescribeRestart()
	status.After, status.Followers, status.Stranded = svc.Spec.After, fleet.FirstNames(svc.Followers), svc.Stranded()
	status.RunsOnce, status.SingleRun = svc.RunsOnce(), svc.Goal.SingleRun
	status.LacksReplace, status.Pins = svc.LacksReplace(), s.pins(svc)
	status.StableHotfixCommit = svc.Stable().GetHotfixCommit()
	status.Hotfixes, status.FleetFreezes = svc.DescribeHotfixes(), svc.FleetFreezes()
	status.Tryouts = live.rollouts.Tryouts.Describe(svc)
	s.addWhatWaitsDoNotShow(status, svc)
	s.addTurns(status, svc)
	if s.Now() > s.Began+buildqueue.LostAfter {
		status.LostBuild = s.Stores.LostBuild(svc)
	}
	if r := status.Rollout; r != nil {
		r.CountedHosts, r.CanaryHosts, r.IgnoredHosts, r.ExcludedHosts, r.HostNotes = nil, nil, nil, nil, nil
	}
	if e := status.Rollout.GetEnding(); e != nil {
		e.Missing, e.Canaries, e.Ignored, e.Excluded = firstFew(e.Missing), firstFew(e.Canaries), firstFew(e.Ignored), firstFew(e.Excluded)
		e.Slow, e.Left = firstFew(e.Slow), firstFew(e.Left)
	}
	s.listCommits(status, svc)

	sets := s.hostSets(svc)
	status.Counts = sets.within(sets.hosts, nil)
	for _, region := range s.State.Regions() {
		if !region.Hosts.Intersects(sets.hosts) {
			continue
		}
		rs := &api.RegionStatus{
			Region: region.Name, Counts: sets.within(region.Hosts, status.Counts),
			Flow: s.Reports.Flow(svc.Name(), subject.GetBuild(), region.Name),
		}
		for _, place := range s.State.RacksWith(region, sets.hosts) {
			rack := region.Racks[place]
			rs.Racks = append(rs.Racks, &api.RackStatus{Rack: rack.Name, Counts: sets.within(rack.Hosts, rs.Counts)})
		}
		status.Regions = append(status.Regions, rs)
	}
	return status
}

func firstFew[T any](hosts []T) []T { return slices.Clone(hosts[:min(len(hosts), maxMissingInStatus)]) }

func anyRelease(*api.Release) bool { return true }

// addWhatWaitsDoNotShow adds what is stuck or forgotten, although every counted member is healthy.
func (s statusReader) addWhatWaitsDoNotShow(status *api.ServiceStatus, svc *state.Service) {
	status.Departed, status.Unreturned = s.SomeHosts(s.Departed(svc)), s.SomeHosts(s.Unreturned(svc, anyRelease))
	status.StuckSinceFleetMs, status.LeaderIsNew = s.Tracker(svc.Name()).StuckSince(svc).Milliseconds(), s.IsNew()
	status.Absentees, status.Stragglers = s.Absentees(svc), s.Tracker(svc.Name()).Stragglers(svc)
	if excluded := s.excluded(svc); !excluded.IsEmpty() {
		status.Excluded, status.ExcludedButHealthy = s.SomeHosts(excluded), s.SomeHosts(roaring.AndNot(excluded, s.HostsOffGoal(svc)))
	}
}

// IsNew reports whether the nodes may not all have found this leader yet.
func (s statusReader) IsNew() bool { return !s.HadTimeForReports() }

// Departed returns the hosts that the running rollout counts, and that are no longer the service's. It can only wait for them in vain.
func (s statusReader) Departed(svc *state.Service) *roaring.Bitmap {
	return roaring.AndNot(fleet.Hosts(svc.Running().GetCountedHosts()), svc.Members())
}

func (s statusReader) excluded(svc *state.Service) *roaring.Bitmap {
	excluded := roaring.New()
	for host := range roaring.Values(roaring.AndNot(svc.Members(), svc.Countable())) {
		if s.State.Host(host).ExcludedBecause != "" {
			excluded.Add(host)
		}
	}
	return excluded
}

// listCommits adds to a status the commits that are waiting, and those of them that are in trouble.
func (s statusReader) listCommits(status *api.ServiceStatus, svc *state.Service) {
	add := func(list *[]*api.Commit, c *api.Commit) {
		if len(*list) < maxCulpritsInStatus {
			*list = append(*list, s.WithState(s.Stamp, svc, c))
		}
	}
	for _, c := range svc.Queue() {
		if c.CulpritBecause != "" && !c.Dropped && c.RevertedWith != "" {
			add(&status.Culprits, c)
		}
	}
	for _, e := range svc.Line() {
		if !e.Waits || e.ShippedIn != "" {
			continue
		}
		status.QueuedCommits++
		if shippedWithItsFix := svc.WithdrawnCarrier(e.Commit) != nil; e.CulpritBecause != "" && !shippedWithItsFix {
			add(&status.Culprits, e.Commit)
		}
		switch e.HoldReason() {
		case api.Hold_REASON_UNSPECIFIED:
		case api.Hold_REASON_SUSPECT:
			if status.Incident == nil {
				add(&status.Suspects, e.Commit)
			}
		default:
			status.HeldCommits++
			add(&status.Held, e.Commit)
		}
	}
}

// health says whether a service is up.
func (s statusReader) health(svc *state.Service) *api.ServiceHealth {
	counted := svc.CountedOrPinned()
	withAny := func(kind api.Fact_Kind) *roaring.Bitmap { return s.Reports.HostsWithAny(svc.Name(), kind) }
	up, returning := withAny(api.Fact_KIND_HEALTHY), s.Returning(svc, anyRelease)
	healthy := roaring.AndNot(roaring.And(counted, s.Reports.HealthyOn(svc, anyRelease)), returning)
	if svc.RunsOnce() { // No host is meant to keep a program running.
		up = s.Reports.Present()
		healthy = roaring.And(counted, up)
	}
	down, fallenBack := roaring.New(), roaring.New()
	for _, holding := range svc.Holdings() {
		if stable := holding.Release; stable != nil {
			hosts := roaring.And(counted, holding.Hosts)
			down.Or(roaring.AndNot(hosts, up))
			hosts.And(s.Reports.Hosts(svc.Name(), api.Fact_KIND_KEEPS_FAILING, stable.Rollout))
			fallenBack.Or(roaring.AndNot(hosts, s.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, stable.Id)))
		}
	}
	if down.And(s.Reports.Present()); !down.IsEmpty() {
		// A host that serves without being healthy is failing its checks.
		down.And(roaring.FastOr(withAny(api.Fact_KIND_FAILURES), withAny(api.Fact_KIND_BLOCKED), withAny(api.Fact_KIND_SERVES)))
	}
	if fallenBack.And(healthy); svc.Running() != nil {
		fallenBack.AndNot(s.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, svc.Running().Release.Id))
	}

	some := func(hosts *roaring.Bitmap) *api.SomeHosts {
		return &api.SomeHosts{Count: uint32(fleet.Count(hosts)), Names: s.SomeNames(hosts)}
	}
	health := &api.ServiceHealth{
		Hosts: uint32(fleet.Count(counted)), Healthy: uint32(fleet.Count(healthy)), Returning: s.SomeHosts(returning),
		Down: some(down), FallenBack: some(fallenBack), Silent: some(roaring.AndNot(counted, s.Reports.Present())),
	}
	health.Ignored, health.Pinned = uint32(fleet.Count(roaring.AndNot(svc.Countable(), svc.Counted()))), uint32(fleet.Count(roaring.And(svc.Pinned(), svc.Members())))
	health.HomeIsDataUnstated = svc.HomeIsData() && fleet.HomeOf(svc.Spec.Run) != api.Run_HOME_DATA
	health.OldPrograms, health.Kept = s.oldPrograms(svc), s.keptPrograms(svc)
	health.Error = cmp.Or(s.FirstError(svc.Name(), down), s.FirstError(svc.Name(), fallenBack))
	return health
}

// hostSets sorts the hosts that count for a service by how far they have come with one release.
type hostSets struct{ hosts, present, holding, assigned, serving, healthy, failed *roaring.Bitmap }

// hostSets is about the running rollout and its stage or else about every stage, each with its own stable release.
func (s statusReader) hostSets(svc *state.Service) hostSets {
	if r := svc.Running(); r != nil {
		return s.hostSetsIn(svc, int(r.StageIndex), r.Release)
	}
	all := s.hostSetsIn(svc, 0, svc.Stable())
	for stage := 1; stage < len(svc.Stages); stage++ {
		more := s.hostSetsIn(svc, stage, svc.StableIn(stage))
		all = hostSets{
			roaring.Or(all.hosts, more.hosts), roaring.Or(all.present, more.present), roaring.Or(all.holding, more.holding),
			roaring.Or(all.assigned, more.assigned), roaring.Or(all.serving, more.serving),
			roaring.Or(all.healthy, more.healthy), roaring.Or(all.failed, more.failed),
		}
	}
	return all
}

func (s statusReader) hostSetsIn(svc *state.Service, stage int, release *api.Release) hostSets {
	members := svc.CountedIn(stage)
	if r := svc.Running(); fleet.IsRestart(r) {
		members = fleet.Hosts(r.CountedHosts)
	} else if r != nil {
		members.Or(fleet.Hosts(r.CountedHosts))
	}
	of := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return roaring.And(members, s.Reports.Hosts(svc.Name(), kind, subject))
	}
	sets := hostSets{
		hosts: members, present: roaring.And(members, s.Reports.Present()), assigned: members,
		holding: of(api.Fact_KIND_HOLDS, release.GetBuild()), serving: of(api.Fact_KIND_SERVES, release.GetId()),
		healthy: of(api.Fact_KIND_HEALTHY, release.GetId()), failed: of(api.Fact_KIND_FAILED, release.GetRollout()),
	}
	sets.failed.Or(roaring.And(members, s.Reports.Failures(svc.Name(), release.GetRollout()).AtLeast(1)))
	if r := svc.Running(); release == nil || r != nil && !track.InLastWave(r) {
		sets.assigned = fleet.Hosts(svc.WaveHosts)
	}
	if svc.Turns != nil { // A host that waits for its turn, forwards or back, is not switching yet.
		sets.assigned = roaring.AndNot(sets.assigned, fleet.Hosts(svc.Turns.Waiting))
	}
	return sets
}

// Troubled returns the members of a service that are silent, or not healthy on what the goal assigns them.
func (s statusReader) Troubled(svc *state.Service) *roaring.Bitmap { return s.HostsOffGoal(svc) }

// Failing returns the hosts that report, and on which the newest rollout or a recent canary run has failed, or that are not healthy on their goal.
func (s statusReader) Failing(svc *state.Service) *roaring.Bitmap {
	failed := roaring.And(s.Tracker(svc.Name()).FailedHosts(svc), s.Reports.Present())
	failed.Or(roaring.And(s.lastFailedCanaries(svc), s.Reports.Present()))
	if svc.Running() != nil {
		return failed // The other hosts that are off their goal are still switching.
	}
	return roaring.Or(failed, roaring.And(s.HostsOffGoal(svc), s.Reports.Present()))
}

// lastFailedCanaries returns the hosts on which the last run to fail did so, if that is recent. They have gone on to other builds.
func (s statusReader) lastFailedCanaries(svc *state.Service) *roaring.Bitmap {
	const recent = 15 * time.Minute
	hosts := roaring.New()
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if !hosts.IsEmpty() || run.Ended != nil && s.Now() > fleet.Millis(run.Ended.FleetMs)+recent {
			break
		}
		for _, name := range run.FailedOn {
			if host := s.State.Node(name); host != nil {
				hosts.Add(host.Number)
			}
		}
	}
	return hosts
}

// InWaves returns the hosts that are assigned the release of the running rollout.
func (s statusReader) InWaves(svc *state.Service) *roaring.Bitmap {
	hosts := roaring.New()
	for _, share := range fleet.Partition(svc.Goal) {
		if r := svc.Running(); r != nil && share.Release.GetRollout() == r.Id {
			hosts.Or(share.Followers(svc.Members()))
		}
	}
	return hosts
}

// Restarted returns the hosts on which the release that the goal assigns has failed at least once.
func (s statusReader) Restarted(svc *state.Service) *roaring.Bitmap {
	failed := roaring.New()
	for _, share := range fleet.Partition(svc.Goal) {
		failed.Or(share.Followers(s.Reports.Failures(svc.Name(), share.Release.GetRollout()).AtLeast(1)))
	}
	return failed
}

// HostStatus says what one host is doing about each of its services.
func (s statusReader) HostStatus(host *api.Node, services []*state.Service) *api.HostStatus {
	status := &api.HostStatus{Node: host, Present: s.Reports.Present().Contains(host.Number)}
	status.Processor = cmp.Or(s.Reports.SubjectsOn(host.Number, api.Fact_KIND_PROCESSOR)...)
	status.AgentVersion = cmp.Or(s.Reports.SubjectsOn(host.Number, api.Fact_KIND_AGENT_VERSION)...)
	status.SupervisorVersions = s.Reports.SubjectsOn(host.Number, api.Fact_KIND_SUPERVISOR_VERSION)
	for _, svc := range services {
		if svc.Deleted || !fleet.Member(svc.Goal, host) {
			s.addLeftoverProgram(status, svc)
			continue
		}
		reported := func(kind api.Fact_Kind, subject string) bool {
			return s.Reports.Hosts(svc.Name(), kind, subject).Contains(host.Number)
		}
		goal := fleet.Assign(svc.Goal, host).Release
		hs := &api.HostService{
			Service: svc.Name(), GoalBuild: goal.GetBuild(), Trouble: s.Reports.HostError(svc.Name(), host.Number),
			Failures:    s.Reports.FailuresOn(host.Number, svc.Name(), goal.GetRollout()),
			Killed:      reported(api.Fact_KIND_KILLED, ""),
			OverdueFrom: s.service(svc.Name()).rollouts.Rollbacks.OverdueFrom(svc, host.Number),
		}
		s.addTurnOfHost(hs, svc, host.Number)
		if len(svc.Pins) > 0 {
			hs.InTryout = svc.TryoutHosts().Contains(host.Number)
			hs.Pinned = !hs.InTryout && svc.Pinned().Contains(host.Number)
		}
		for _, served := range s.Reports.Served(svc) {
			// While a host moves between relays they may disagree. It is on its goal only once both say so.
			if reported(api.Fact_KIND_SERVES, served.Id) && (hs.ServingBuild == "" || served.Id != goal.GetId()) {
				hs.ServingBuild, hs.ServesUnrecorded = served.GetBuild(), served.Release == nil
				hs.Healthy = reported(api.Fact_KIND_HEALTHY, served.Id)
			}
		}
		for _, stage := range svc.Goal.Stage {
			if reported(api.Fact_KIND_HOLDS, stage.Build) {
				hs.HeldBuilds = append(hs.HeldBuilds, stage.Build)
			}
		}
		status.Services = append(status.Services, hs)
	}
	return status
}
