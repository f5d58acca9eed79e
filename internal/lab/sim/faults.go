package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// checkFaults refuses faults that would strike something that the model does not have.
func checkFaults(s *scenario.Scenario) error {
	var refusals []error
	for i, f := range s.Faults {
		role, lacks := f.Target.Role, ""
		movesBytes := role == scenario.Host || role == scenario.Agent || role == scenario.Store
		switch {
		case role == scenario.Supervisor:
			lacks = "supervisors that can fail apart from their hosts"
		case f.Do == scenario.ClockSkew:
			lacks = "wall clocks"
		case f.Do == scenario.Delay:
			lacks = "round trips but those between regions"
		case f.Do == scenario.OldDisk || f.Do == scenario.DiskFull || f.Do == scenario.Corrupt:
			lacks = "files"
		case f.Do == scenario.Wipe && role == scenario.Controller:
			lacks = "log on a controller's disk"
		case (f.Do == scenario.Slow || f.Do == scenario.SlowDisk || f.Do == scenario.Lie) && !movesBytes:
			lacks = "links or disks but those of hosts and stores"
		default:
			continue
		}
		refusals = append(refusals,
			fmt.Errorf("fault %d: the simulator has no %s, and cannot do %s to a %s: use `fleetwave-lab run`",
				i+1, lacks, f.Do, role))
	}
	return errors.Join(refusals...)
}

// checkBehaviours refuses programs that act on their host, since the model has neither process trees nor files.
func checkBehaviours(s *scenario.Scenario) error {
	var refusals []error
	for i, step := range s.Steps {
		for _, b := range step.Behaviours() {
			if b.Kind == scenario.ForksAway || b.Kind == scenario.WritesToBuild || b.Kind == scenario.KillsSupervisor {
				refusals = append(refusals, fmt.Errorf(
					"step %d: the simulator has no real processes, and cannot play %s: use `fleetwave-lab run`", i+1, b.Kind))
			}
		}
	}
	return errors.Join(refusals...)
}

// faults is the director's record of the scenario's faults.
type faults struct {
	// fired counts the firings of each fault, by its index in the scenario, and firstAt is the time of the first.
	fired   map[int]int
	firstAt map[int]time.Duration
	active  []*activeFault
	// afflictions counts the active faults of each kind on each process, since they can overlap.
	afflictions map[affliction]int
	// joined counts the hosts that have joined each region.
	joined map[string]int
	healed bool
}

type affliction struct {
	process *world.Process
	kind    string
}

func newFaults() faults {
	return faults{
		fired: map[int]int{}, firstAt: map[int]time.Duration{}, afflictions: map[affliction]int{}, joined: map[string]int{},
	}
}

type activeFault struct {
	history.Fault
	until time.Duration
	undos []func()
	// endOutage is set while an outage is in one of its down periods.
	endOutage func()
}

// setOutage takes down what an outage is of, or brings it back.
func (w *run) setOutage(a *activeFault, down bool) {
	if down && a.endOutage == nil {
		a.endOutage = w.world.BeginOutage(world.Outage{Of: a.Spec.Of, Region: a.Spec.Target.Region})
	} else if !down && a.endOutage != nil {
		a.endOutage()
		a.endOutage = nil
	}
}

// fireDue strikes the faults whose moment has come, and undoes those whose time is up.
func (w *run) fireDue() {
	if w.zero == 0 || w.healed {
		return
	}
	w.undo(func(a *activeFault) bool { return w.Now() >= a.until })
	for _, a := range w.active {
		if a.Spec.Do == scenario.Outage {
			w.setOutage(a, a.Spec.IsDownAfter(w.Now()-a.Began))
		}
	}
	for i, f := range w.Faults {
		n := w.fired[i]
		due := n == 0 && w.due(f.When) ||
			n > 0 && n < f.When.Times && w.Now() >= w.firstAt[i]+time.Duration(n)*f.When.Every.Duration()
		if !due || (f.Target.Leader != nil || f.SidesWithLeader()) && w.world.Log.Leader() == nil {
			continue
		}
		if f.SidesWithLeader() {
			f = f.WithLeaderIn(w.world.Log.Leader().Region, &w.Fleet)
		}
		if w.fired[i]++; n == 0 {
			w.firstAt[i] = w.Now()
		}
		w.strike(f, w.draw(f, i, n))
	}
}

