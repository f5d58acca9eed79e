package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// buildOutputs has a world's builder make bytes that depend on source.output, and fail if that is "absent".
func (w *world) buildOutputs() {
	w.afterStep = func() {
		job := w.leader.Claim(w.Stamp(), "builder-a")
		if job == nil {
			return
		}
		done := &api.FinishCommitRequest{Failure: "there is no such output"}
		if output := job.Service.Source.Output; output != "absent" {
			done = &api.FinishCommitRequest{Build: w.Publish(job.Tree.Commit + " " + output)}
		}
		w.FinishJob("builder-a", job, done)
	}
}

func (w *world) untilStableIs(word string) {
	w.T.Helper()
	w.runUntil(word+" being stable", func() bool { return w.Svc().Stable().Build == statetest.BuildID(word) })
}

func TestANewOutputShipsOnceWithoutANewCommit(t *testing.T) {
	for name, waitFor := range map[string]func(*world) bool{
		"when all is quiet": func(w *world) bool { return w.Svc().CommitByID("flags").ShippedIn != "" },
		"during a rollout":  func(w *world) bool { return w.Svc().Running() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.buildOutputs()
			w.merge("flags")
			w.runUntil("the time for the change", func() bool { return waitFor(w) })
			w.applyChange(func(s *api.Service) { s.Source.Output = "production" })
			w.untilStableIs("flags production")
			if w.runFor(time.Minute); len(w.Svc().Rollouts) != 3 || w.waitingFor() != "" {
				t.Errorf("there have been %d rollouts, and the train waits for %q", len(w.Svc().Rollouts), w.waitingFor())
			}
		})
	}
}

func TestALiveCommitIsNotBlamedForAnOutputThatItLacks(t *testing.T) {
	w := newWorld(t)
	w.buildOutputs()
	w.merge("flags")
	w.untilShipped("flags")
	w.applyChange(func(s *api.Service) { s.Source.Output = "absent" })
	if w.runFor(time.Minute); w.Svc().CommitByID("flags").Trial != nil || w.stageOf("flags") != fleet.CommitLive || w.waitingFor() == "" {
		t.Errorf("the commit is %v, and the train waits for %q", w.Svc().CommitByID("flags"), w.waitingFor())
	}
	w.applyChange(func(s *api.Service) { s.Source.Output = "production" })
	w.untilStableIs("flags production")
}

// buildUnclearly has a world's builder fail some trees, without being able to tell whose fault that is.
func (w *world) buildUnclearly(fails func(tree) bool) {
	w.failsToBuild = fails
	w.afterStep = func() {
		job := w.leader.Claim(w.Stamp(), "builder-a")
		if job == nil {
			return
		}
		done := &api.FinishCommitRequest{}
		if wanted := w.treeAt(job.Tree.Commit, job.LeaveOut); fails(wanted) {
			done.Failure, done.Unclear = "the disk is full", true
		} else {
			done.Build = w.Publish(strings.Join(wanted, " "))
			w.trees[done.Build] = wanted
		}
		if job.Control != "" && fails(w.treeAt(job.Control, job.ControlLeaveOut)) {
			done.ControlFailure, done.ControlUnclear = "the disk is full", true
		}
		w.FinishJob("builder-a", job, done)
	}
}

func TestAnUnclearFailureCountsOnlyBesideAControlThatBuilds(t *testing.T) {
	t.Run("the commit fills the disk", func(t *testing.T) {
		w := newWorld(t)
		w.buildUnclearly(tree.hasBad)
		w.merge("bad sound")
		w.wantLive("sound", time.Minute)
	})
	t.Run("the disk is full", func(t *testing.T) {
		w := newWorld(t)
		full := w.until(2 * time.Minute)
		w.buildUnclearly(func(tree) bool { return full() })
		w.merge("sound")
		w.runFor(time.Minute)
		if c := w.Svc().CommitByID("sound"); c.BuildFailure != "" || c.Trial.GetLosses() > 0 || len(w.Svc().Incidents) > 0 || w.stageOf("sound") == fleet.CommitFailed {
			t.Errorf("the commit is %v, and the incidents are %v", c, w.Svc().Incidents)
		}
		w.wantLive("sound", 3*time.Minute)
	})
}
