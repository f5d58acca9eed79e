// Package play plays a scenario's steps and faults on a testbed, and measures them: it is `fleetwave-lab run`.
package play

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// slack is how long past a deadline a step goes on waiting. After that it waits again only once the faults have been
	// undone.
	slack = 15 * time.Second
	// A payload of up to this size is checked whole at every start, since that takes a few milliseconds.
	cheapCheckBytes = 20e6
)

// A run is one playing of a scenario.
type run struct {
	*Experiment
	// zero is when the scenario's clock started, on the boot clock.
	zero     time.Duration
	steps    []*step
	triggers []*trigger
	// abort ends the run, when the lab cannot do what the scenario says.
	abort context.CancelCauseFunc
}

// Run plays the scenario of the config. Whatever goes wrong once the network is up is a violation in the result, which
// the caller writes.
func Run(ctx context.Context, c testbed.Config) (*result.Result, error) {
	s := c.Scenario
	c.FaultSupport = fault.SupportFor(s)
	c.WholeChecks = c.WholeChecks || slices.ContainsFunc(s.Faults, fault.Damages) ||
		!slices.ContainsFunc(s.Services, func(v scenario.Service) bool { return v.SizeBytes() > cheapCheckBytes })
	r := new(run)
	act := func(e *Experiment) {
		r.Experiment = e
		ctx, r.abort = context.WithCancelCause(ctx)
		defer r.abort(nil)
		r.play(ctx)
		if err := context.Cause(ctx); err != nil {
			r.Violation("the run was cut short: %v", err)
		}
	}
	return Conduct(ctx, c, act, r.measureSteps)
}

func (r *run) measureSteps(record *result.Record) {
	for _, st := range r.steps {
		if st.began() > 0 {
			r.Result.Steps = append(r.Result.Steps, st.figures(record))
		}
	}
}

func (r *run) play(ctx context.Context) {
	if err := errors.Join(r.prepare(), r.setCap(ctx)); err != nil {
		r.abort(err)
		return
	}
	r.zero = r.Mark(history.ClockStarted)
	r.Log.Info("the clock has started")
	busy := machine.MeterCores()

	during, stepsEnded := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.RunClients(during) })
	background.Go(func() { r.watchCap(during) })
	background.Go(func() { r.takeFootprints(during) })
	background.Go(func() { r.RecordUse(during) })

	for _, t := range r.triggers {
		background.Go(func() { t.run(during) })
	}
	var meters sync.WaitGroup
	finishBeside := r.startBeside(ctx)
	r.playSteps(ctx, during, &meters)
	finishBeside()
	r.fireRemaining(during)
	r.Result.CPUBusyPercent = result.Of(busy())
	stepsEnded()
	background.Wait()
	if err := r.Faults.UndoAll(); err != nil {
		r.abort(err)
	}
	r.Mark(history.Healed)

	r.converge(ctx)
	for _, st := range r.steps {
		st.meter.stop(time.Second)
	}
	meters.Wait()
	for _, s := range r.Scenario.Services {
		r.Service(s.Name).RecordFinalState(ctx, s.Deadline.Duration())
	}
}

// playSteps starts the steps in order. One with at_s starts then, and any other when all before it have ended.
func (r *run) playSteps(ctx, during context.Context, meters *sync.WaitGroup) {
	var running sync.WaitGroup
	defer running.Wait()
	for i, st := range r.steps {
		if _, _, at := st.spec.Head(); at != nil {
			wait.Sleep(ctx, r.zero+at.Duration()-clock.Boot())
		} else {
			running.Wait()
		}
		if ctx.Err() != nil {
			return
		}
		st.imminent.Store(true)
		r.fireDue(during)
		if i > 0 {
			r.steps[i-1].meter.stop(0)
		}
		st.start(ctx, meters)
		running.Go(func() {
			st.play(ctx)
			r.fireDue(during)
		})
	}
}

func (r *run) converge(ctx context.Context) {
	r.Log.Info("the steps have ended; waiting for every host to be on its goal")
	var all sync.WaitGroup
	for _, s := range r.Scenario.Services {
		all.Go(func() {
			service := r.Service(s.Name)
			for _, st := range r.steps {
				if st.service == service && st.began() > 0 {
					st.finish(ctx)
				}
			}
			err := service.Converge(ctx, (s.Deadline + s.RollbackDeadline).Duration())
			if err = errors.Join(err, service.RefreshRollouts(ctx)); err != nil && ctx.Err() == nil {
				r.note("%v", err) // The checker decides whether that is a violation.
			}
		})
	}
	all.Wait()
}
