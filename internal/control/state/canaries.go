package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds the groups of canaries, and the life of a canary run. A run is replaced and never changed, because
// its group, its commits and its webhooks share it.

// Canaries returns the members that the service file makes canaries, except those that an operator has excluded.
func (s *State) Canaries(svc *Service) *roaring.Bitmap {
	s.Members(svc)
	return roaring.AndNot(svc.canaries, s.excluded)
}

// outOfCountAsCanaries also has the hosts that are no longer canaries, and have yet to leave their groups.
func (s *State) outOfCountAsCanaries(svc *Service) *roaring.Bitmap {
	hosts := s.Canaries(svc)
	for _, g := range svc.CanaryGroups {
		hosts.Or(Hosts(g.Hosts))
	}
	hosts.And(s.Members(svc))
	return hosts
}

// canaryAssignments gives each group its run's release, or else the stable one. A group that has no run keeps an
// assignment of its own, so that its permits never hold up those of the other hosts.
func (svc *Service) canaryAssignments() (assignments []*api.Assignment) {
	for i, g := range svc.CanaryGroups {
		a := &api.Assignment{Hosts: g.Hosts, Group: fleet.CanaryPermitGroup(uint32(i + 1)), Release: svc.Stable(), Fallback: svc.fallback()}
		a.Good = svc.goodIfAhead(0)
		if g.Run != nil {
			a.Stage = []*api.Stage{newStage(g.Release.Build, g.Release.SizeBytes, g.Base)}
		} else if last := svc.Build(g.LastBuild); last != nil {
			a.Stage = []*api.Stage{newStage(last.Id, last.SizeBytes, svc.Stable().GetBuild())}
		}
		for _, stage := range a.Stage {
			stage.ForGroup = true
		}
		if g.Run.GetOpened() != nil {
			a.Release, a.Fallback, a.Follows = g.Release, svc.Stable(), g.PassedRelease
		}
		assignments = append(assignments, a)
	}
	return assignments
}

func (s *State) groupCanaries(svc *Service, layout *api.GroupCanaries) error {
	if len(layout.Groups) > fleet.MaxCanaryGroups {
		return reject(Invalid, "a service may have %d groups of canaries at most", fleet.MaxCanaryGroups)
	}
	counted := Hosts(svc.Running().GetCountedHosts())
	groups := make([]*api.CanaryGroup, len(layout.Groups))
	for i, encoded := range layout.Groups {
		hosts, err := fleet.DecodeHosts(encoded)
		if err != nil || hosts.Intersects(counted) || !roaring.AndNot(hosts, s.Canaries(svc)).IsEmpty() {
			return reject(Conflict, "group %d has hosts that are not canaries, or that the running rollout counts", i+1)
		}
		groups[i] = &api.CanaryGroup{Hosts: encoded}
		if old := at(svc.CanaryGroups, i); bytes.Equal(old.GetHosts(), encoded) && old != nil {
			groups[i] = old
		}
	}
	for _, old := range svc.CanaryGroups {
		if !slices.Contains(groups, old) {
			s.cancelCanaryRun(svc, old, "the hosts of its group changed")
		}
	}
	svc.CanaryGroups = groups
	return nil
}

func (s *State) startCanaryRun(svc *Service, start *api.StartCanaryRun) error {
	g, build := at(svc.CanaryGroups, int(start.Group)-1), svc.Build(start.Build)
	switch {
	case g == nil || g.Run != nil:
		return reject(Conflict, "group %d of the canaries is not free", start.Group)
	case svc.FrozenBecause != "":
		return reject(Conflict, "%s is frozen (%s)", svc.Name(), svc.FrozenBecause)
	case build == nil || svc.Barred(build.Id) != nil || svc.CanaryResults(build.Id).Running != nil:
		return reject(Conflict, "build %s is gone, barred or on other canaries", fleet.Short(start.Build))
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "canary %s %d %d", build.Id, s.data.Serial, s.data.Now.WallUnixMs))
	id := hex.EncodeToString(sum[:6])
	g.Run = &api.CanaryRun{
		Id: id, Commit: start.Commit, Build: build.Id, Settings: svc.settingsDigest(), Group: start.Group, Started: s.data.Now,
	}
	g.Release = &api.Release{
		Id: fleet.ReleaseID(build.Id, svc.canarySettings()), Build: build.Id, Run: svc.canarySettings(),
		SizeBytes: build.SizeBytes, Rollout: id, Commit: start.Commit,
	}
	g.Base = svc.Base()
	if svc.Build(g.LastBuild).GetRegistered().GetFleetMs() > svc.Build(g.Base).GetRegistered().GetFleetMs() {
		g.Base = g.LastBuild
	}
	if build.Ready != nil {
		g.Run.Opened = s.data.Now
	}
	return nil
}

