package state

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the record of a service with run.once: see fleet/once.go. A build gets a second permit only after a person has
// asked for one. A run is replaced and never changed, because the goal shares it.

// RunsOnce reports whether the service has run.once. All of its releases then do.
func (svc *Service) RunsOnce() bool { return svc.Spec.Run.GetOnce() }

// HasRun reports whether the run of a release's code is done. Its rollout then succeeds without starting it.
func (svc *Service) HasRun(release *api.Release) bool {
	if c := svc.CommitByID(release.GetCommit()); c != nil && c.Seq <= svc.CommitByID(svc.LostRunsDoneThrough).GetSeq() {
		return true
	}
	return slices.ContainsFunc(namesOfCode(release), func(name string) bool {
		_, found := findDigest(svc.DoneBuilds, name)
		return found
	})
}

func (svc *Service) noteDone(release *api.Release) {
	for _, name := range namesOfCode(release) {
		if offset, found := findDigest(svc.DoneBuilds, name); !found && name != "" {
			svc.DoneBuilds = slices.Insert(svc.DoneBuilds, offset, digestOf(name)...)
		}
	}
}

// namesOfCode returns a release's build, and its tree if it has one, since building that again may give other bytes.
func namesOfCode(release *api.Release) []string {
	if release.GetCommit() == "" {
		return []string{release.GetBuild()}
	}
	return []string{release.Build, fleet.TreeID(&api.Tree{Commit: release.Commit, Without: release.Without})}
}

// PermittedRun returns the run of the running rollout, or nil if that has been permitted none.
func (svc *Service) PermittedRun() *api.SingleRun {
	if r := svc.Running(); r != nil && r.Id == svc.SingleRun.GetRollout() {
		return svc.SingleRun
	}
	return nil
}

// AwaitsResolve reports whether no rollout may start before a person has said what follows the last run.
func (svc *Service) AwaitsResolve() bool { return svc.RunsOnce() && fleet.Unresolved(svc.SingleRun) }

// checkOnceStays refuses a file that would have hosts restart a program that was to run once, or stop one that serves.
func (svc *Service) checkOnceStays(next *api.Run) error {
	hasReleases := svc.Running() != nil || svc.provenSettings() != nil
	if hasReleases && next.GetOnce() != svc.RunsOnce() {
		return reject(Conflict, "run.once cannot change while %s has releases: give the new service another name, or delete this one first", svc.Name())
	}
	return nil
}

// checkNoOpenRun refuses a new rollout while the fate of a run is open.
func (svc *Service) checkNoOpenRun() error {
	switch {
	case svc.AwaitsResolve():
		return reject(Conflict, "%s: first run %s", fleet.DescribeSingleRun(svc.SingleRun), fleet.HowToResolve(svc.Name()))
	case svc.PermittedRun() != nil:
		return reject(Conflict, "%s, and is not to be overtaken: wait for it with `fleetwave watch %s`", fleet.DescribeSingleRun(svc.SingleRun), svc.Name())
	}
	return nil
}

// limitToSingleRun takes all that hosts could start by themselves out of a goal. Every member gets ready for the running rollout's release,
// until one has been permitted to run it.
func (svc *Service) limitToSingleRun(g *api.Goal) {
	if !svc.RunsOnce() {
		return
	}
	g.Stable, g.Fallback, g.OlderGood, g.Assignments, g.SingleRun = nil, nil, nil, nil, svc.SingleRun
	switch r, run := svc.Running(), svc.PermittedRun(); {
	case run != nil:
		g.Assignments = []*api.Assignment{{Release: r.Release, Hosts: fleet.EncodeHosts(roaring.BitmapOf(run.HostNumber))}}
	case len(r.GetWaves()) > 0:
		g.Assignments = []*api.Assignment{{Release: r.Release, AllHosts: true}}
	}
}

func (s *State) permitRun(svc *Service, offer *api.SingleRun) error {
	r, err := s.mayAdvance(svc, offer.Rollout)
	switch {
	case err != nil:
		return err
	case !svc.RunsOnce() || len(r.Waves) == 0 || !Hosts(r.CountedHosts).Contains(offer.HostNumber):
		return reject(Conflict, "rollout %s has no run to give to that host", r.Id)
	case svc.checkNoOpenRun() != nil || svc.HasRun(r.Release):
		return reject(Conflict, "build %s has had its one permit", fleet.Short(r.Release.Build))
	}
	svc.SingleRun = &api.SingleRun{
		Rollout: r.Id, Build: r.Release.Build, Host: s.Host(offer.HostNumber).Name, HostNumber: offer.HostNumber, Ticket: fleet.Line(offer.Ticket, maxSubjectBytes),
		NewestCommit: svc.newerCommit(svc.SingleRun.GetNewestCommit(), r.Release.Commit),
	}
	svc.setCountable(roaring.BitmapOf(offer.HostNumber))
	OpenWave(r).Size = 1
	s.record(byTrain, "permitted %s to run build %s of %s once, in rollout %s", svc.SingleRun.Host, fleet.Short(r.Release.Build), svc.Name(), r.Id)
	return nil
}

