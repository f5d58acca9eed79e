package branch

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
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file holds the groups of canaries, and the life of a round on them. A run is replaced and never changed, because
// its round, its commits and its webhooks share it.

// RoundOf returns the round that a group is in, or nil if the group is free.
func (br *Branch) RoundOf(group uint32) *api.CanaryRound {
	return lists.At(br.CanaryRounds, slices.IndexFunc(br.CanaryRounds, func(r *api.CanaryRound) bool { return slices.Contains(r.Groups, group) }))
}

// CurrentCanaryRuns returns the runs that have not ended.
func (br *Branch) CurrentCanaryRuns() (runs []*api.CanaryRun) {
	for _, round := range br.CanaryRounds {
		for _, side := range round.Sides {
			runs = append(runs, side.Run)
		}
	}
	return runs
}

// MayBorrow reports whether a counted host may stand in for canaries, to find out when an incident is over.
func (br *Branch) MayBorrow() bool {
	return br.Incident(api.Incident_KIND_PROGRAMS) != nil && br.hosts.Running() == nil
}

// SetGroups replaces the groups, and cancels the rounds of those that change.
func (br Editor) SetGroups(groups []*api.CanaryGroup, why string) {
	for i, old := range br.CanaryGroups {
		if g := lists.At(groups, i); g != nil && bytes.Equal(g.Hosts, old.Hosts) && g.Borrowed == old.Borrowed {
			groups[i] = old
		} else if round := br.RoundOf(uint32(i + 1)); round != nil {
			br.cancelRound(round, why)
		}
	}
	br.CanaryGroups = groups
}

// tidyCanaries takes a build off the canaries in the same command that bars it, and gives a borrowed host back.
func (br Editor) tidyCanaries() {
	br.endSpoiling(br.hosts.Stable().GetBuild()) // A build may have succeeded without the canaries.
	for _, round := range slices.Clone(br.CanaryRounds) {
		for _, side := range round.Sides {
			if bar := br.Barred(side.Run.Build); bar != nil {
				br.cancelRound(round, "its build was barred: "+bar.Reason)
				break
			}
		}
	}
	last := len(br.CanaryGroups) - 1
	if g := lists.At(br.CanaryGroups, last); g.GetBorrowed() && (!br.MayBorrow() || int(g.Stage) >= len(br.Stages)) {
		br.SetGroups(slices.Clone(br.CanaryGroups[:last]), "its host has gone back to its stage")
	}
}

// startCanaryRound has free groups fetch the builds of a round. A run by itself opens at once if its build is ready.
func (br Editor) startCanaryRound(start *api.StartCanaryRound) error {
	probe := len(start.Sides) == 1 && start.Sides[0].Commit == "" && br.Incident(api.Incident_KIND_PROGRAMS) != nil
	if br.FrozenBecause != "" && !probe {
		return rejection.Conflictf("%s is frozen (%s)", br.Name(), br.FrozenBecause)
	}
	round, taken := &api.CanaryRound{}, roaring.New()
	for _, side := range start.Sides {
		hosts, err := fleet.DecodeHosts(side.Hosts)
		if err != nil || hosts.IsEmpty() || hosts.Intersects(taken) {
			return rejection.Invalidf("each run of a round needs hosts of its own")
		}
		taken.Or(hosts)
	}
	for i, g := range br.CanaryGroups {
		if fleet.Hosts(g.Hosts).Intersects(taken) && br.RoundOf(uint32(i+1)) == nil {
			round.Groups = append(round.Groups, uint32(i+1))
			taken.AndNot(fleet.Hosts(g.Hosts))
		}
	}
	if !taken.IsEmpty() || len(start.Sides) == 0 || len(start.Sides) > 2 {
		return rejection.Conflictf("a round has one run or two, on hosts of free groups")
	}
	first, trial := br.CanaryGroups[round.Groups[0]-1], br.CommitByID(start.Trial).GetTrial().GetOpen()
	if start.Round > 0 {
		trial = judge.OpenRound(br.CommitByID(start.Trial).GetTrial(), start.Round)
	}
	for _, side := range start.Sides {
		release, err := br.releaseToTry(side, int(first.Stage))
		if err != nil {
			return err
		}
		next := br.newSide(round, release, side.Hosts, first.PassedRelease)
		next.Run.Trial, next.Run.Round, next.Run.Control = start.Trial, trial.GetNumber(), side.Control
		if inTrial := start.Trial != "" || len(start.Sides) > 1; inTrial && br.OpenRound(next.Run) == nil {
			return rejection.Conflictf("commit %s has no open round with that build", fleet.Short(start.Trial))
		}
		if c := br.CommitByID(side.Commit); start.Trial == "" {
			next.Run.Probe = c.GetProbe().GetBuild() == side.Build && buildOf(c) != side.Build
		}
		if err := cmp.Or(br.checkRunInOrder(next.Run), br.checkRunKeepsHotfixes(next.Run)); err != nil {
			return err
		}
		next.Run.LongBakeMs = br.LongBakeFor(next.Run)
		next.BakeMs = cmp.Or(next.Run.LongBakeMs, next.BakeMs)
		round.Sides = append(round.Sides, next)
	}

	if side := start.Sides[0]; len(round.Sides) == 1 && (br.Build(side.Build).GetReady() != nil || side.Commit == "") {
		round.Sides[0].Run.Opened = br.registry.Now()
	}
	br.CanaryRounds = append(br.CanaryRounds, round)
	return nil
}