// groupRunning returns the group that has this run, or an error if the run has ended.
func (svc *Service) groupRunning(id string) (*api.CanaryGroup, error) {
	for _, g := range svc.CanaryGroups {
		if g.Run != nil && g.Run.Id == id {
			return g, nil
		}
	}
	return nil, reject(Conflict, "canary run %s has ended", id)
}

func (s *State) openCanaryRun(svc *Service, id string) error {
	g, err := svc.groupRunning(id)
	if err != nil {
		return err
	}
	if g.Run.Opened != nil || svc.Build(g.Run.Build).GetReady() == nil {
		return reject(Conflict, "canary run %s is open already, or its build is not in stores of two regions", id)
	}
	g.Run = proto.CloneOf(g.Run)
	g.Run.Opened = s.data.Now
	return nil
}

func (s *State) canariesStarted(svc *Service, started *api.CanariesStarted) error {
	g, err := svc.groupRunning(started.Run)
	if err == nil {
		g.Run = proto.CloneOf(g.Run)
		g.Run.StartedIn = s.RegionsOf(provenIn(g, started.Hosts))
	}
	return err
}

func (s *State) endCanaryRun(svc *Service, cmd *api.Command, end *api.EndCanaryRun) error {
	g, err := svc.groupRunning(end.Run)
	if err != nil {
		return err
	}
	healthy, failed := provenIn(g, end.HealthyHosts), provenIn(g, end.FailedHosts)
	for _, name := range svc.CanaryResults(g.Run.Build).FailedOn() {
		failed.Add(s.Node(name).GetNumber())
	}
	run, release := proto.CloneOf(g.Run), g.Release
	run.Result, run.Reason = end.Result, fleet.Clip(end.Reason, maxFailureBytes)
	run.FailedOn, run.Regions = s.hostNames(failed), s.RegionsOf(failed)

	opened := run.Opened != nil
	baked := opened && s.data.Now.FleetMs >= run.Opened.FleetMs+svc.Spec.Policy.BakeMs
	switch {
	case end.Result == api.CanaryRun_RESULT_PASSED && baked && !healthy.IsEmpty():
		run.Regions = s.RegionsOf(healthy)
	case end.Result == api.CanaryRun_RESULT_FAILED && opened && len(run.FailedOn) >= failuresToBlame:
		run.FailedAtStart = end.FailedAtStart
	case end.Result == api.CanaryRun_RESULT_CANCELLED:
	default:
		return reject(Conflict, "canary run %s has given no grounds for %v", run.Id, end.Result)
	}
	s.recordCanaryEnding(svc, g, run)
	if run.Result == api.CanaryRun_RESULT_FAILED {
		s.rejectBuild(svc, cmd, run, release)
	}
	if end.Next != nil {
		_ = s.startCanaryRun(svc, end.Next) // If that build has been barred meanwhile, the group is simply left free.
	}
	return nil
}

// provenIn returns the hosts of a group that are in a set from a command. A malformed set has none.
func provenIn(g *api.CanaryGroup, encoded []byte) *roaring.Bitmap {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return roaring.New()
	}
	return roaring.And(hosts, Hosts(g.Hosts))
}

