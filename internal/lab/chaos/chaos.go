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

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/play"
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

// AddCanaries adds a service whose commits are tried on canaries, and whose culprits are reverted.
func AddCanaries(s *scenario.Scenario) error {
	s.Services = append(s.Services, scenario.Service{
		Name: "feed", SizeMB: 1, Build: 0.5, WavesPercent: []float64{25, 100}, Bake: 2.5, Deadline: 90, RollbackDeadline: 20,
		Canary: scenario.Canary{Groups: 2, HostsPerGroup: 3}, OnCulprit: scenario.OnCulpritRevert,
	})
	return s.Complete()
}

// Options say how long a run lasts, and what happens in it beside the usual faults and orders.
type Options struct {
	Length time.Duration
	// Tasks names the maintenance tasks that are performed meanwhile.
	Tasks []string
	// SlowShippers has shippers take seconds to read their programs, and kills some meanwhile.
	SlowShippers bool
	// Outages adds outages of every kind, and killed programs.
	Outages bool
	// SlowServers often slows the disks and links of controllers and stores, for long enough that work moves elsewhere.
	SlowServers bool
	// Settings has operators change settings and secrets, for better or worse, hold such changes, freeze services and lift bars.
	Settings bool
	// UntidyGit has authors revert commits by hand, and push merge commits and with force.
	UntidyGit bool
}

// Run injects faults into a fleet. Whatever goes wrong once the network is up is a violation in the result.
func Run(ctx context.Context, c testbed.Config, options Options) (*result.Result, error) {
	for _, name := range options.Tasks {
		if !slices.Contains(TaskNames(), name) {
			return nil, fmt.Errorf("there is no maintenance task %q: choose from %v", name, TaskNames())
		}
	}
	c.FaultSupport, c.WholeChecks = faultSupport, true
	return play.Conduct(ctx, c, func(e *play.Experiment) {
		if err := errors.Join(act(ctx, e, options), context.Cause(ctx)); err != nil {
			e.Violation("%v", err)
		}
	}, nil)
}

func act(ctx context.Context, e *play.Experiment, options Options) error {
	bed := e.Bed
	bed.Mark(history.ClockStarted)
	busy := machine.MeterCores()
	during, cancel := context.WithTimeout(ctx, options.Length)
	defer cancel()

	var clients sync.WaitGroup
	clients.Go(func() { e.RunClients(during) })
	errs := make([]error, len(bed.Scenario.Services))
	healed := make(chan struct{})
	var orders sync.RWMutex
	for i, s := range bed.Scenario.Services {
		o := &operator{step: 1, Service: bed.Service(s.Name), bed: bed, orders: orders.RLocker(), rng: bed.Scenario.Rand("operator", s.Name)}
		o.untidy = &untidyOperator{operator: o, Options: options, rng: bed.Scenario.Rand("untidy", s.Name)}
		if options.SlowShippers {
			o.shippers = bed.Scenario.Rand("shippers", s.Name)
		}
		clients.Go(func() {
			approving, stop := context.WithCancel(ctx)
			defer stop()
			clients.Go(func() { o.keepApproving(approving) })
			if options.UntidyGit && o.HasSource() {
				clients.Go(func() { bed.AcceptForcePushes(approving, s.Name) })
			}
			err := o.work(ctx, during)
			<-healed
			errs[i] = errors.Join(err, o.finish(ctx))
		})
	}

	w := &generator{bed: bed, faults: e.Faults, outages: options.Outages, rng: bed.Scenario.Rand("weather"), dataLoss: make(chan struct{}, 1)}
	w.slowServers = options.SlowServers
	if len(options.Tasks) > 0 {
		w.joins = maxJoins // A record may void the token that a new host has.
	}
	c := &maintainer{bed: bed, faults: w.faults, dataLoss: w.dataLoss, orders: &orders, rng: bed.Scenario.Rand("caretaker")}
	maintained := make(chan error)
	go func() { maintained <- c.work(ctx, during, options.Tasks) }()
	err := w.run(during)
	cancel()
	err = errors.Join(err, <-maintained, w.faults.UndoAll())
	e.Result.CPUBusyPercent = result.Of(busy())
	bed.Mark(history.Healed)
	close(healed)
	clients.Wait()
	return errors.Join(append(errs, err)...)
}
