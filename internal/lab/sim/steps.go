package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// These are as in a real run.
const (
	// slack is how long past a deadline a step goes on waiting.
	slack = 15 * time.Second
	// rolloutsPerWait allows for the rollout that a last commit just missed, its own, and a search for a culprit.
	rolloutsPerWait = 3
	// quiet is how long nothing must happen, after a stream that ends on a fault, for the step to be over.
	quiet = 3 * time.Second
	// unknown is the outcome of a step whose ending was never seen.
	unknown = "unknown"
	forever = 1000 * time.Hour
)

type step struct {
	scenario.Step
	w       *run
	number  int
	service *service // nil for a wait

	imminent               bool
	began, ended, giveUpAt time.Duration

	// Of a ship or a rollback.
	build     *build
	rolloutID string
	refusal   error
	metering  bool
	traffic   network.Traffic
	allStaged time.Duration
	stoppedAt time.Duration

	// Of commits. The first so many plans have been merged.
	plans         []*branch.Plan
	mergeTimes    []time.Duration
	merged        int
	busyAt        time.Duration
	changesSeen   int
	lastUnshipped []int
	buildsBegun   int
	buildsEnded   atomic.Int64
	// written has, by machine, the count of its disk as the step began, and after the step what it wrote meanwhile.
	written map[*swarmsim.Machine]int64
}

// prepare makes the services, and every step's builds.
func (w *run) prepare() (err error) {
	for i := range w.Services {
		svc := &service{Service: &w.Services[i], w: w, starts: map[string]*payload{}, commits: map[string]*commit{}}
		w.services = append(w.services, svc)
		svc.first, _ = svc.next(scenario.Content{Kind: scenario.Fresh}, scenario.Behaviour{Kind: scenario.Healthy}, 0)
		svc.startBranch()
	}
	for i, spec := range w.Steps {
		_, name, _ := spec.Head()
		st := &step{Step: spec, w: w, number: i + 1, service: w.service(name)}
		w.steps = append(w.steps, st)
		if svc := st.service; spec.Ship != nil {
			st.build, err = svc.next(spec.Ship.Content, spec.Ship.Behaviour, st.number)
		} else if spec.Commits != nil {
			err = st.prepareCommits()
		}
		if err != nil {
			return fmt.Errorf("step %d: %w", st.number, err)
		}
	}
	return nil
}

// playSteps starts the steps in order. One with at_s starts then, and any other when all before it have ended.
func (w *run) playSteps() {
	allEnded := func() bool {
		return !slices.ContainsFunc(w.steps, func(st *step) bool { return st.began > 0 && st.ended == 0 })
	}
	for i, st := range w.steps {
		if _, _, at := st.Head(); at != nil {
			w.await(forever, func() bool { return w.Now() >= w.zero+at.Duration() })
		} else {
			w.await(forever, allEnded)
		}
		st.imminent = true
		w.fireDue()
		if i > 0 {
			w.steps[i-1].stopMeter()
		}
		st.start()
	}
	w.await(forever, allEnded)
	w.fireDue()
}

func (st *step) start() {
	w, svc := st.w, st.service
	kind, _, _ := st.Head()
	w.say("step", "number", st.number, "kind", kind)
	w.record(history.Event{Step: &history.Step{Number: st.number}})
	st.began, st.giveUpAt = w.Now(), forever
	if st.metering = st.Ship != nil || st.Rollback != nil; st.metering {
		st.traffic = w.traffic()
	}
	answered := func(rollout string, refusal error) { st.rolloutID, st.refusal = rollout, refusal }

	switch {
	case st.Ship != nil:
		st.giveUpAt = st.began + w.shippersRead(st.build, st.Ship.Shipper) + svc.Deadline.Duration() + slack
		svc.ship(st.build, st.Ship.Shipper, answered)
	case st.Rollback != nil:
		st.giveUpAt = st.began + svc.RollbackDeadline.Duration() + slack
		order := &api.RollbackRequest{Service: svc.Name, Reason: "the scenario says so"}
		if record, _ := w.world.Log.Truth.Service(svc.Name); record.Running() == nil {
			order.Rollout = record.Stable().GetRollout() // The step means it, even just after an automatic rollback.
		}
		w.operator.Order(&api.Command{Key: svc.key(), Service: svc.Name, Kind: &api.Command_Rollback{Rollback: order}},
			func(r state.Result) { answered(r.Rollout, r.Err) })
	case st.Commits != nil:
		st.written = map[*swarmsim.Machine]int64{}
		for _, m := range slices.Concat(w.swarm.Stores, svc.machines()) {
			st.written[m] = m.Written()
		}
		lastMerge := st.began + st.mergeTimes[len(st.mergeTimes)-1]
		st.giveUpAt = lastMerge + (svc.Build + svc.Every).Duration() + rolloutsPerWait*(svc.Deadline.Duration()+slack)
	}
}