func (w *run) due(when scenario.When) bool {
	if when.At != nil {
		return w.Now() >= w.zero+when.At.Duration()
	}
	st := w.steps[when.Step-1]
	switch svc := st.service; {
	case when.Before:
		return st.imminent
	case st.began == 0:
		return false
	case when.After != nil:
		return w.Now() >= st.began+when.After.Duration()
	case when.On == scenario.OnTerminal:
		return st.ended > 0 || st.Rollback != nil && st.outcome() != unknown ||
			st.Rollback == nil && slices.ContainsFunc(st.rollouts(), func(r *shown) bool { return r.endedAt > 0 })
	case when.On == scenario.OnCulpritNamed:
		record, _ := w.world.Log.Truth.Service(svc.Name)
		return slices.ContainsFunc(svc.branch.Commits, func(c *branch.Commit) bool {
			return c.Bad && c.Step == st.number && record.CommitByID(c.Commit).GetCulpritBecause() != ""
		})
	case when.On == scenario.OnRollbackCommitted:
		return slices.ContainsFunc(st.rollouts(), func(r *shown) bool { return r.undoneAt() > 0 })
	default:
		return slices.ContainsFunc(st.builds(), func(build string) bool {
			switch record, _ := w.world.Log.Truth.Service(svc.Name); {
			case when.On == scenario.OnBuildReady:
				return record.Build(build).GetReady() != nil
			case when.HostsSwitchedPercent != nil:
				return svc.count(func(h *host) bool { return svc.serves(h, build) }) >=
					scenario.Share(len(svc.hosts), *when.HostsSwitchedPercent)
			}
			return svc.count(func(h *host) bool { return h.bytes.Holds(build) }) >=
				scenario.Share(len(svc.hosts), *when.HostsWithBuildPercent)
		})
	}
}

func (w *run) draw(f scenario.Fault, index, firing int) (nodes []scenario.Node) {
	switch f.Do {
	case scenario.Partition, scenario.Outage:
		return nil
	case scenario.Join:
		for range f.Count {
			nodes = append(nodes, w.Fleet.Region(f.Region).Joiner(w.joined[f.Region]))
			w.joined[f.Region]++
		}
		return nodes
	}
	struck := map[string]bool{}
	for _, a := range w.active {
		for _, name := range a.Nodes {
			struck[name] = a.Spec.Do != scenario.Join && a.Spec.Target.Role != scenario.Program || struck[name]
		}
	}
	now := scenario.Situation{Struck: func(name string) bool { return struck[name] }, SentBytes: func(name string) (sent int64) {
		if m := w.swarm.Machine(name); m != nil {
			_, sent = m.Traffic()
		}
		return sent
	}}
	if w.world.Log.Leader() != nil {
		now.Leader = w.world.Log.Leader().Name
	}
	return f.Target.Draw(w.nodes, now, w.Rand("fault", index, firing))
}

func (w *run) strike(f scenario.Fault, nodes []scenario.Node) {
	w.result.FaultsApplied++
	a := &activeFault{Fault: history.Fault{ID: w.result.FaultsApplied, Began: w.Now(), Spec: f}, until: forever}
	if f.For != nil {
		a.until = w.Now() + f.For.Duration()
	}
	w.active = append(w.active, a)
	for _, n := range nodes {
		a.Nodes = append(a.Nodes, n.Name)
	}
	switch f.Do {
	case scenario.Partition:
		w.partition(f.Sides, 1)
		a.undos = append(a.undos, func() { w.partition(f.Sides, -1) })
	case scenario.Outage:
		w.setOutage(a, true)
		a.undos = append(a.undos, func() { w.setOutage(a, false) })
		if f.Of == scenario.OfRequests {
			w.note("an outage of requests changes nothing, since the simulator has no verdicts from the traffic")
		}
	case scenario.Join:
		for _, n := range nodes {
			w.swarm.Add(n)
		}
		w.add(nodes)
	default:
		if len(nodes) == 0 {
			w.violation("a fault (%s) found no node that matches its target", f.Do)
		}
		for _, n := range nodes {
			a.undos = append(a.undos, w.strikeNode(f, w.machines[n.Name]))
		}
	}
	struck := a.Fault
	w.record(history.Event{Fault: &struck})
	w.say("fault", "do", f.Do, "nodes", len(nodes))
}