func (svc *Service) newerCommit(known, next string) string {
	if next == "" || svc.CommitByID(next).GetSeq() < svc.CommitByID(known).GetSeq() {
		return known
	}
	return next
}

// succeedOnce ends a rollout whose host has proved that the program exited with 0, or whose build has run before.
func (s *State) succeedOnce(svc *Service, cmd *api.Command, proven *roaring.Bitmap) error {
	r, run := svc.Running(), svc.PermittedRun()
	ending := &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: cmd.Decided}
	switch {
	case run != nil && proven.Contains(run.HostNumber):
		ending.Reason, ending.HealthyCount, ending.AllCount = fmt.Sprintf("it ran once, on %s, and exited with 0", run.Host), 1, 1
		r.HostCount = 1 // The host may have been excluded meanwhile.
	case run == nil && svc.HasRun(r.Release):
		ending.Reason = "this code has run before, and was not started again"
	default:
		return reject(Conflict, "no host has proved that the run of rollout %s is done", r.Id)
	}
	svc.noteDone(r.Release)
	s.endInSuccess(svc, ending, false)
	return nil
}

// endSingleRun gives the running rollout's run its result. An ending that the run did not cause itself leaves that unknown, and says so.
func (s *State) endSingleRun(svc *Service, ending *api.Ending) {
	if svc.PermittedRun() == nil {
		return
	}
	run := proto.CloneOf(svc.SingleRun)
	switch {
	case ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		run.Result = api.SingleRun_RESULT_DONE
	case ending.Cause == api.Cause_CAUSE_RUN_FAILED:
		run.Result = api.SingleRun_RESULT_FAILED
	default:
		run.Result = api.SingleRun_RESULT_UNKNOWN
	}
	if svc.SingleRun = run; fleet.Unresolved(run) {
		ending.Reason = fleet.DescribeSingleRun(run) + fleet.Suffix(": ", ending.Reason)
	}
	s.record(byTrain, "noted for %s that %s", svc.Name(), fleet.DescribeSingleRun(run))
}

func (s *State) resolveRun(svc *Service, by string, req *api.ResolveRequest) error {
	switch {
	case req.Result != api.SingleRun_RESULT_DONE && req.Result != api.SingleRun_RESULT_TO_RETRY:
		return reject(Invalid, "say either that the run is done, or that it may be repeated")
	case req.Reason == "":
		return reject(Invalid, "resolving a run needs a reason: say what you have found")
	case !svc.AwaitsResolve():
		return reject(Conflict, "%[1]s has no run that failed or whose outcome is unknown: see `fleetwave status %[1]s`", svc.Name())
	case req.Rollout != svc.SingleRun.Rollout:
		return reject(Conflict, "this order is about rollout %q, and the run that waits is that of rollout %q: see `fleetwave status %s`",
			req.Rollout, svc.SingleRun.Rollout, svc.Name())
	}
	newest, err := svc.newestCommitAfter(req)
	if err != nil {
		return err
	}
	run := proto.CloneOf(svc.SingleRun)
	run.Result, run.ResolvedBy, run.NewestCommit, svc.SingleRun = req.Result, by, newest, run
	if run.Result == api.SingleRun_RESULT_DONE {
		for _, release := range svc.mayHaveBeenRunIn(run) {
			svc.noteDone(release)
		}
		if run.Build == "" {
			svc.LostRunsDoneThrough = run.NewestCommit
		}
	}
	svc.BuildsOfLostRuns = nil
	s.record(by, "resolved for %s that %s%s: %s", svc.Name(), fleet.DescribeSingleRun(run), fleet.Suffix(", through commit ", fleet.Short(req.Through)), req.Reason)
	return nil
}

