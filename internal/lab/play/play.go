// Package play plays a scenario's steps and faults on a testbed, and measures them: it is `fleetwave-lab run`.
package play

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/check"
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
	*testbed.Bed
	faults *fault.Injector
	// zero is when the scenario's clock started, on the boot clock.
	zero     time.Duration
	steps    []*step
	triggers []*trigger
	// abort ends the run, when the lab cannot do what the scenario says.
	abort context.CancelCauseFunc

	mu     sync.Mutex
	result *result.Result
}

// Run plays the scenario of the config. Whatever goes wrong once the network is up is a violation in the result, which
// the caller writes.
func Run(ctx context.Context, c testbed.Config) (*result.Result, error) {
	s := c.Scenario
	c.Gear = fault.Gear(s)
	c.WholeChecks = c.WholeChecks || slices.ContainsFunc(s.Faults, fault.Damages) ||
		!slices.ContainsFunc(s.Services, func(v scenario.Service) bool { return v.SizeBytes() > cheapCheckBytes })
	r := &run{result: &result.Result{
		Scenario: s.Name, Mode: "real", Shaped: c.Sandbox.UnshapedBecause == "", Hosts: len(s.Fleet.Hosts()),
	}}
	if !r.result.Shaped {
		r.note("links were not limited or delayed, because %s", c.Sandbox.UnshapedBecause)
	}
	var err error
	if r.Bed, err = testbed.Open(ctx, c); errors.Is(err, machine.ErrNoNamespaces) {
		return nil, err
	} else if err != nil {
		r.violation("the fleet did not start: %v", err)
		return r.result, nil
	}
	r.faults = fault.New(r.Bed)

	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	r.play(ctx)
	if err := context.Cause(ctx); err != nil {
		r.violation("the run was cut short: %v", err)
	}
	r.result.AgentPeakRSSMB = *result.Of(float64(r.Usage().PeakRSSBytes) / 1e6)
	r.result.ProbeRequests = r.ProbeRequests()
	r.Mark(history.Finished)
	if err := r.Close(); err != nil {
		return nil, err
	}
	events, err := history.Read(c.Out)
	if err != nil {
		return nil, err
	}
	record := result.NewRecord(events)
	for _, st := range r.steps {
		if st.began() > 0 {
			r.result.Steps = append(r.result.Steps, st.figures(record))
		}
	}
	// On separate machines this is only the driver's part of the history.
	if c.Apart == nil {
		check.Judge(events, r.result)
	}
	return r.result, nil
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
	background.Go(func() { r.read(during) })
	background.Go(func() { r.watchCap(during) })
	background.Go(func() { r.takeFootprints(during) })
	background.Go(func() { r.Write(during, r.Scenario.Writers) })
	for _, t := range r.triggers {
		background.Go(func() { t.run(during) })
	}
	var meters sync.WaitGroup
	r.playSteps(ctx, during, &meters)
	r.lastCall(during)
	r.result.CPUBusyPercent = result.Of(busy())
	stepsEnded()
	background.Wait()
	if err := r.faults.UndoAll(); err != nil {
		r.abort(err)
	}
	r.Mark(history.Healed)

	r.converge(ctx)
	for _, st := range r.steps {
		st.meter.stop(time.Second)
	}
	meters.Wait()
	for _, s := range r.Scenario.Services {
		r.Service(s.Name).Survey(ctx, s.Deadline.Duration())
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
					st.settle(ctx)
				}
			}
			err := service.Converge(ctx, (s.Deadline + s.RollbackDeadline).Duration())
			if err = errors.Join(err, service.Sweep(ctx)); err != nil && ctx.Err() == nil {
				r.note("%v", err) // The checker judges it.
			}
		})
	}
	all.Wait()
}

func (r *run) read(ctx context.Context) {
	if people := r.Scenario.Readers; people.Count > 0 {
		took, failures := r.Read(ctx, people)
		r.result.Readers = &result.Readers{Requests: len(took), Failures: failures, Seconds: result.SpreadOf(took)}
	}
}

func (r *run) violation(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Violations = append(r.result.Violations, fmt.Sprintf(format, args...))
}

func (r *run) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}