func (w *run) strikeNode(f scenario.Fault, m *machine) (undo func()) {
	if f.Target.Role == scenario.Program {
		m.host.KillPrograms()
		return func() {}
	}
	// The programs go first and come back first, so that a new agent finds new supervisors.
	processes := []*world.Process{m.Process}
	if m.host != nil && f.StopsHost() {
		processes = []*world.Process{m.host.Programs, m.Process}
	}
	change := func(by int) {
		for _, p := range processes {
			w.afflict(m, p, f.Do, by)
		}
	}
	change(+1)
	if f.Do == scenario.Wipe && m.bytes != nil {
		m.bytes.Wipe()
	}
	if f.Do == scenario.Wipe && m.host != nil {
		clear(m.host.saved)
	}
	return func() { change(-1) }
}

// afflict adds or removes one fault on one of a machine's processes, and brings that into the state that its faults demand.
func (w *run) afflict(m *machine, p *world.Process, kind string, by int) {
	if kind == scenario.PowerLoss || kind == scenario.Wipe {
		kind = scenario.Kill
	}
	w.afflictions[affliction{p, kind}] += by
	has := func(kind string) bool { return w.afflictions[affliction{p, kind}] > 0 }
	wasDown, inSwarm := p.Down(), p == m.Process && m.bytes != nil

	switch {
	case !inSwarm:
	case kind == scenario.Kill && has(kind) && !wasDown:
		m.bytes.Kill()
	case kind == scenario.Kill && !has(kind):
		m.bytes.Start()
		m.bytes.Freeze(has(scenario.Pause))
	case kind == scenario.Pause && !wasDown:
		m.bytes.Freeze(has(kind))
	case kind == scenario.Isolate:
		m.bytes.Isolate(has(kind))
	case kind == scenario.Lie:
		m.bytes.Lies = has(kind)
	case kind == scenario.Slow || kind == scenario.SlowDisk:
		w.setRates(m)
	}

	switch {
	case kind == scenario.Kill && has(kind):
		p.Kill()
	case kind == scenario.Kill:
		p.Start()
	case kind == scenario.Pause:
		p.Freeze(has(kind))
	case kind == scenario.Isolate:
		p.Mute, p.Deaf = has(kind), has(kind)
	}
}

// setRates gives a host's or a store's link and disk the rates of the latest faults on them, or else their own.
func (w *run) setRates(p *machine) {
	mbit, disk := w.Fleet.StoreMbit, w.Fleet.DiskMBPerS
	if p.host != nil {
		mbit = w.Fleet.Region(p.Region).HostMbit
	}
	for _, a := range w.active {
		switch {
		case !slices.Contains(a.Nodes, p.Name):
		case a.Spec.Do == scenario.Slow:
			mbit = a.Spec.Mbit
		case a.Spec.Do == scenario.SlowDisk:
			disk = a.Spec.MBPerS
		}
	}
	p.mbit = mbit
	p.bytes.SetRate(mbit)
	p.bytes.SetDiskRate(disk)
	if h := p.host; h != nil {
		h.diskRate = disk
	}
}

// partition cuts both ways even if the fault says one, since everything here is TCP.
func (w *run) partition(sides [][]string, by int) {
	for i, side := range sides {
		for _, a := range side {
			for _, b := range slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...)) {
				w.world.Cuts[[2]string{a, b}] += by
				w.swarm.Cut(a, b, w.world.Cuts[[2]string{a, b}] > 0)
			}
		}
	}
}

func (w *run) undo(due func(*activeFault) bool) {
	for i := slices.IndexFunc(w.active, due); i >= 0; i = slices.IndexFunc(w.active, due) {
		a := w.active[i]
		w.active = slices.Delete(w.active, i, i+1)
		for _, undo := range a.undos {
			undo()
		}
		a.Undone, a.Began = true, w.Now()
		w.record(history.Event{Fault: &a.Fault})
	}
}

// heal undoes every fault, and fires no more.
func (w *run) heal() {
	w.undo(func(*activeFault) bool { return true })
	w.healed = true
	for i, f := range w.Faults {
		if n := w.fired[i]; n == 0 {
			w.violation("fault %d (%s) never fired", i+1, f.Do)
		} else if n < f.When.Times {
			w.note("fault %d (%s) fired %d times of %d before the steps ended", i+1, f.Do, n, f.When.Times)
		}
	}
}

// reachable reports whether a host is running and can reach the controllers.
func (w *run) reachable(h *host) bool {
	return h.Running() && !h.Deaf && !slices.ContainsFunc(w.active, func(a *activeFault) bool {
		return a.Spec.Do == scenario.Partition && a.Spec.CutsOff(&w.Fleet, nil, h.spec)
	})
}
