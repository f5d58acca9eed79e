package sim

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file spends a builder's time as package builder does. Each run of the build command takes one of the builder's slots, so a
// round takes two, and a side that fails beside a success is built again alone, unless another builder does that.

const buildFailure = "exit status 1"

// A side is one of a job's trees.
type side struct {
	tree   program.Tree
	recipe program.Recipe
	step   int
	output *build
	failed bool
}

// An attempt is one run of the build command, which has a slot or waits for one.
type attempt struct {
	job   *world.Job
	start func()
}

func (b *builder) Build(job *world.Job) {
	svc, done := b.w.service(job.Service), &api.FinishCommitRequest{}
	b.forgetLastLife()
	b.followBases(job)
	b.traceJob(job, "begun")
	job.OnEnd = func() {
		if slices.ContainsFunc(b.attempts, func(a *attempt) bool { return a.job == job }) {
			b.traceJob(job, "stopped")
			b.free(func(a *attempt) bool { return a.job == job })
		}
	}
	var own, control *side
	checkOut := func() {
		if job.Control != "" {
			control, _ = svc.sideOf(job.Control, job.ControlWithout)
		}
		if own, done.BuiltFrom = svc.sideOf(job.Tip, job.Without); own == nil {
			_, done.ConflictsWith = svc.branch.Undo(svc.branch.Commit(job.Tip), job.Without)
		}
	}
	finish := func() { b.Order(job.Finish(done), func(state.Result) { job.End() }) }
	built := func() {
		if control != nil && control.failed {
			done.ControlFailure = buildFailure
		}
		switch {
		case own.failed:
			done.Failure = buildFailure
			finish()
		case job.PublishControl && !control.failed:
			done.Build, done.ControlBuild = own.output.ID, control.output.ID
			b.publish(job, control.output, func() { b.publish(job, own.output, finish) })
		default:
			done.Build = own.output.ID
			b.publish(job, own.output, finish)
		}
	}
	b.w.inDirector(b.Process, checkOut, func() {
		switch {
		case job.Over:
		case own == nil || job.Control != "" && control == nil: // Git finds a conflict before anything is built.
			done = &api.FinishCommitRequest{Conflicts: true, ConflictsWith: done.ConflictsWith}
			finish()
		case control == nil:
			b.make(job, own, built)
		default:
			b.makeBoth(job, own, control, built)
		}
	})
}

func (b *builder) makeBoth(job *world.Job, own, control *side, then func()) {
	left := 2
	ended := func() {
		switch left--; {
		case left > 0:
		case own.failed == control.failed, own.failed && job.RepeatedElsewhere:
			then()
		case own.failed:
			b.make(job, own, then)
		default:
			b.make(job, control, then)
		}
	}
	b.make(job, control, ended)
	b.make(job, own, ended)
}

// make runs the build command once, when a slot is free. It does not call then if the job is over by that time.
func (b *builder) make(job *world.Job, s *side, then func()) {
	svc, a := b.w.service(job.Service), &attempt{job: job}
	var fate program.Fate
	draw := func() {
		fate = s.tree.Fate(s.recipe, svc.fates, svc.isFirstBuildOf)
		b.w.steps[s.step-1].buildsBegun++
	}
	a.start = func() {
		began, wasDown := b.Now(), job.Lacks(scenario.OfBuilds)
		b.w.inDirector(b.Process, draw, func() {
			b.After(began+fate.Takes-b.Now(), func() {
				if !job.Over {
					s.failed = fate.Failure != nil || wasDown || job.Lacks(scenario.OfBuilds)
					b.w.steps[s.step-1].buildsEnded.Add(1)
					b.free(func(other *attempt) bool { return other == a })
					then()
				}
			})
		})
	}
	if b.attempts = append(b.attempts, a); len(b.attempts) <= world.BuilderSlots {
		a.start()
	}
}

// free ends some attempts, and gives their slots to those that have waited longest.
func (b *builder) free(ends func(*attempt) bool) {
	running := slices.Clone(b.attempts[:min(len(b.attempts), world.BuilderSlots)])
	b.attempts = slices.DeleteFunc(b.attempts, ends)
	for _, a := range b.attempts[:min(len(b.attempts), world.BuilderSlots)] {
		if !slices.Contains(running, a) {
			a.start()
		}
	}
}

func (svc *service) isFirstBuildOf(key string) bool {
	first := !svc.flaked[key]
	svc.flaked[key] = true
	return first
}
