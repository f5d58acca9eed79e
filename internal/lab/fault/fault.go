// Package fault injects faults into a testbed, undoes them, and records both in the history. Faults may overlap, even on one
// node. The caller decides when each fault happens.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// An Injector is safe for concurrent use.
type Injector struct {
	bed      *testbed.Bed
	injected atomic.Int32

	mu       sync.Mutex
	lastID   int
	active   []*Active
	settings map[setting][]*scenario.Fault
}

// New returns the injector of a bed, which should have only one.
func New(bed *testbed.Bed) *Injector {
	return &Injector{bed: bed, settings: map[setting][]*scenario.Fault{}}
}

// An Active is a fault that is in place.
type Active struct {
	history.Fault
	// Undo ends the fault. Further calls only return the first call's result.
	Undo func() error

	mu    sync.Mutex
	undos []func() error
}

// Draw picks the nodes that a fault is to hit now, preferring those that are under no fault yet.
func (in *Injector) Draw(ctx context.Context, spec scenario.Fault, rng *rand.Rand) ([]scenario.Node, error) {
	if spec.Do == scenario.Partition || spec.Do == scenario.Join || spec.Do == scenario.Outage {
		return nil, nil
	}
	now := scenario.Situation{Struck: in.Affected}
	if spec.Target.Leader != nil {
		leader, err := in.bed.Leader(ctx)
		if err != nil {
			return nil, err
		}
		now.Leader = leader.Name
	}
	if spec.Target.Busiest {
		traffic, err := in.bed.Network.Traffic()
		if err != nil {
			return nil, fmt.Errorf("finding the busiest: %w", err)
		}
		sent := traffic.Since(in.bed.WarmUpTraffic).OutOf
		now.SentBytes = func(name string) int64 { return sent[name] }
	}
	var nodes []scenario.Node
	for _, n := range in.bed.Nodes() {
		nodes = append(nodes, n.Node)
	}
	return spec.Target.Draw(nodes, now, rng), nil
}

// ResolveSides replaces "leader" and "others" in a partition's sides with the regions that they now stand for.
func (in *Injector) ResolveSides(ctx context.Context, spec scenario.Fault) (scenario.Fault, error) {
	if !spec.SidesWithLeader() {
		return spec, nil
	}
	leader, err := in.bed.Leader(ctx)
	if err != nil {
		return spec, err
	}
	return spec.WithLeaderIn(leader.Region, &in.bed.Scenario.Fleet), nil
}

// Inject applies a fault to all its nodes at once. If it fails, it undoes the part that was applied.
func (in *Injector) Inject(spec scenario.Fault, nodes []scenario.Node) (*Active, error) {
	in.mu.Lock()
	in.lastID++
	a := &Active{Fault: history.Fault{ID: in.lastID, Began: clock.Boot(), Spec: spec}}
	in.mu.Unlock()
	for _, n := range nodes {
		a.Nodes = append(a.Nodes, n.Name)
	}
	a.Undo = sync.OnceValue(func() error { return in.undo(a) })
	err := in.apply(a)

	in.bed.Recorder.Record(history.Event{Fault: &a.Fault})
	in.mu.Lock()
	in.active = append(in.active, a)
	in.mu.Unlock()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", spec.Do, err), a.Undo())
	}
	in.injected.Add(1)
	in.bed.Log.Info("fault", "do", spec.Do, "on", a.where())
	return a, nil
}

func (in *Injector) apply(a *Active) error {
	switch a.Spec.Do {
	case scenario.Partition:
		return a.addUndo(in.bed.Network.Partition(a.Spec.Sides, a.Spec.OneWay))
	case scenario.Outage:
		return a.addUndo(in.bed.BeginOutage(a.ID, a.Spec, a.Began))
	case scenario.Join:
		joined, err := in.bed.Join(a.Spec.Region, a.Spec.Count)
		for _, n := range joined {
			a.Nodes = append(a.Nodes, n.Name)
		}
		return err
	}
	if len(a.Nodes) == 0 {
		return errors.New("no node matches its target")
	}
	return inParallel(a.Nodes, func(name string) error { return in.injectOn(a, in.bed.Node(name)) })
}

func (in *Injector) undo(a *Active) error {
	began := clock.Boot()
	err := inParallel(a.undos, func(undo func() error) error { return undo() })
	undone := a.Fault
	undone.Began, undone.Undone = began, true
	in.bed.Recorder.Record(history.Event{Fault: &undone})
	in.mu.Lock()
	in.active = slices.DeleteFunc(in.active, func(other *Active) bool { return other == a })
	in.mu.Unlock()
	if err != nil {
		return fmt.Errorf("undoing %s: %w", a.Spec.Do, err)
	}
	if len(a.undos) > 0 {
		in.bed.Log.Info("undone", "do", a.Spec.Do, "on", a.where())
	}
	return nil
}

// Injected counts the faults that have been injected successfully.
func (in *Injector) Injected() int { return int(in.injected.Load()) }

// UndoAll ends every active fault.
func (in *Injector) UndoAll() error {
	return inParallel(in.Active(), func(a *Active) error { return a.Undo() })
}

// Active lists the faults that are in place.
func (in *Injector) Active() []*Active {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clone(in.active)
}

// Affected reports whether a node is under a fault.
func (in *Injector) Affected(name string) bool {
	return slices.ContainsFunc(in.Active(), func(a *Active) bool { return len(a.undos) > 0 && slices.Contains(a.Nodes, name) })
}

// CutOff reports whether a fault keeps a host from the controllers.
func (in *Injector) CutOff(host scenario.Node) bool {
	return slices.ContainsFunc(in.Active(), func(a *Active) bool { return a.Spec.CutsOff(&in.bed.Scenario.Fleet, a.Nodes, host) })
}

// addUndo stores undo, unless it is nil, and passes err through.
func (a *Active) addUndo(undo func() error, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if undo != nil {
		a.undos = append(a.undos, undo)
	}
	return err
}

func (a *Active) note(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if text := fmt.Sprintf(format, args...); !strings.Contains(a.Note, text) {
		a.Note = strings.TrimPrefix(a.Note+"; "+text, "; ")
	}
}

func (a *Active) where() string {
	const shown = 6
	switch {
	case a.Spec.Do == scenario.Partition:
		return fmt.Sprint(a.Spec.Sides)
	case a.Spec.Do == scenario.Outage:
		return strings.TrimSuffix(a.Spec.Of+" in "+a.Spec.Target.Region, " in ")
	case len(a.Nodes) > shown:
		return fmt.Sprintf("%s and %d more", strings.Join(a.Nodes[:shown], ","), len(a.Nodes)-shown)
	}
	return strings.Join(a.Nodes, ",")
}

func inParallel[T any](items []T, f func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = f(item) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// noteKilled records when a node's paused supervisor was last seen alive, unless that is zero.
func (a *Active) noteKilled(node string, seen time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if seen == 0 {
		return
	}
	if a.Killed == nil {
		a.Killed = map[string]time.Duration{}
	}
	a.Killed[node] = seen
}
