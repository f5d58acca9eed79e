package play

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	readyPoll = 20 * time.Millisecond
	// observationLag is how long after a rollout's ending the probes and the status may still be catching up.
	observationLag = 500 * time.Millisecond
)

// A trigger fires one of the scenario's faults.
type trigger struct {
	r     *run
	index int
	spec  scenario.Fault

	buildReady, culpritNamed atomic.Bool
	first                    sync.Once
	firstAt                  time.Duration
	fired                    atomic.Int32
}

func (t *trigger) run(ctx context.Context) {
	w := t.spec.When
	if w.On == scenario.OnBuildReady {
		t.awaitReady(ctx)
	}
	if w.On == scenario.OnCulpritNamed {
		t.awaitCulprit(ctx)
	}
	if testbed.Await(ctx, t.due) {
		t.fireFirst(ctx)
		for firing := 1; firing < w.Times; firing++ {
			if wait.Sleep(ctx, t.firstAt+time.Duration(firing)*w.Every.Duration()-clock.Boot()) {
				t.fire(ctx, firing)
			}
		}
	}
	<-ctx.Done()
	// Another goroutine may be in the middle of the first firing.
	t.first.Do(func() {})
	switch fired := int(t.fired.Load()); {
	case fired == 0:
		t.r.Violation("fault %d (%s) never fired", t.index+1, t.spec.Do)
	case fired < w.Times:
		t.r.note("fault %d (%s) fired %d times of %d before the steps ended", t.index+1, t.spec.Do, fired, w.Times)
	}
}

// due reports whether the moment of the first firing has come.
func (t *trigger) due() bool {
	w := t.spec.When
	if w.At != nil {
		return clock.Boot() >= t.r.zero+w.At.Duration()
	}
	st := t.r.steps[w.Step-1]
	switch {
	case w.Before:
		return st.imminent.Load()
	case st.began() == 0:
		return false
	case w.After != nil:
		return clock.Boot() >= st.began()+w.After.Duration()
	case w.On == scenario.OnBuildReady:
		return t.buildReady.Load()
	case w.On == scenario.OnCulpritNamed:
		return t.culpritNamed.Load()
	case w.On == scenario.OnRollbackCommitted:
		return slices.ContainsFunc(st.rollouts(), isUndone)
	case w.On == scenario.OnTerminal:
		return st.ended() > 0 || st.spec.Rollback != nil && st.outcome() != unknown ||
			st.spec.Rollback == nil &&
				slices.ContainsFunc(st.rollouts(), func(r testbed.Rollout) bool { return r.GetEnding() != nil })
	case st.service == nil:
		return false
	}
	hosts := len(st.service.CountedHosts())
	if w.HostsSwitchedPercent != nil {
		return len(st.service.Serving(st.builds()...)) >= scenario.Share(hosts, *w.HostsSwitchedPercent)
	}
	return slices.ContainsFunc(st.builds(), func(build string) bool {
		return slices.ContainsFunc(st.service.Holdings(build, st.began()), func(h testbed.Holding) bool {
			return h.Hosts >= scenario.Share(hosts, *w.HostsWithBuildPercent)
		})
	})
}

// awaitReady polls the step's first build until it is ready, since the status does not show that.
func (t *trigger) awaitReady(ctx context.Context) {
	st := t.r.steps[t.spec.When.Step-1]
	for !t.buildReady.Load() && wait.Sleep(ctx, readyPoll) {
		if st.began() > 0 && len(st.builds()) > 0 {
			build, _ := t.r.API.GetBuild(ctx, &api.GetBuildRequest{Build: st.builds()[0]})
			t.buildReady.Store(build.GetReady() != nil)
		}
	}
}

// awaitCulprit polls the step's commits until Fleetwave names one as bad.
func (t *trigger) awaitCulprit(ctx context.Context) {
	c, isCommits := t.r.steps[t.spec.When.Step-1].kind.(*commits)
	for isCommits && !t.culpritNamed.Load() && wait.Sleep(ctx, readyPoll) {
		for _, id := range c.badCommits() {
			answer, _ := t.r.API.GetCommit(ctx, &api.GetCommitRequest{Service: c.service.Name, Commit: id})
			if answer.GetCommit().GetCulpritBecause() != "" {
				t.culpritNamed.Store(true)
			}
		}
	}
}

// fireFirst injects the fault's first firing, or waits for the goroutine that is already doing so.
func (t *trigger) fireFirst(ctx context.Context) {
	t.first.Do(func() {
		t.firstAt = clock.Boot()
		t.fire(ctx, 0)
	})
}

func (t *trigger) fire(ctx context.Context, firing int) {
	r := t.r
	nodes, predrawn := fault.Predrawn(r.Scenario, t.index, firing)
	spec, err := r.Faults.ResolveSides(ctx, t.spec)
	if err == nil && !predrawn {
		nodes, err = r.Faults.Draw(ctx, t.spec, r.Scenario.Rand("fault", t.index, firing))
	}
	if err != nil && ctx.Err() != nil {
		return
	}
	var active *fault.Active
	if err == nil {
		active, err = r.Faults.Inject(spec, nodes)
	}
	if err != nil {
		r.abort(fmt.Errorf("fault %d cannot be applied: %w", t.index+1, err))
		return
	}
	t.fired.Add(1)
	if t.spec.For != nil {
		go func() {
			if wait.Sleep(ctx, t.spec.For.Duration()) {
				if err := active.Undo(); err != nil {
					r.abort(err)
				}
			}
		}()
	}
}

// fireDue returns when every fault whose moment has come is in place, so that none slips into the next step.
func (r *run) fireDue(ctx context.Context) {
	var all sync.WaitGroup
	for _, t := range r.triggers {
		if t.due() {
			all.Go(func() { t.fireFirst(ctx) })
		}
	}
	all.Wait()
}

// fireRemaining briefly waits for the faults that depend on observing the last step, and injects those that become due.
func (r *run) fireRemaining(ctx context.Context) {
	awaitFor(ctx, observationLag, func() bool {
		return !slices.ContainsFunc(r.triggers, func(t *trigger) bool {
			return t.spec.When.At == nil && t.spec.When.After == nil && !t.due()
		})
	})
	r.fireDue(ctx)
}
