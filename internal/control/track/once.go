package track

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the record of a service with run.once: see fleet/once.go. A build gets a second permit only after a person has
// asked for one. A run is replaced and never changed, because the goal shares it.

const (
	// runsOnceFrom is the version of the state from which a file may have run.once. An older leader would start it on every host.
	runsOnceFrom = 4
	// doneDigestBytes is how much the record keeps of each build and commit whose run is done.
	doneDigestBytes = 12
	maxTicketBytes  = 64
	// skippedPrefix marks a build among those that was started, and then skipped.
	skippedPrefix = "skipped "
	// stopSlack allows for a host that is slow to kill a program, and for its clock.
	stopSlack = 15 * time.Second
)

// HasRun reports whether the run of a release's code is done. Its rollout then succeeds without starting it.
func (tr *Track) HasRun(release *api.Release) bool {
	return tr.CommitByID(release.Commit).GetWaiver().GetDone() || tr.isDone(release.Commit) || tr.isDone(release.Build) && !tr.bringsBack(release)
}

// bringsBack reports whether a new commit has the bytes of a run that another has followed. It may be a revert, which must not run, or be
// meant to do again what the other has undone.
func (tr *Track) bringsBack(release *api.Release) bool {
	if !tr.isDone(release.Build) {
		return release.Commit != "" && tr.isDone(skippedPrefix+release.Build)
	}
	return release.Commit != "" && tr.Stable() != nil && tr.Stable().Build != release.Build
}

// MustAskToRepeat reports whether a person has yet to say if such a commit is to run, or one that the branch has a doubt about.
func (tr *Track) MustAskToRepeat(release *api.Release) bool {
	mayRepeat := tr.SingleRun.GetResult() == api.SingleRun_RESULT_TO_RETRY && tr.SingleRun.Build == release.Build
	inDoubt := tr.bringsBack(release) || tr.CommitByID(release.Commit).GetRunDoubt() != api.RunDoubt_RUN_DOUBT_UNSPECIFIED
	return tr.RunsOnce() && tr.PermittedRun() == nil && inDoubt && !tr.HasRun(release) && !mayRepeat
}

func (tr *Track) isDone(name string) bool {
	_, _, found := tr.findDone(name)
	return found
}

// namesOfCode returns a release's build, and its commit if it has one, since building that again may give other bytes.
func namesOfCode(release *api.Release) []string {
	return slices.DeleteFunc([]string{release.Build, release.Commit}, func(name string) bool { return name == "" })
}

func (tr *Track) findDone(name string) (digest []byte, offset int, found bool) {
	sum := sha256.Sum256([]byte(name))
	digest = sum[:doneDigestBytes]
	i, found := sort.Find(len(tr.DoneRuns)/doneDigestBytes, func(i int) int {
		return bytes.Compare(digest, tr.DoneRuns[i*doneDigestBytes:][:doneDigestBytes])
	})
	return digest, i * doneDigestBytes, found
}

func (tr Editor) noteDone(release *api.Release) { tr.remember(namesOfCode(release)...) }

func (tr Editor) remember(names ...string) {
	for _, name := range names {
		if digest, offset, found := tr.findDone(name); !found {
			tr.DoneRuns = slices.Concat(tr.DoneRuns[:offset], digest, tr.DoneRuns[offset:])
		}
	}
}

// PermittedRun returns the run of the running rollout, or nil if that has been permitted none.
func (tr *Track) PermittedRun() *api.SingleRun {
	if r := tr.Running(); r != nil && r.Id == tr.SingleRun.GetId() {
		return tr.SingleRun
	}
	return nil
}

// AwaitsResolve reports whether no rollout may start before a person has said what follows the last run.
func (tr *Track) AwaitsResolve() bool { return tr.RunsOnce() && fleet.Unresolved(tr.SingleRun) }

// CheckOnceInFile refuses a file with run.once that some controller would misread.
func CheckOnceInFile(spec *api.Service, version uint32) error {
	if spec.Run.GetOnce() && version < runsOnceFrom {
		return rejection.Conflictf("run.once needs every controller to be upgraded first. If the fleet has only just been created, try again in a second")
	}
	return nil
}