// rejectBuild bars the build of a failed run, and rolls it back if an operator has sent it ahead of the canaries. A build
// that the whole fleet has run is not barred: newer settings are the likelier cause.
func (s *State) rejectBuild(svc *Service, cmd *api.Command, run *api.CanaryRun, release *api.Release) {
	if slices.ContainsFunc(svc.Good, withBuild(run.Build)) {
		return
	}
	if svc.Running().GetRelease().GetBuild() == run.Build {
		s.rollBack(svc, cmd.Decided, api.Cause_CAUSE_VERDICT, run.Reason)
	} else {
		svc.bar(&api.Rollout{Release: release, SettingsRevision: svc.SettingsRevision}, api.Cause_CAUSE_VERDICT, run.Reason)
	}
	bar := svc.Barred(run.Build)
	bar.ByCanaries, bar.ProvedBy = true, run.FailedOn
	if svc.NextBuild().GetId() == run.Build {
		svc.Next = nil
	}
}

// dropOldBases lets each free group delete its last build once a newer one is stable.
func (svc *Service) dropOldBases() {
	stable := svc.Build(svc.Stable().GetBuild())
	for _, g := range svc.CanaryGroups {
		if svc.Build(g.LastBuild).GetRegistered().GetFleetMs() <= stable.GetRegistered().GetFleetMs() {
			g.LastBuild = ""
		}
	}
}

// cancelCanaryRun ends a group's run, if it has one.
func (s *State) cancelCanaryRun(svc *Service, g *api.CanaryGroup, reason string) {
	if g.Run != nil {
		run := proto.CloneOf(g.Run)
		run.Result, run.Reason = api.CanaryRun_RESULT_CANCELLED, reason
		s.recordCanaryEnding(svc, g, run)
	}
}

// cancelBarredRuns takes a build off the canaries in the same command that bars it.
func (s *State) cancelBarredRuns(svc *Service) {
	for _, g := range svc.CanaryGroups {
		if g.Run != nil && svc.Barred(g.Run.Build) != nil {
			s.cancelCanaryRun(svc, g, "its build was barred: "+svc.Barred(g.Run.Build).Reason)
		}
	}
}

// recordCanaryEnding writes a run's ending and frees its group. No other function writes one.
func (s *State) recordCanaryEnding(svc *Service, g *api.CanaryGroup, run *api.CanaryRun) {
	run.Ended = s.data.Now
	g.PassedRelease, g.LastBuild = "", ""
	if run.Result == api.CanaryRun_RESULT_PASSED {
		g.PassedRelease = g.Release.Id
	}
	if run.Result != api.CanaryRun_RESULT_CANCELLED {
		g.LastBuild = run.Build
	}
	g.Run, g.Release, g.Base, g.Freed = nil, nil, "", s.data.Now
	svc.setCanaryRuns(append(svc.CanaryRuns, run))
	for _, c := range svc.Commits {
		if c.Canary.GetId() == run.Id {
			c.Canary = run // The commit may have left the CanaryWindow since the run began.
		}
	}

	result := strings.ToLower(strings.TrimPrefix(run.Result.String(), "RESULT_"))
	svc.announce(run.Id+"-"+result, &api.Notice{Type: "canary." + result, Commit: run.Commit, Canary: run})
}

// RegionsOf returns the regions that the hosts are in, in order of name.
func (s *State) RegionsOf(hosts *roaring.Bitmap) (regions []string) {
	for _, region := range s.Regions() {
		if region.Hosts.Intersects(hosts) {
			regions = append(regions, region.Name)
		}
	}
	return regions
}

func (s *State) hostNames(hosts *roaring.Bitmap) (names []string) {
	for number := range roaring.Values(hosts) {
		if host := s.Host(number); host != nil {
			names = append(names, host.Name)
		}
	}
	return names
}

// announce queues one webhook for each receiver, in the same command as the event.
func (svc *Service) announce(id string, event *api.Notice) {
	for i, url := range svc.Spec.Notify {
		notice := proto.CloneOf(event)
		notice.Id, notice.Url = fmt.Sprintf("%s-%d", id, i), url
		svc.Outbox = newest(append(svc.Outbox, notice), keptNotices)
	}
}
