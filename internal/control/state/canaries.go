package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds the groups of canaries, and the life of a round on them. A run is replaced and never changed, because
// its round, its commits and its webhooks share it.

// Canaries returns the members that the service file makes canaries, except those that an operator has excluded.
func (s *State) Canaries(svc *Service) *roaring.Bitmap {
	s.Members(svc)
	return roaring.AndNot(svc.canaries, s.excluded)
}

// outOfCountAsCanaries returns the canaries, and the former canaries that have yet to leave their groups.
func (s *State) outOfCountAsCanaries(svc *Service) *roaring.Bitmap {
	hosts := s.Canaries(svc)
	for _, g := range svc.CanaryGroups {
		if !g.Borrowed {
			hosts.Or(Hosts(g.Hosts))
		}
	}
	hosts.And(s.Members(svc))
	return hosts
}

// RoundOf returns the round that a group is in, or nil if the group is free.
func (svc *Service) RoundOf(group uint32) *api.CanaryRound {
	return at(svc.CanaryRounds, slices.IndexFunc(svc.CanaryRounds, func(r *api.CanaryRound) bool { return slices.Contains(r.Groups, group) }))
}

// CurrentCanaryRuns returns the runs that have not ended.
func (svc *Service) CurrentCanaryRuns() (runs []*api.CanaryRun) {
	for _, round := range svc.CanaryRounds {
		for _, side := range round.Sides {
			runs = append(runs, side.Run)
		}
	}
	return runs
}

