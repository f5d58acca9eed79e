package play

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/fleetwave/fleetwave/internal/lab/check"
	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// An Experiment is a running fleet, its fault injector, and the result so far. Scenario runs and chaos runs share it.
type Experiment struct {
	*testbed.Bed
	Faults *fault.Injector
	Result *result.Result

	mu sync.Mutex // guards the result's violations and notes
}

// Conduct starts a fleet, calls act, stops the fleet, calls measure with the history unless it is nil, and checks that
// history. Whatever goes wrong once the network is up is a violation in the result, and not an error.
func Conduct(ctx context.Context, c testbed.Config, act func(*Experiment), measure func(*result.Record)) (*result.Result, error) {
	e := &Experiment{Result: &result.Result{
		Scenario: c.Scenario.Name, Mode: "real", Shaped: c.Sandbox.UnshapedBecause == "", Hosts: len(c.Scenario.Fleet.Hosts()),
	}}
	if !e.Result.Shaped {
		e.note("links were not limited or delayed, and networks and disks could not be made to fail, because %s",
			c.Sandbox.UnshapedBecause)
	}
	var err error
	e.Bed, err = testbed.Open(ctx, c)
	if errors.Is(err, machine.ErrNoNamespaces) {
		return nil, err
	} else if err != nil {
		e.Violation("the fleet did not start: %v", err)
		return e.Result, nil
	}
	e.Faults = fault.New(e.Bed)
	act(e)

	e.Result.FaultsApplied = e.Faults.Injected()
	e.Result.AgentPeakRSSMB = *result.Of(float64(e.Usage().PeakRSSBytes) / 1e6)
	e.Result.ProbeRequests = e.ProbeRequests()
	e.Mark(history.Finished)
	if err := e.Close(); err != nil {
		return nil, err
	}
	events, err := history.Read(c.Out)
	if err != nil {
		return nil, err
	}
	if measure != nil {
		measure(result.NewRecord(events))
	}
	// On separate machines this is only the driver's part of the history, which is checked after the merge.
	if c.Multihost == nil {
		check.Judge(events, e.Result)
	}
	return e.Result, nil
}

// RunClients runs the scenario's readers and writers until the context ends, and adds the readers' figures to the result.
func (e *Experiment) RunClients(ctx context.Context) {
	var writers sync.WaitGroup
	defer writers.Wait()
	writers.Go(func() { e.Write(ctx, e.Scenario.Writers) })
	if readers := e.Scenario.Readers; readers.Count > 0 {
		took, failures := e.Read(ctx, readers)
		e.Result.Readers = &result.Readers{Requests: len(took), Failures: failures, Seconds: result.SpreadOf(took)}
	}
}

// Violation makes the run fail.
func (e *Experiment) Violation(format string, args ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Result.Violations = append(e.Result.Violations, fmt.Sprintf(format, args...))
}

func (e *Experiment) note(format string, args ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Result.Notes = append(e.Result.Notes, fmt.Sprintf(format, args...))
}