// releaseToTry returns a commit's build under the settings that the train would give it, or else the stable release.
func (br *Branch) releaseToTry(side *api.StartCanaryRound_Side, stage int) (*api.Release, error) {
	build, stable := br.Build(side.Build), br.hosts.StableIn(stage)
	switch {
	case build == nil || br.Barred(build.Id) != nil:
		return nil, rejection.Conflictf("build %s is gone or barred", fleet.Short(side.Build))
	case side.Commit == "" && build.Id == stable.GetBuild():
		return &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, Run: stable.Run}, nil
	case side.Commit == "" || stage > 0:
		return nil, rejection.Conflictf("those hosts may run only the stable release")
	}
	return &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, Run: br.next, Commit: side.Commit}, nil
}

// newSide returns the next run of a round. Its release gets an id of its own, so hosts start it even if they serve the same build.
func (br *Branch) newSide(round *api.CanaryRound, release *api.Release, hosts []byte, follows string) *api.CanaryRound_Side {
	sum := sha256.Sum256(fmt.Appendf(nil, "canary %s %d %d %d", release.Build, len(round.Sides), br.registry.Serial(), br.registry.Now().WallUnixMs))
	id := hex.EncodeToString(sum[:6])
	release = proto.CloneOf(release)
	release.Id, release.Rollout = fleet.ReleaseID(release.Build+id, release.Run), id
	return &api.CanaryRound_Side{Release: release, Hosts: hosts, Follows: follows, BakeMs: br.bakeMs(release), Run: &api.CanaryRun{
		Id: id, Commit: release.Commit, Build: release.Build, Settings: SettingsDigest(release.Run),
		Group: round.Groups[0], Hosts: br.registry.HostNames(fleet.Hosts(hosts)), Started: br.registry.Now(),
	}}
}

// startProbeBake is how long the stable release must stay up, to show that programs can start again.
const startProbeBake = 5 * time.Second

// bakeMs returns the length of a run. A commit always gets the whole bake. The stable release only has to show that what stopped
// sound releases is over, and if they could not even start, that is soon seen.
func (br *Branch) bakeMs(release *api.Release) int64 {
	for _, run := range slices.Backward(br.CanaryRuns) {
		if release.Commit != "" || run.HadPassed && !run.FailedAtStart {
			break
		}
		if run.HadPassed {
			return min(br.Spec.Policy.BakeMs, startProbeBake.Milliseconds())
		}
	}
	return br.Spec.Policy.BakeMs
}

// roundOfRun returns the round that has this run, or an error if it has ended.
func (br *Branch) roundOfRun(id string) (*api.CanaryRound, error) {
	for _, round := range br.CanaryRounds {
		if slices.ContainsFunc(round.Sides, func(side *api.CanaryRound_Side) bool { return side.Run.Id == id }) {
			return round, nil
		}
	}
	return nil, rejection.Conflictf("canary run %s has ended", id)
}