// canaryAssignments gives each canary the release of its run, or else the stable one. A free group keeps an assignment of its
// own, so that its permits never hold up those of the other hosts. The last assignment of a group lists all of its hosts.
func (svc *Service) canaryAssignments() (assignments []*api.Assignment) {
	interim := svc.canariesBases()
	for i, g := range svc.CanaryGroups {
		rest := svc.stageAssignment(int(g.Stage), g.Hosts)
		rest.Group = fleet.CanaryPermitGroup(uint32(i + 1))
		sides := svc.RoundOf(uint32(i + 1)).GetSides()
		var builds []string
		for _, side := range sides {
			builds = append(builds, side.Release.Build)
		}
		for _, build := range slices.Concat(builds, interim) {
			// The whole fleet has the stable build, so it need not come through the group's own swarm.
			is := func(p *api.Stage) bool { return p.Build == build }
			if build != rest.Release.GetBuild() && !slices.ContainsFunc(rest.Stage, is) {
				rest.Stage = append(rest.Stage, svc.canaryPrefetch(build, interim))
			}
		}

		for _, side := range sides {
			if hosts := roaring.And(Hosts(side.Hosts), Hosts(g.Hosts)); side.Run.Opened != nil && !hosts.IsEmpty() {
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

func (s *State) groupCanaries(svc *Service, layout *api.GroupCanaries) error {
	if len(layout.Groups) > fleet.MaxCanaryGroups {
		return reject(Invalid, "a service may have %d groups of canaries at most", fleet.MaxCanaryGroups)
	}
	var groups []*api.CanaryGroup
	for i, encoded := range layout.Groups {
		hosts, err := fleet.DecodeHosts(encoded)
		if err != nil || hosts.Intersects(Hosts(svc.Running().GetCountedHosts())) || !roaring.AndNot(hosts, s.Canaries(svc)).IsEmpty() {
			return reject(Conflict, "group %d has hosts that are not canaries, or that the running rollout counts", i+1)
		}
		groups = append(groups, &api.CanaryGroup{Hosts: encoded})
	}
	if host := layout.BorrowedHost; host != 0 {
		if !svc.MayBorrow() || !s.Countable(svc).Contains(host) {
			return reject(Conflict, "%s has no incident, has a running rollout, or does not count that host", svc.Name())
		}
		stage := slices.IndexFunc(svc.Stages, func(stage *api.StageRecord) bool { return Hosts(stage.Hosts).Contains(host) })
		if stage < 0 {
			stage = svc.lastStage()
		}
		groups = append(groups, &api.CanaryGroup{Hosts: fleet.EncodeHosts(roaring.BitmapOf(host)), Borrowed: true, Stage: uint32(stage)})
	}
	s.setGroups(svc, groups, "the hosts of its group changed")
	return nil
}

// MayBorrow reports whether a counted host may stand in for canaries, to find out when an incident is over.
func (svc *Service) MayBorrow() bool {
	return svc.Incident(api.Incident_KIND_PROGRAMS) != nil && svc.Running() == nil
}

// setGroups replaces the groups, and cancels the rounds of those that change.
func (s *State) setGroups(svc *Service, groups []*api.CanaryGroup, why string) {
	for i, old := range svc.CanaryGroups {
		if g := at(groups, i); g != nil && bytes.Equal(g.Hosts, old.Hosts) && g.Borrowed == old.Borrowed {
			groups[i] = old
		} else if round := svc.RoundOf(uint32(i + 1)); round != nil {
			s.cancelRound(svc, round, why)
		}
	}
	svc.CanaryGroups = groups
}

// tidyCanaries takes a build off the canaries in the same command that bars it, and gives a borrowed host back.
func (s *State) tidyCanaries(svc *Service) {
	s.endSpoiling(svc, svc.Stable().GetBuild()) // A build may have succeeded without the canaries.
	for _, round := range slices.Clone(svc.CanaryRounds) {
		for _, side := range round.Sides {
			if bar := svc.Barred(side.Run.Build); bar != nil {
				s.cancelRound(svc, round, "its build was barred: "+bar.Reason)
				break
			}
		}
	}
	last := len(svc.CanaryGroups) - 1
	if g := at(svc.CanaryGroups, last); g.GetBorrowed() && (!svc.MayBorrow() || int(g.Stage) > svc.lastStage()) {
		s.setGroups(svc, slices.Clone(svc.CanaryGroups[:last]), "its host has gone back to its stage")
	}
}

// startCanaryRound has free groups fetch the builds of a round. A run by itself opens at once if its build is ready.
func (s *State) startCanaryRound(svc *Service, start *api.StartCanaryRound) error {
	probe := len(start.Sides) == 1 && start.Sides[0].Commit == "" && svc.Incident(api.Incident_KIND_PROGRAMS) != nil
	if svc.FrozenBecause != "" && !probe {
		return reject(Conflict, "%s is frozen (%s)", svc.Name(), svc.FrozenBecause)
	}
	round, taken := &api.CanaryRound{}, roaring.New()
	for _, side := range start.Sides {
		hosts, err := fleet.DecodeHosts(side.Hosts)
		if err != nil || hosts.IsEmpty() || hosts.Intersects(taken) {
			return reject(Invalid, "each run of a round needs hosts of its own")
		}
		taken.Or(hosts)
	}
	for i, g := range svc.CanaryGroups {
		if Hosts(g.Hosts).Intersects(taken) && svc.RoundOf(uint32(i+1)) == nil {
			round.Groups = append(round.Groups, uint32(i+1))
			taken.AndNot(Hosts(g.Hosts))
		}
	}
	if !taken.IsEmpty() || len(start.Sides) == 0 || len(start.Sides) > 2 {
		return reject(Conflict, "a round has one run or two, on hosts of free groups")
	}
	first, trial := svc.CanaryGroups[round.Groups[0]-1], svc.CommitByID(start.Trial).GetTrial().GetOpen()
	for _, side := range start.Sides {
		release, err := svc.releaseToTry(side, int(first.Stage))
		if err != nil {
			return err
		}
		next := s.newSide(svc, round, release, side.Hosts, first.PassedRelease)
		next.Run.Trial, next.Run.Round, next.Run.Control = start.Trial, trial.GetNumber(), side.Control
		if inTrial := start.Trial != "" || len(start.Sides) > 1; inTrial && svc.OpenRound(next.Run) == nil {
			return reject(Conflict, "commit %s has no open round with that build", fleet.Short(start.Trial))
		}
		if c := svc.CommitByID(side.Commit); start.Trial == "" {
			next.Run.Probe = c.GetProbe().GetBuild() == side.Build && buildOf(c) != side.Build
		}
		next.Run.LongBakeMs = svc.LongBakeFor(next.Run)
		next.BakeMs = cmp.Or(next.Run.LongBakeMs, next.BakeMs)
		round.Sides = append(round.Sides, next)
	}

	if side := start.Sides[0]; len(round.Sides) == 1 && (svc.Build(side.Build).GetReady() != nil || side.Commit == "") {
		round.Sides[0].Run.Opened = s.data.Now
	}
	svc.CanaryRounds = append(svc.CanaryRounds, round)
	return nil
}

// releaseToTry returns a commit's build under the settings that the train would give it, or else the stable release.
func (svc *Service) releaseToTry(side *api.StartCanaryRound_Side, stage int) (*api.Release, error) {
	build, stable := svc.Build(side.Build), svc.StableIn(stage)
	switch {
	case build == nil || svc.Barred(build.Id) != nil:
		return nil, reject(Conflict, "build %s is gone or barred", fleet.Short(side.Build))
	case side.Commit == "" && build.Id == stable.GetBuild():
		return &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, Run: stable.Run}, nil
	case side.Commit == "" || stage > 0:
		return nil, reject(Conflict, "those hosts may run only the stable release")
	}
	return &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, Run: svc.next, Commit: side.Commit}, nil
}

// newSide returns the next run of a round. Its release gets an id of its own, so hosts start it even if they serve the same build.
func (s *State) newSide(svc *Service, round *api.CanaryRound, release *api.Release, hosts []byte, follows string) *api.CanaryRound_Side {
	sum := sha256.Sum256(fmt.Appendf(nil, "canary %s %d %d %d", release.Build, len(round.Sides), s.data.Serial, s.data.Now.WallUnixMs))
	id := hex.EncodeToString(sum[:6])
	release = proto.CloneOf(release)
	release.Id, release.Rollout = fleet.ReleaseID(release.Build+id, release.Run), id
	return &api.CanaryRound_Side{Release: release, Hosts: hosts, Follows: follows, BakeMs: svc.bakeMs(release), Run: &api.CanaryRun{
		Id: id, Commit: release.Commit, Build: release.Build, Settings: settingsDigest(release.Run),
		Group: round.Groups[0], Hosts: s.HostNames(Hosts(hosts)), Started: s.data.Now,
	}}
}

// startProbeBake is how long the stable release must stay up, to show that programs can start again.
const startProbeBake = 5 * time.Second

// bakeMs returns the length of a run. A commit always gets the whole bake. The stable release only has to show that what stopped
// sound releases is over, and if they could not even start, that is soon seen.
func (svc *Service) bakeMs(release *api.Release) int64 {
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if release.Commit != "" || run.HadPassed && !run.FailedAtStart {
			break
		}
		if run.HadPassed {
			return min(svc.Spec.Policy.BakeMs, startProbeBake.Milliseconds())
		}
	}
	return svc.Spec.Policy.BakeMs
}

// roundOfRun returns the round that has this run, or an error if it has ended.
func (svc *Service) roundOfRun(id string) (*api.CanaryRound, error) {
	for _, round := range svc.CanaryRounds {
		if slices.ContainsFunc(round.Sides, func(side *api.CanaryRound_Side) bool { return side.Run.Id == id }) {
			return round, nil
		}
	}
	return nil, reject(Conflict, "canary run %s has ended", id)
}

// openCanaryRound has the hosts of a round start their builds, both sides at once.
func (s *State) openCanaryRound(svc *Service, id string) error {
	round, err := svc.roundOfRun(id)
	if err != nil {
		return err
	}
	notReady := func(side *api.CanaryRound_Side) bool { return svc.Build(side.Run.Build).GetReady() == nil }
	if round.Sides[0].Run.Opened != nil || slices.ContainsFunc(round.Sides, notReady) {
		return reject(Conflict, "canary run %s is open already, or a build is not in stores of two regions", id)
	}
	for _, side := range round.Sides {
		side.Run = proto.CloneOf(side.Run)
		side.Run.Opened = s.data.Now
	}
	return nil
}

func (s *State) endCanaryRound(svc *Service, end *api.EndCanaryRound) error {
	round, err := svc.roundOfRun(end.Run)
	if err != nil {
		return err
	}
	if len(end.Sides) != len(round.Sides) {
		return reject(Invalid, "each run of the round needs a result")
	}
	var runs []*api.CanaryRun
	for i, side := range round.Sides {
		run, err := s.endedRun(svc, side, end.Sides[i])
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	s.judgeHosts(svc, round, end, runs)
	for _, run := range runs {
		if run.Commit != "" && run.Result == api.CanaryRun_RESULT_PASSED {
			s.endSpoiling(svc, run.Build)
		}
	}
	if s.recordRound(svc, round, runs); end.Next != nil {
		_ = s.startCanaryRound(svc, end.Next) // If that build has been barred meanwhile, the group is simply left free.
	}
	return nil
}

// endedRun returns a run with its result, if there are grounds for that.
func (s *State) endedRun(svc *Service, side *api.CanaryRound_Side, end *api.EndCanaryRound_Side) (*api.CanaryRun, error) {
	healthy, failed := onSide(side, end.HealthyHosts), onSide(side, end.FailedHosts)
	run := proto.CloneOf(side.Run)
	run.Result, run.Reason = end.Result, fleet.Clip(end.Reason, maxFailureBytes)
	run.FailedOn, run.Regions = s.HostNames(failed), s.RegionsOf(failed)
	baked := run.Opened != nil && s.data.Now.FleetMs >= run.Opened.FleetMs+side.BakeMs
	switch {
	case end.Result == api.CanaryRun_RESULT_PASSED && baked && !healthy.IsEmpty():
		run.Regions = s.RegionsOf(healthy)
	case end.Result == api.CanaryRun_RESULT_FAILED && run.Opened != nil && !failed.IsEmpty():
		run.FailedAtStart = end.FailedAtStart
	case end.Result != api.CanaryRun_RESULT_CANCELLED:
		return nil, reject(Conflict, "canary run %s has given no grounds for %v", run.Id, end.Result)
	default:
		run.ControlFails, run.Superseded = end.ControlFails, end.Superseded
	}
	return run, nil
}

// onSide decodes a set of hosts from a command, and keeps those that belong to a side. A malformed set is taken as empty.
func onSide(side *api.CanaryRound_Side, encoded []byte) *roaring.Bitmap {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return roaring.New()
	}
	return roaring.And(hosts, Hosts(side.Hosts))
}

// judgeHosts draws from a round what it shows about the hosts and the world, as opposed to its builds. A host on which a sound
// release fails is doubted. If it was not the only host to fail, something that they all need is down.
func (s *State) judgeHosts(svc *Service, round *api.CanaryRound, end *api.EndCanaryRound, runs []*api.CanaryRun) {
	failed := roaring.New()
	for _, run := range runs {
		failed.Or(s.HostsNamed(run.FailedOn))
	}
	regions, doubted := s.RegionsOf(failed), s.HostsNamed(svc.DoubtedHosts)
	e := svc.line.Entry(svc.CommitByID(cmp.Or(runs[0].Trial, runs[0].Commit)))
	cured := e != nil && e.Fixed // A later commit passes, so whatever these builds lack has gone for good.
	for i, run := range runs {
		switch run.Result {
		case api.CanaryRun_RESULT_PASSED:
			doubted.AndNot(onSide(round.Sides[i], end.Sides[i].HealthyHosts))
			doubted.Or(s.HostsNamed(run.FailedOn))
			// A pass elsewhere counts only if a host could have been borrowed where the incident showed, and none was left.
			noneLeft := svc.MayBorrow() && !svc.CanaryGroups[len(svc.CanaryGroups)-1].Borrowed && !svc.incidentShowedIn(regions) &&
				run.Started.FleetMs >= svc.Latest().GetEnding().GetEnded().GetFleetMs()
			if svc.incidentShowedIn(run.Regions) || noneLeft || svc.CanaryGroups[round.Groups[0]-1].Borrowed {
				s.endIncident(svc, api.Incident_KIND_PROGRAMS, run.Started.FleetMs)
			}
		case api.CanaryRun_RESULT_CANCELLED:
			if run.ControlFails {
				s.beginIncident(svc, api.Incident_KIND_PROGRAMS, run.Reason, s.RegionsOf(s.HostsNamed(run.Hosts)), run.Hosts)
			}
		case api.CanaryRun_RESULT_FAILED:
			passedThere := func(build string) bool { return svc.hasPassedTestOf(run, build) }
			sameBytes, trial := run.Commit == "" || passedThere(run.Build), svc.OpenRound(run)
			if run.HadPassed = sameBytes || run.Control && trial != nil && passedThere(trial.Control.EarlierBuild); !run.HadPassed || cured {
				continue
			}
			if !sameBytes && svc.controlIsSpoilt(run) {
				s.beginSpoiling(svc, trial, run)
				continue
			}
			if failed.GetCardinality() > 1 && !roaring.AndNot(failed, doubted).IsEmpty() {
				reason := fmt.Sprintf("build %s had passed before, and now %s", fleet.Short(run.Build), run.Reason)
				s.beginIncident(svc, api.Incident_KIND_PROGRAMS, reason, regions, s.HostNames(failed))
			}
			doubted.Or(s.HostsNamed(run.FailedOn))
		}
	}
	svc.DoubtedHosts = s.HostNames(doubted)
}

// HasNextSettings reports whether a run has the settings that the next build will get.
func (svc *Service) HasNextSettings(run *api.CanaryRun) bool { return run.Settings == svc.nextDigest }

// cancelRound ends a round without a result.
func (s *State) cancelRound(svc *Service, round *api.CanaryRound, reason string) {
	var runs []*api.CanaryRun
	for _, side := range round.Sides {
		run := proto.CloneOf(side.Run)
		run.Result, run.Reason = api.CanaryRun_RESULT_CANCELLED, reason
		runs = append(runs, run)
	}
	s.recordRound(svc, round, runs)
}

// recordRound writes the endings of a round's runs, and frees its groups. No other function writes one.
func (s *State) recordRound(svc *Service, round *api.CanaryRound, runs []*api.CanaryRun) {
	svc.CanaryRounds = slices.DeleteFunc(svc.CanaryRounds, func(r *api.CanaryRound) bool { return r == round })
	for _, number := range round.Groups {
		g := svc.CanaryGroups[number-1]
		g.PassedRelease, g.Freed = "", s.data.Now
		if runs[0].Result == api.CanaryRun_RESULT_PASSED && len(runs) == 1 {
			g.PassedRelease = round.Sides[0].Release.Id
		}
	}
	for _, run := range runs {
		run.Ended = s.data.Now
		for i, c := range svc.Commits {
			if c.Canary.GetId() == run.Id {
				// The commit may be about to leave the line. If it has left already, a dry run may share it with the real state.
				if svc.line.Entry(c) == nil {
					svc.Commits[i] = proto.CloneOf(c)
				}
				svc.Commits[i].Canary = run
			}
		}
		if result := strings.ToLower(strings.TrimPrefix(run.Result.String(), "RESULT_")); run.Commit != "" && !run.Control && !run.Probe {
			svc.announce(run.Id+"-"+result, &api.Notice{Type: "canary." + result, Commit: run.Commit, Canary: run})
		}
	}
	svc.setCanaryRuns(append(svc.CanaryRuns, runs...))
	s.takeRuns(svc, runs)
}
