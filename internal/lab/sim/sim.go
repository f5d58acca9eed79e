// Package sim plays a scenario in virtual time: it is `fleetwave-lab sim`.
//
// The fleet is package world's. This package adds package swarmsim's model of links and disks, on which the product's own
// swarm moves the builds, and plays the scenario's steps and faults. internal/lab/README.md lists what that leaves out.
//
// Each region has a clock of its own, and in a large run so has each rack and each relay. They run in parallel, a window
// of time at a time. Between two windows the director runs alone: it plays the steps, causes the faults and tends the
// world. A run depends on the scenario and the Resolution, and on nothing else.
package sim

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/check"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const mode = "sim"

// Run plays the scenario. What goes wrong in it is a violation in the result. An error means that it cannot be simulated.
func Run(s *scenario.Scenario, res Resolution, log *slog.Logger) (*result.Result, []history.Event, error) {
	if err := errors.Join(checkFaults(s), checkBehaviours(s)); err != nil {
		return nil, nil, err
	}
	res = res.orDefault(s)
	w := newRun(res.fold(s), res, log)
	w.result = &result.Result{Scenario: s.Name, Mode: mode, Shaped: true, Hosts: len(s.Fleet.Hosts()), Notes: res.notes(s)}
	if s.Readers.Count+s.Writers.Count > 0 {
		w.note("readers and writers are not simulated")
	}
	w.record(history.Event{At: 1, Begin: &history.Begin{Scenario: w.Scenario, Mode: mode, Shaped: true}})
	if err := w.prepare(); err != nil {
		return nil, nil, err
	}

	w.add(w.Fleet.Nodes())
	if w.warmUp() {
		w.playSteps()
		w.converge()
	}
	w.record(history.Event{Phase: history.Finished})

	events := w.events
	for _, site := range w.sites {
		events = append(events, site.events...)
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	record := result.NewRecord(events)
	for _, st := range w.steps {
		if st.began > 0 {
			w.result.Steps = append(w.result.Steps, st.figures(record))
		}
	}
	check.Judge(events, w.result)
	return w.result, events, nil
}

// warmUp has every service running its first build. The bytes are on the disks already, and there are no bakes.
func (w *run) warmUp() bool {
	for _, svc := range w.services {
		w.checkSetUp(w.world.Log.Insert(svc.definition(false)))
		for _, m := range slices.Concat(w.swarm.Stores, svc.machines()) {
			m.Put(svc.first.Build, 0, svc.first.Pieces)
		}
		svc.ship(svc.first, scenario.Shipper{}, func(string, error) {})
	}
	if !w.await(warmUpLimit, w.onGoal) {
		w.violation("the first builds were not running after %v", warmUpLimit)
		return false
	}
	for _, svc := range w.services {
		w.operator.Order(svc.definition(true), func(r state.Result) { w.checkSetUp(r.Err) })
	}
	w.await(warmUpPause, func() bool { return false })
	w.zero = w.Now()
	w.record(history.Event{Phase: history.ClockStarted})
	return true
}

const (
	warmUpLimit = 5 * time.Minute
	// warmUpPause lets the permits of the warm-up run out, and the leader hear every host.
	warmUpPause = 6 * time.Second
)

// converge undoes the faults, and waits for every host to be on its goal.
func (w *run) converge() {
	w.heal()
	w.record(history.Event{Phase: history.Healed})
	var limit time.Duration
	for _, svc := range w.services {
		limit = max(limit, (svc.Deadline + svc.RollbackDeadline).Duration())
	}
	converged := func() bool {
		return !slices.ContainsFunc(w.steps, func(st *step) bool { return !st.done() }) && w.onGoal()
	}
	if !w.await(limit, converged) && !w.onGoal() {
		w.violation("P6: some hosts were not on their goal %v after the last fault was undone", limit)
	}
	for _, st := range w.steps {
		st.stopMeter()
	}
}

func (w *run) onGoal() bool {
	for _, svc := range w.services {
		record, err := w.world.Log.Truth.Service(svc.Name)
		if err != nil || record.Stable() == nil || record.Running() != nil {
			return false
		}
		// The search begins where it last ended, since this is asked after every window and that host is likely still off.
		for range svc.hosts {
			p := svc.hosts[svc.offGoal].Serving(svc.Name)
			if !p.GetHealthy() || p.Release.Id != record.Stable().Id {
				return false
			}
			svc.offGoal = (svc.offGoal + 1) % len(svc.hosts)
		}
		if slices.ContainsFunc(svc.canaries, func(h *host) bool { return !svc.serves(h, record.Stable().Build) }) {
			return false
		}
	}
	return true
}