// openCanaryRound has the hosts of a round start their builds, both sides at once.
func (br *Branch) openCanaryRound(id string) error {
	round, err := br.roundOfRun(id)
	if err != nil {
		return err
	}
	notReady := func(side *api.CanaryRound_Side) bool { return br.Build(side.Run.Build).GetReady() == nil }
	if round.Sides[0].Run.Opened != nil || slices.ContainsFunc(round.Sides, notReady) {
		return rejection.Conflictf("canary run %s is open already, or a build is not in stores of two regions", id)
	}
	for _, side := range round.Sides {
		side.Run = proto.CloneOf(side.Run)
		side.Run.Opened = br.registry.Now()
	}
	return nil
}

func (br Editor) endCanaryRound(end *api.EndCanaryRound) error {
	round, err := br.roundOfRun(end.Run)
	if err != nil {
		return err
	}
	if len(end.Sides) != len(round.Sides) {
		return rejection.Invalidf("each run of the round needs a result")
	}
	var runs []*api.CanaryRun
	for i, side := range round.Sides {
		run, err := br.endedRun(side, end.Sides[i])
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	if len(runs) > 1 {
		br.setAsidePassElsewhere(runs[0], runs[1])
	}
	br.judgeHosts(round, end, runs)
	for _, run := range runs {
		if run.Commit != "" && run.Result == api.CanaryRun_RESULT_PASSED {
			br.endSpoiling(run.Build)
		}
	}
	if br.recordRound(round, runs); end.Next != nil {
		_ = br.startCanaryRound(end.Next) // If that build has been barred meanwhile, the group is simply left free.
	}
	return nil
}

// endedRun returns a run with its result, if there are grounds for that.
func (br *Branch) endedRun(side *api.CanaryRound_Side, end *api.EndCanaryRound_Side) (*api.CanaryRun, error) {
	healthy, failed := onSide(side, end.HealthyHosts), onSide(side, end.FailedHosts)
	run := proto.CloneOf(side.Run)
	run.Result, run.Reason = end.Result, fleet.Clip(end.Reason, maxFailureBytes)
	run.FailedOn, run.Regions = br.registry.HostNames(failed), br.registry.RegionsOf(failed)
	baked := run.Opened != nil && br.registry.Now().FleetMs >= run.Opened.FleetMs+side.BakeMs
	switch {
	case end.Result == api.CanaryRun_RESULT_PASSED && baked && !healthy.IsEmpty():
		run.Regions = br.registry.RegionsOf(healthy)
	case end.Result == api.CanaryRun_RESULT_FAILED && run.Opened != nil && !failed.IsEmpty():
		run.FailedAtStart = end.FailedAtStart
	case end.Result != api.CanaryRun_RESULT_CANCELLED:
		return nil, rejection.Conflictf("canary run %s has given no grounds for %v", run.Id, end.Result)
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
	return roaring.And(hosts, fleet.Hosts(side.Hosts))
}

// judgeHosts draws from a round what it shows about the hosts and the world, as opposed to its builds. A host on which a sound
// release fails is doubted. If it was not the only host to fail, something that they all need is down.
func (br Editor) judgeHosts(round *api.CanaryRound, end *api.EndCanaryRound, runs []*api.CanaryRun) {
	failed := roaring.New()
	for _, run := range runs {
		failed.Or(br.registry.HostsNamed(run.FailedOn))
	}
	regions, doubted := br.registry.RegionsOf(failed), br.registry.HostsNamed(br.DoubtedHosts)
	e := br.line.Entry(br.CommitByID(cmp.Or(runs[0].Trial, runs[0].Commit)))
	cured := e != nil && e.Fixed // A later commit passes, so whatever these builds lack has gone for good.
	for i, run := range runs {
		switch run.Result {
		case api.CanaryRun_RESULT_PASSED:
			doubted.AndNot(onSide(round.Sides[i], end.Sides[i].HealthyHosts))
			doubted.Or(br.registry.HostsNamed(run.FailedOn))
			// A pass elsewhere counts only if a host could have been borrowed where the incident showed, and none was left.
			noneLeft := br.MayBorrow() && !br.CanaryGroups[len(br.CanaryGroups)-1].Borrowed && !br.incidentShowedIn(regions) &&
				run.Started.FleetMs >= br.hosts.Latest().GetEnding().GetEnded().GetFleetMs()
			if br.incidentShowedIn(run.Regions) || noneLeft || br.CanaryGroups[round.Groups[0]-1].Borrowed {
				br.endIncident(api.Incident_KIND_PROGRAMS, run.Started.FleetMs)
			}
		case api.CanaryRun_RESULT_CANCELLED:
			if run.ControlFails {
				br.beginIncident(api.Incident_KIND_PROGRAMS, run.Reason, br.registry.RegionsOf(br.registry.HostsNamed(run.Hosts)), run.Hosts)
			}
		case api.CanaryRun_RESULT_FAILED:
			passedThere := func(build string) bool { return br.hasPassedTestOf(run, build) }
			sameBytes, trial := run.Commit == "" || passedThere(run.Build), br.OpenRound(run)
			if run.HadPassed = sameBytes || run.Control && trial != nil && passedThere(trial.Control.EarlierBuild); !run.HadPassed || cured {
				continue
			}
			if !sameBytes && br.controlIsSpoilt(run) {
				br.beginSpoiling(trial, run)
				continue
			}
			if failed.GetCardinality() > 1 && !roaring.AndNot(failed, doubted).IsEmpty() {
				reason := fmt.Sprintf("build %s had passed before, and now %s", fleet.Short(run.Build), run.Reason)
				br.beginIncident(api.Incident_KIND_PROGRAMS, reason, regions, br.registry.HostNames(failed))
			}
			doubted.Or(br.registry.HostsNamed(run.FailedOn))
		}
	}
	br.DoubtedHosts = br.registry.HostNames(doubted)
}

// HasNextSettings reports whether a run has the settings that the next build will get.
func (br *Branch) HasNextSettings(run *api.CanaryRun) bool { return run.Settings == br.nextDigest }

// CancelRounds ends every round on the canaries without a result.
func (br Editor) CancelRounds(reason string) {
	for _, round := range slices.Clone(br.CanaryRounds) {
		br.cancelRound(round, reason)
	}
}

// cancelRound ends a round without a result.
func (br Editor) cancelRound(round *api.CanaryRound, reason string) {
	var runs []*api.CanaryRun
	for _, side := range round.Sides {
		run := proto.CloneOf(side.Run)
		run.Result, run.Reason = api.CanaryRun_RESULT_CANCELLED, reason
		runs = append(runs, run)
	}
	br.recordRound(round, runs)
}

// recordRound writes the endings of a round's runs, and frees its groups. No other function writes one.
func (br Editor) recordRound(round *api.CanaryRound, runs []*api.CanaryRun) {
	br.CanaryRounds = slices.DeleteFunc(br.CanaryRounds, func(r *api.CanaryRound) bool { return r == round })
	for _, number := range round.Groups {
		g := br.CanaryGroups[number-1]
		g.PassedRelease, g.Freed = "", br.registry.Now()
		if runs[0].Result == api.CanaryRun_RESULT_PASSED && len(runs) == 1 {
			g.PassedRelease = round.Sides[0].Release.Id
		}
	}
	for _, run := range runs {
		run.Ended = br.registry.Now()
		for i, c := range br.Commits {
			if c.Canary.GetId() == run.Id {
				// The commit may be about to leave the line. If it has left already, a dry run may share it with the real state.
				if br.line.Entry(c) == nil {
					br.Commits[i] = proto.CloneOf(c)
				}
				br.Commits[i].Canary = run
			}
		}
		if result := strings.ToLower(strings.TrimPrefix(run.Result.String(), "RESULT_")); run.Commit != "" && !run.Control && !run.Probe {
			br.Announce(run.Id+"-"+result, &api.Notice{Type: "canary." + result, Commit: run.Commit, Canary: run})
		}
	}
	br.setCanaryRuns(append(br.CanaryRuns, runs...))
	br.takeRuns(runs)
}