// newestCommitAfter returns the newest commit that has had a run, once an order is carried out. It refuses to guess how far lost runs got:
// too far would skip a commit's work, and not far enough would repeat it.
func (svc *Service) newestCommitAfter(req *api.ResolveRequest) (string, error) {
	newest := svc.SingleRun.NewestCommit
	coversLostRuns := svc.SingleRun.Build == "" && req.Result == api.SingleRun_RESULT_DONE
	switch {
	case req.Through != "" && !coversLostRuns:
		return "", reject(Invalid, "--through goes only with --done, for runs whose record the controllers have lost")
	case req.Through != "":
		return svc.doneThrough(req.Through)
	case coversLostRuns && svc.Spec.Source != nil && newest == "":
		return "", reject(Conflict, "nothing shows which commits of %[1]s have run: "+
			"name the newest whose work is done with `fleetwave resolve %[1]s --done --through COMMIT`, or give --retry if none has", svc.Name())
	}
	return newest, nil
}

// doneThrough is newestCommitAfter for an order that names a commit.
func (svc *Service) doneThrough(prefix string) (string, error) {
	through, err := svc.FindCommit(prefix)
	if err != nil {
		return "", err
	}
	lastRun := through
	for lastRun != nil && Skipped(lastRun) {
		lastRun = svc.Commit(lastRun.Seq - 1)
	}
	if lastRun != nil && lastRun.Build == "" && !svc.BuildsElsewhere() && svc.MayBuild(lastRun) {
		return "", reject(Conflict, "commit %[1]s has yet to be built again, so a later one with the same bytes would run them: wait for it, with `fleetwave where %[1]s`",
			fleet.Short(lastRun.Id))
	}
	return through.Id, nil
}

// mayHaveBeenRunIn returns the code of a run. If its record is lost, that is every commit up to its newest or, without a branch, every
// build that cannot be shown to have come later.
func (svc *Service) mayHaveBeenRunIn(run *api.SingleRun) (code []*api.Release) {
	if run.Build != "" {
		return []*api.Release{{Build: run.Build}, svc.Rollout(run.Rollout).GetRelease()}
	}
	newestSeq := svc.CommitByID(run.NewestCommit).GetSeq()
	code = append(code, &api.Release{Commit: run.NewestCommit}) // Builders may have yet to see it again.
	for _, build := range svc.BuildsOfLostRuns {
		code = append(code, &api.Release{Build: build})
	}
	for _, b := range svc.Builds {
		if svc.Spec.Source == nil && b.Recovered != nil {
			code = append(code, &api.Release{Build: b.Id})
		}
	}
	for _, c := range svc.Commits {
		if c.Seq <= newestSeq {
			code = append(code, &api.Release{Build: c.Build, Commit: c.Id, Without: c.Without})
		}
	}
	return code
}

// checkOnceAsInGoal refuses to keep a service whose hosts have a goal from a file with another run.once. They would start a migration
// everywhere, or stop a program that serves.
func (svc *Service) checkOnceAsInGoal(last *api.Goal) error {
	ranOnce, served := last.GetSingleRun() != nil || fleet.AssignsSingleRun(last), last.GetStable() != nil
	if changed := (ranOnce && !svc.RunsOnce()) || (served && svc.RunsOnce()); changed && !last.Deleted {
		return reject(Conflict, "run.once of %s has changed since its record: apply its present file first", svc.Name())
	}
	return nil
}

// noteLostRuns comes before a loss is forgotten. Any number of runs may be among the lost decisions, and so may the file that gave the
// service run.once. Only a last goal that is no older than the record, and has no other run, rules that out. Otherwise a person must
// decide before anything runs once.
func (s *State) noteLostRuns(svc *Service, cmd *api.Command) {
	byLeader := cmd.By == "" // It has seen that no relay has a newer goal.
	last := cmd.LastGoal
	if last.GetEpoch() < svc.Loss.KnownEpoch {
		last = nil
	}
	lastRun := last.GetSingleRun()
	noOtherRun := proto.Equal(lastRun, svc.SingleRun) || (lastRun == nil && !svc.RunsOnce())
	if byLeader || (last != nil && noOtherRun) {
		return
	}
	if svc.Running() != nil && svc.RunsOnce() {
		s.endRolledBack(svc, cmd.Decided, api.Cause_CAUSE_RUN_UNKNOWN, fateIsLost)
	}
	svc.SingleRun = &api.SingleRun{
		Result: api.SingleRun_RESULT_UNKNOWN, NewestCommit: lastRun.GetNewestCommit(),
		Ticket: s.newRolloutID(svc.Name()), // No backup has that ticket.
	}
	if lastRun.GetBuild() != "" {
		svc.BuildsOfLostRuns = append(svc.BuildsOfLostRuns, lastRun.Build)
	}
	if svc.Spec.Source == nil {
		for _, b := range svc.Builds {
			svc.BuildsOfLostRuns = append(svc.BuildsOfLostRuns, b.Id)
		}
	}
}
