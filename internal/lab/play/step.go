package play

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A kind implements one kind of step.
type kind interface {
	// act does the step, and returns when it has ended or the lab has waited long enough.
	act(ctx context.Context)
	// finish is called once the faults are undone, and waits for whatever act gave up on.
	finish(ctx context.Context)
	// rollouts are those that the step has brought about so far, and builds are what it is bringing to the hosts.
	rollouts() []testbed.Rollout
	builds() []string
	// outcome is empty for a kind that has none.
	outcome() string
	// measure fills in the step's figures, and reports a violation if its outcome is not the expected one.
	measure(*result.Record, *result.Step)
}

type step struct {
	*run
	kind
	number  int
	spec    scenario.Step
	service *testbed.Service // nil for a wait
	meter   *meter           // nil unless the step moves one build

	imminent         atomic.Bool
	beganAt, endedAt atomic.Int64
}

// prepare makes every step's program beforehand, so that no step waits for the lab.
func (r *run) prepare() error {
	var packs []func() error
	for i, spec := range r.Scenario.Steps {
		_, service, _ := spec.Head()
		st := &step{run: r, number: i + 1, spec: spec, service: r.Service(service)}
		switch {
		case spec.Ship != nil:
			s := &ship{step: st}
			recipe := st.service.Next(spec.Ship.Content, spec.Ship.Behaviour)
			st.kind, packs = s, append(packs, func() (err error) {
				if s.bundle, err = st.service.Pack(recipe, st.number); err == nil {
					s.bundle.Shipper = spec.Ship.Shipper
				}
				return err
			})
		case spec.Commits != nil:
			st.kind = newCommits(st)
		case spec.Rollback != nil:
			st.kind = &rollback{step: st}
		default:
			st.kind = pause{spec.Wait.S}
		}
		r.steps = append(r.steps, st)
	}
	for i, spec := range r.Scenario.Faults {
		r.triggers = append(r.triggers, &trigger{r: r, index: i, spec: spec})
	}
	return testbed.Each(packs, func(pack func() error) error { return pack() })
}

// began and ended return when the step began and ended, or 0 if it has not yet.
func (st *step) began() time.Duration { return time.Duration(st.beganAt.Load()) }
func (st *step) ended() time.Duration { return time.Duration(st.endedAt.Load()) }

func (st *step) start(ctx context.Context, meters *sync.WaitGroup) {
	if st.spec.Ship != nil || st.spec.Rollback != nil {
		st.meter = newMeter(ctx, st)
		defer meters.Go(st.meter.run)
	}
	now := clock.Boot()
	st.beganAt.Store(int64(now))
	st.Recorder.Record(history.Event{At: now, Step: &history.Step{Number: st.number}})
	kind, _, _ := st.spec.Head()
	st.Log.Info("step", "number", st.number, "kind", kind)
}

func (st *step) play(ctx context.Context) {
	st.act(ctx)
	st.endedAt.Store(int64(clock.Boot()))
	st.Recorder.Record(history.Event{Step: &history.Step{Number: st.number, Ended: true, Outcome: st.outcome()}})
	st.Log.Info("step ended", "number", st.number, "outcome", st.outcome(), "after",
		(st.ended() - st.began()).Round(time.Millisecond))
}

func (st *step) figures(record *result.Record) *result.Step {
	out := &result.Step{Outcome: st.outcome(), Seconds: result.Seconds(st.ended() - st.began())}
	out.Kind, out.Service, _ = st.spec.Head()
	st.measure(record, out)
	return out
}

func (st *step) expect(expect, reason string) {
	if !scenario.Meets(st.outcome(), expect) {
		st.Violation("step %d: expected %s, but got %s: %s", st.number, expect, st.outcome(), reason)
	}
}

// patience bounds the wait for one rollout's ending.
func (st *step) patience() time.Duration { return st.service.Deadline.Duration() + slack }

// awaitFor reports whether a cheap condition came to hold in time.
func awaitFor(ctx context.Context, timeout time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return testbed.Await(ctx, holds)
}

type pause struct{ s scenario.Seconds }

func (w pause) act(ctx context.Context)            { wait.Sleep(ctx, w.s.Duration()) }
func (pause) finish(context.Context)               {}
func (pause) rollouts() []testbed.Rollout          { return nil }
func (pause) builds() []string                     { return nil }
func (pause) outcome() string                      { return "" }
func (pause) measure(*result.Record, *result.Step) {}