// watch ends the step, and its meter, when their time has come.
func (st *step) watch() {
	w := st.w
	st.mergeDue()
	if st.metering && st.Ship != nil {
		st.watchStaging()
	}
	if st.began == 0 || st.ended > 0 || !st.done() && w.Now() < st.giveUpAt {
		return
	}
	st.ended = w.Now()
	for m, before := range st.written {
		st.written[m] = m.Written() - before
	}
	w.record(history.Event{Step: &history.Step{Number: st.number, Ended: true, Outcome: st.outcome()}})
	w.say("step ended", "number", st.number, "outcome", st.outcome(), "after", (st.ended - st.began).Round(ms))
	if st.Rollback != nil && st.refusal == nil {
		w.operator.Order(&api.Command{Service: st.service.Name, Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}},
			func(state.Result) {})
	}
	if st.Rollback != nil {
		st.stopMeter()
	}
}

func (st *step) done() bool {
	switch {
	case st.Wait != nil:
		return st.w.Now() >= st.began+st.Wait.S.Duration()
	case st.Commits != nil:
		return st.commitsDone()
	case st.outcome() == unknown:
		return false
	case st.Ship != nil || st.refusal != nil || st.ended > 0:
		return true
	}
	// A rollback lasts until the hosts are back: a next step that overtook them would leave nothing to measure.
	bad := st.rollout().Release.Build
	return !slices.ContainsFunc(st.service.hosts, func(h *host) bool { return st.service.serves(h, bad) && st.w.reachable(h) })
}

func (st *step) rollout() *shown { return st.service.rollout(st.rolloutID) }

// rollouts are those that the step has brought about so far.
func (st *step) rollouts() (all []*shown) {
	if st.service == nil {
		return nil
	}
	for _, r := range st.service.shown {
		if c := st.service.commits[r.Release.Commit]; r.Id == st.rolloutID || c != nil && c.Step == st.number {
			all = append(all, r)
		}
	}
	return all
}

// builds are what the step is bringing to the hosts.
func (st *step) builds() (all []string) {
	if st.Ship != nil {
		return []string{st.build.ID}
	}
	for _, r := range st.rollouts() {
		if st.Rollback != nil {
			all = append(all, r.Previous.GetBuild())
		} else {
			all = append(all, r.Release.Build)
		}
	}
	return all
}

func (st *step) outcome() string {
	switch {
	case st.Ship == nil && st.Rollback == nil:
		return ""
	case st.refusal != nil:
		return scenario.Refused
	case st.Ship != nil:
		return cmp.Or(st.rollout().outcome(), unknown)
	case st.rollout().undoneAt() > 0:
		return scenario.RolledBack
	}
	return unknown
}

func (st *step) figures(record *result.Record) *result.Step {
	out := &result.Step{Outcome: st.outcome(), Seconds: result.Seconds(st.ended - st.began), Rollout: st.rolloutID}
	out.Kind, out.Service, _ = st.Head()
	if st.refusal != nil {
		out.Reason = st.refusal.Error()
	}
	expect := ""
	switch {
	case st.Ship != nil:
		expect = st.Ship.Expect
		st.measureShip(record, out)
	case st.Rollback != nil:
		expect = st.Rollback.Expect
		st.measureRollback(record, out)
	case st.Commits != nil:
		st.measureCommits(record, out)
	}
	if !scenario.Meets(out.Outcome, expect) {
		st.w.violation("step %d: expected %s, but got %s: %s", st.number, expect, out.Outcome, out.Reason)
	}
	return out
}