// checkOnceStays refuses a file that would have hosts restart a program that was to run once, or stop one that serves.
func (tr *Track) checkOnceStays(next *api.Run) error {
	hasReleases := tr.Running() != nil || tr.Stable() != nil || tr.AwaitsResolve() && !tr.Deleted
	if hasReleases && next.GetOnce() != tr.RunsOnce() {
		return rejection.Conflictf("run.once cannot change once %s has had a release: give the new service another name, or delete this one first", tr.Name())
	}
	return nil
}

// checkSuitsOnce refuses the commands that would have hosts of a service with run.once run anything out of turn.
func (tr *Track) checkSuitsOnce(cmd *api.Command) error {
	if !tr.RunsOnce() {
		return nil
	}
	switch cmd.Kind.(type) {
	case *api.Command_Rollback:
		return tr.errNoRollback()
	case *api.Command_Pin, *api.Command_Hotfix, *api.Command_Restart, *api.Command_StartCanaryRound:
		return rejection.Conflictf("%s has run.once, so its hosts run only the commits of its branch, each in its turn", tr.Name())
	}
	return nil
}

func (tr *Track) errNoRollback() error {
	return rejection.Conflictf("%[1]s has run.once, and no rollback can undo what a run has done: merge a commit that does. "+
		"`fleetwave abort %[1]s` stops a run, and `fleetwave freeze %[1]s` the next", tr.Name())
}

// checkMayRun refuses a new rollout while the fate of a run is open, and one that is out of turn.
func (tr *Track) checkMayRun(release *api.Release) error {
	switch {
	case tr.AwaitsResolve():
		return rejection.Conflictf("%s: first run %s", fleet.DescribeSingleRun(tr.SingleRun), fleet.HowToResolve(tr.Name(), tr.SingleRun))
	case tr.PermittedRun() != nil:
		return rejection.Conflictf("%s, and is not to be overtaken: wait for it with `fleetwave watch %s`", fleet.DescribeSingleRun(tr.SingleRun), tr.Name())
	case tr.SingleRun.GetResult() == api.SingleRun_RESULT_SKIPPED && tr.SingleRun.Build == release.Build && !tr.HasRun(release):
		return rejection.Conflictf("%s, and this build is the same", fleet.DescribeSingleRun(tr.SingleRun))
	}
	return tr.CheckTurn(release)
}

// LimitToSingleRun takes all that hosts could start by themselves out of a goal. Every member gets ready for the running rollout's
// release, until one has been permitted to run it.
func (tr *Track) LimitToSingleRun(g *api.Goal) *api.Goal {
	if !tr.RunsOnce() {
		return g
	}
	g.Stable, g.Fallback, g.OlderGood, g.Assignments, g.SingleRun = nil, nil, nil, tr.drainAssignments(), tr.SingleRun
	switch r, run := tr.Running(), tr.PermittedRun(); {
	case run != nil:
		g.Assignments = append(g.Assignments, &api.Assignment{Release: r.Release, Hosts: fleet.EncodeHosts(roaring.BitmapOf(run.HostNumber))})
	case len(r.GetWaves()) > 0:
		g.Assignments = append(g.Assignments, &api.Assignment{Release: r.Release, Hosts: r.CountedHosts})
	}
	return g
}

func (tr Editor) permitRun(offer *api.SingleRun) error {
	r, err := tr.mayAdvance(offer.Id)
	switch {
	case err != nil:
		return err
	case !tr.RunsOnce() || len(r.Waves) == 0 || !fleet.Hosts(r.CountedHosts).Contains(offer.HostNumber) || tr.DueRollback != nil:
		return rejection.Conflictf("rollout %s has no run to give to that host", r.Id)
	case tr.AwaitsResolve() || tr.PermittedRun() != nil || tr.HasRun(r.Release) || tr.MustAskToRepeat(r.Release):
		return rejection.Conflictf("build %s has had its one permit", fleet.Short(r.Release.Build))
	}
	tr.SingleRun = &api.SingleRun{
		Id: r.Id, Build: r.Release.Build, Commit: r.Release.Commit,
		Host: tr.registry.Host(offer.HostNumber).Name, HostNumber: offer.HostNumber, Ticket: fleet.Line(offer.Ticket, maxTicketBytes),
		AllowedMs: fleet.TimeAllowed(r.Policy).Milliseconds(),
	}
	tr.SingleRun.OverByFleetMs = tr.overBy(tr.SingleRun.AllowedMs, r.Release.Run)
	OpenWave(r).Size = 1
	tr.registry.Record(orders.ByTrain, "permitted %s to run build %s of %s once, in rollout %s%s",
		tr.SingleRun.Host, fleet.Short(r.Release.Build), tr.Name(), r.Id, fleet.Suffix(", for commit ", fleet.Short(r.Release.Commit)))
	return nil
}

