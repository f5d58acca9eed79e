// Package chaos injects random faults into a fleet of real processes while operators ship, merge, roll back, write and read.
// It then undoes the faults, requires the fleet to recover by itself and to ship again, and checks the history.
package chaos

import (
	"context"
	_ "embed"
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
)

// recoveryTimeout is for each stage of the recovery. It allows for a few rollouts that run to their deadlines.
const recoveryTimeout = 3 * time.Minute

//go:embed fleet.yaml
var fleetFile []byte

// Scenario is the fleet of a run.
func Scenario(seed uint64, hostsPerRegion, controllers int) (*scenario.Scenario, error) {
	s, err := scenario.Parse(fleetFile)
	if err != nil {
		return nil, err
	}
	s.Seed, s.Fleet.Controllers = seed, nil
	for i := range controllers {
		s.Fleet.Controllers = append(s.Fleet.Controllers, s.Fleet.Regions[i%len(s.Fleet.Regions)].Name)
	}
	for i := range s.Fleet.Regions {
		s.Fleet.Regions[i].HostsPerRack = hostsPerRegion
	}
	return s, s.Complete()
}

// Run injects faults for the given length of time, while the named maintenance tasks are performed. With slowShippers,
// shippers take seconds to read their programs and some are killed meanwhile. Whatever goes wrong once the network is up is
// a violation in the result.
func Run(ctx context.Context, c testbed.Config, length time.Duration, chores []string, slowShippers bool) (*result.Result, error) {
	s := c.Scenario
	for _, name := range chores {
		if !slices.Contains(Chores(), name) {
			return nil, fmt.Errorf("there is no chore %q: choose from %v", name, Chores())
		}
	}
	c.Gear, c.WholeChecks = gear, true
	r := &result.Result{Scenario: s.Name, Mode: "real", Shaped: c.Sandbox.UnshapedBecause == "", Hosts: len(s.Fleet.Hosts())}
	if !r.Shaped {
		r.Notes = append(r.Notes, "there were no faults of the network or the disks, because "+c.Sandbox.UnshapedBecause)
	}
	bed, err := testbed.Open(ctx, c)
	if errors.Is(err, machine.ErrNoNamespaces) {
		return nil, err
	} else if err != nil {
		r.Violations = append(r.Violations, fmt.Sprintf("the fleet did not start: %v", err))
		return r, nil
	}
	if err := errors.Join(play(ctx, bed, length, chores, slowShippers, r), context.Cause(ctx)); err != nil {
		r.Violations = append(r.Violations, err.Error())
	}
	r.AgentPeakRSSMB, r.ProbeRequests = *result.Of(float64(bed.Usage().PeakRSSBytes) / 1e6), bed.ProbeRequests()
	bed.Mark(history.Finished)
	if err := bed.Close(); err != nil {
		return nil, err
	}
	events, err := history.Read(c.Out)
	if err != nil {
		return nil, err
	}
	check.Judge(events, r)
	r.FaultsApplied = r.Checked.Faults
	return r, nil
}

func play(ctx context.Context, bed *testbed.Bed, length time.Duration, chores []string, slowShippers bool, r *result.Result) error {
	bed.Mark(history.ClockStarted)
	busy := machine.MeterCores()
	during, cancel := context.WithTimeout(ctx, length)
	defer cancel()

	var people sync.WaitGroup
	people.Go(func() { bed.Write(during, bed.Scenario.Writers) })
	people.Go(func() {
		took, failures := bed.Read(during, bed.Scenario.Readers)
		r.Readers = &result.Readers{Requests: len(took), Failures: failures, Seconds: result.SpreadOf(took)}
	})
	errs := make([]error, len(bed.Scenario.Services))
	healed := make(chan struct{})
	var desk sync.RWMutex
	for i, s := range bed.Scenario.Services {
		o := &operator{Service: bed.Service(s.Name), bed: bed, desk: desk.RLocker(), rng: bed.Scenario.Rand("operator", s.Name)}
		if slowShippers {
			o.shippers = bed.Scenario.Rand("shippers", s.Name)
		}
		people.Go(func() {
			err := o.work(ctx, during)
			<-healed
			errs[i] = errors.Join(err, o.finish(ctx))
		})
	}

	w := &weather{bed: bed, faults: fault.New(bed), rng: bed.Scenario.Rand("weather"), losing: make(chan struct{}, 1)}
	if len(chores) > 0 {
		w.joins = maxJoins // A chore may void the token that a new host has.
	}
	c := &caretaker{bed: bed, faults: w.faults, losing: w.losing, desk: &desk, rng: bed.Scenario.Rand("caretaker")}
	cared := make(chan error)
	go func() { cared <- c.work(ctx, during, chores) }()
	err := w.blow(during)
	cancel()
	err = errors.Join(err, <-cared, w.faults.UndoAll())
	r.CPUBusyPercent = result.Of(busy())
	bed.Mark(history.Healed)
	close(healed)
	people.Wait()
	return errors.Join(append(errs, err)...)
}
