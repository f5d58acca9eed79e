package rollout_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// pileUp merges commits and says that each was built, which would take minutes through the log. Only the last keeps its build.
func (r *rig) pileUp(commits int) {
	var ids []string
	for i := range commits {
		ids = append(ids, statetest.BuildID(fmt.Sprint("commit", i))[:40])
	}
	r.Merge(ids...)
	for _, id := range ids[:commits-1] {
		r.Svc().CommitByID(id).Results = []*api.BuildResult{{Builder: "builder", Ended: r.Stamp(), Build: statetest.BuildID(id)}}
	}
	r.Built(ids[commits-1])
}

func freezeOrder() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a long weekend"}}}
}

// leastTime returns the shortest of some runs, which says little about how busy the machine is.
func leastTime(runs int, f func()) time.Duration {
	least := time.Duration(math.MaxInt64)
	for range runs {
		began := time.Now()
		f()
		least = min(least, time.Since(began))
	}
	return least
}

func TestIdleBuildersDoNotGoThroughTheWaitingCommits(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Must(freezeOrder())
	r.pileUp(50_000)
	entry := leastTime(3, func() { r.Must(freezeOrder()) })
	polls := leastTime(10, func() {
		for i := range 24 {
			builder := fmt.Sprint("builder-", i)
			if c := r.leader.Claim(r.Stamp(), builder).GetCommit(); c != nil || r.leader.ClaimRevert(r.Stamp(), builder) != nil {
				t.Fatalf("%s was given work: %v", builder, c)
			}
		}
	})
	if polls > entry/10 { // It is usually a thousandth.
		t.Errorf("one entry takes %v, and a poll by each of 24 builders %v", entry, polls)
	}
}

// The dry run of a command goes through every waiting commit, and a rollback waits many steps for its permits to run out.
func TestALongQueueIsNotGoneThroughAtEveryStep(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("good", "bad")
	r.Must(freezeOrder())
	r.pileUp(49_000)
	allocations := func(f func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		return after.Mallocs - before.Mallocs
	}
	order := rollback()
	order.Service = service
	dryRun := allocations(func() { r.Revokes(order) })
	r.granted(r.Svc().Stable())
	r.order(order)
	began := r.Time
	all := allocations(func() { r.runUntil("the rollback", func() bool { return r.Svc().Stable().Commit == "good" }) })
	if all > 8*dryRun || r.Time-began > 4*time.Second {
		t.Errorf("the rollback took %v, and as much work as %d dry runs", r.Time-began, all/dryRun)
	}
}

func TestAServiceWithTheLongestQueueStillShips(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Must(freezeOrder())
	r.pileUp(50_000)
	r.Must(thawOrder())
	if r.runFor(time.Minute); r.Svc().Stable().Commit != r.Svc().Head {
		t.Errorf("the service waits for %s", r.waitingFor())
	}
}

func TestAFullQueueTakesMoreCommitsOnlyIfItCannotShipWithoutThem(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Must(freezeOrder())
	r.pileUp(49_999)
	r.Merge("culprit")
	fix := &api.Command{Service: service, By: "builder", Kind: &api.Command_ObserveCommits{
		ObserveCommits: &api.ObserveCommitsRequest{After: "culprit", Commits: []*api.Commit{{Id: "fix"}}},
	}}
	if r.Do(fix); r.Svc().Head != "culprit" {
		t.Error("a full queue that may yet ship took another commit")
	}
	r.FailedOn("builder", "culprit")
	if r.Do(fix); r.Svc().Head != "fix" {
		t.Error("a full queue that ends in a failure did not take its fix")
	}
}

func TestAFullQueueTakesWhatAThawWaitsForAndAForcePush(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	r.shipEach("good", "bad")
	r.order(rollback())
	r.runUntil("the rollback", func() bool { return r.Svc().Stable().Commit == "good" })
	r.mergeRevert("undo", "bad")
	r.pileUp(49_998)
	observe := func(seen *api.ObserveCommitsRequest) {
		seen.After = r.Svc().Head
		r.Do(&api.Command{Service: service, By: "builder", Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	}
	fork := r.Svc().Commits[len(r.Svc().Commits)-2].Id
	if observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: fork, Commits: []*api.Commit{{Id: "amended"}}}); r.Svc().Head != "amended" {
		t.Error("a commit that a force push has removed may still ship")
	}
	r.Must(thawOrder())
	if observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "fix"}}}); r.Svc().Head != "fix" {
		t.Error("the queue refuses commits, and the train waits until the whole branch has been read")
	}
}