// overBy returns the fleet time by which a run that has been permitted by now has been stopped.
func (tr *Track) overBy(allowedMs int64, run *api.Run) int64 {
	return tr.registry.Now().FleetMs + allowedMs + run.GetDrainMs() + stopSlack.Milliseconds()
}

// succeedOnce ends a rollout whose host has proved that the program exited with 0, or whose code has run before.
func (tr Editor) succeedOnce(cmd *api.Command, proven *roaring.Bitmap) error {
	r, run := tr.Running(), tr.PermittedRun()
	ending := &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: cmd.Decided}
	switch {
	case run != nil && proven.Contains(run.HostNumber):
		ending.Reason, ending.HealthyCount, r.HostCount = fmt.Sprintf("it ran once, on %s, and exited with 0", run.Host), 1, 1
	case run == nil && tr.HasRun(r.Release):
		ending.Reason = "this code has run before, and was not started again"
	default:
		return rejection.Conflictf("no host has proved that the run of rollout %s is done", r.Id)
	}
	tr.noteDone(r.Release)
	if tr.end(ending); !tr.recordRotation(r) {
		tr.recordSuccess(r)
	}
	tr.markShipped(r)
	return nil
}

// endSingleRun gives the running rollout's run its result. An ending that the run did not cause itself leaves that unknown, and says so.
func (tr Editor) endSingleRun(ending *api.Ending) {
	if tr.RunsOnce() {
		tr.Recalls = nil // There is nothing to go back to.
	}
	if r := tr.Running(); ending.Cause == api.Cause_CAUSE_RUN_UNKNOWN && tr.MustAskToRepeat(r.Release) {
		tr.SingleRun = &api.SingleRun{Id: r.Id, Build: r.Release.Build, Commit: r.Release.Commit, Repeats: true, Doubt: tr.CommitByID(r.Release.Commit).GetRunDoubt()}
	}
	if tr.PermittedRun() == nil {
		return
	}
	run := proto.CloneOf(tr.SingleRun)
	switch {
	case ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		run.Result, run.OverByFleetMs = api.SingleRun_RESULT_DONE, 0
	case ending.Cause == api.Cause_CAUSE_RUN_FAILED:
		run.Result, run.OverByFleetMs = api.SingleRun_RESULT_FAILED, 0
	default:
		run.Result = api.SingleRun_RESULT_UNKNOWN
	}
	if tr.SingleRun = run; fleet.Unresolved(run) {
		ending.Reason = fleet.DescribeSingleRun(run) + fleet.Suffix(": ", ending.Reason)
	}
	tr.registry.Record(orders.ByTrain, "noted for %s that %s", tr.Name(), fleet.DescribeSingleRun(run))
}

// LoseRuns has a person decide before anything runs once, since any number of runs may be missing from the record. last is the newest
// that hosts had heard of, and may be nil. No run may be under way. The mark outlasts a deletion of the service.
func (tr Editor) LoseRuns(last *api.SingleRun) {
	if last.GetResult() == api.SingleRun_RESULT_DONE && !last.Lost {
		tr.noteDone(&api.Release{Build: last.Build, Commit: last.Commit})
	}
	atWork := cmp.Or(last, tr.SingleRun)
	tr.SingleRun = &api.SingleRun{
		Id: tr.NewRolloutID("lost runs"), Lost: true, Result: api.SingleRun_RESULT_UNKNOWN, Build: last.GetBuild(), Commit: last.GetCommit(),
	}
	if atWork.GetOverByFleetMs() != 0 { // The fleet's clock has gone back with the record, so its time begins anew.
		tr.SingleRun.Host, tr.SingleRun.HostNumber, tr.SingleRun.AllowedMs = atWork.Host, atWork.HostNumber, atWork.AllowedMs
		tr.SingleRun.OverByFleetMs = tr.overBy(atWork.AllowedMs, tr.Spec.Run)
	}
}
