package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// checkFaults refuses those that would strike something that the model does not have.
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

// faults is what the director keeps about them.
type faults struct {
	fired      map[int]int // by index in the scenario
	firstAt    map[int]time.Duration
	active     []*activeFault
	partitions map[[2]string]int
	joined     map[string]int
	healed     bool
}

func newFaults() faults {
	return faults{
		fired: map[int]int{}, firstAt: map[int]time.Duration{}, partitions: map[[2]string]int{}, joined: map[string]int{},
	}
}

type activeFault struct {
	history.Fault
	until time.Duration
	undos []func()
}

// fireDue strikes the faults whose moment has come, and undoes those whose time is up.
func (w *world) fireDue() {
	if w.zero == 0 || w.healed {
		return
	}
	w.undo(func(a *activeFault) bool { return w.Now() >= a.until })
	for i, f := range w.Faults {
		n := w.fired[i]
		due := n == 0 && w.due(f.When) ||
			n > 0 && n < f.When.Times && w.Now() >= w.firstAt[i]+time.Duration(n)*f.When.Every.Duration()
		if !due || (f.Target.Leader != nil || f.SidesWithLeader()) && w.term == nil {
			continue
		}
		if f.SidesWithLeader() {
			f = f.WithLeaderIn(w.term.Region, &w.Fleet)
		}
		if w.fired[i]++; n == 0 {
			w.firstAt[i] = w.Now()
		}
		w.strike(f, w.draw(f, i, n))
	}
}

func (w *world) due(when scenario.When) bool {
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
	case when.On == scenario.OnRollbackCommitted:
		return slices.ContainsFunc(st.rollouts(), func(r *shown) bool { return r.undoneAt() > 0 })
	default:
		return slices.ContainsFunc(st.builds(), func(build string) bool {
			switch record, _ := w.state.Service(svc.Name); {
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

func (w *world) draw(f scenario.Fault, index, firing int) (nodes []scenario.Node) {
	switch f.Do {
	case scenario.Partition:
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
			struck[name] = a.Spec.Do != scenario.Join || struck[name]
		}
	}
	now := scenario.Situation{Struck: func(name string) bool { return struck[name] }, SentBytes: func(name string) (sent int64) {
		if m := w.swarm.Machine(name); m != nil {
			_, sent = m.Traffic()
		}
		return sent
	}}
	if w.term != nil {
		now.Leader = w.term.Name
	}
	return f.Target.Draw(w.nodes, now, w.Rand("fault", index, firing))
}

func (w *world) strike(f scenario.Fault, nodes []scenario.Node) {
	w.result.FaultsApplied++
	w.doubtHosts()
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
	case scenario.Join:
		for _, n := range nodes {
			w.swarm.Add(n)
		}
		w.add(nodes)
		if t := w.term; t != nil {
			index := w.state.Index()
			t.makeDurable(func() { t.leader.Durable(t.stamp(), index) })
		}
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

func (w *world) strikeNode(f scenario.Fault, p *process) (undo func()) {
	// The programs go first and come back first, so that a new agent finds new supervisors.
	all, h := []*process{p}, w.hostNamed[p.Name]
	if h != nil && f.StopsHost() {
		all = []*process{h.programs, p}
	}
	each := func(change func(*process, int), by int) {
		for _, p := range all {
			change(p, by)
		}
	}
	var change func(*process, int)
	switch f.Do {
	case scenario.Kill, scenario.PowerLoss, scenario.Wipe:
		change = (*process).kill
	case scenario.Pause:
		change = (*process).pause
	case scenario.Isolate:
		change = (*process).isolate
	case scenario.Lie:
		change = func(p *process, by int) { p.lying += by; p.bytes.Lies = p.lying > 0 }
	case scenario.Slow, scenario.SlowDisk:
		change = func(p *process, _ int) { w.setRates(p) }
	}
	each(change, 1)
	if f.Do == scenario.Wipe && p.bytes != nil {
		if p.bytes.Wipe(); h != nil {
			clear(h.saved)
		}
	}
	return func() { each(change, -1) }
}

func (p *process) kill(by int) {
	switch p.killed += by; {
	case by > 0 && p.killed == 1:
		if p.life, p.backlog = p.life+1, nil; p.bytes != nil {
			p.bytes.Kill()
		}
	case p.killed == 0:
		if p.bytes != nil {
			p.bytes.Start()
			p.bytes.Freeze(p.paused > 0)
		}
		p.start()
	}
}

func (p *process) pause(by int) {
	if p.paused += by; p.bytes != nil && p.killed == 0 {
		p.bytes.Freeze(p.paused > 0)
	}
	backlog := p.backlog
	p.backlog = nil
	for _, do := range backlog {
		p.run(p.life, do)
	}
}

func (p *process) isolate(by int) {
	if p.isolated += by; p.bytes != nil {
		p.bytes.Isolate(p.isolated > 0)
	}
}

// setRates gives a host's or a store's link and disk the rates of the latest faults on them, or else their own.
func (w *world) setRates(p *process) {
	mbit, disk := w.Fleet.StoreMbit, w.Fleet.DiskMBPerS
	if p.Role == scenario.Host {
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
	p.bytes.SetRate(mbit)
	p.bytes.SetDiskRate(disk)
	if h := w.hostNamed[p.Name]; h != nil {
		h.diskRate = disk
	}
}

// partition cuts both ways even if the fault says one, since everything here is TCP.
func (w *world) partition(sides [][]string, by int) {
	for i, side := range sides {
		for _, a := range side {
			for _, b := range slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...)) {
				w.partitions[[2]string{a, b}] += by
				w.swarm.Cut(a, b, w.partitions[[2]string{a, b}] > 0)
			}
		}
	}
}

func (w *world) undo(due func(*activeFault) bool) {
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
func (w *world) heal() {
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

// reachable says whether the controllers can get at a host.
func (w *world) reachable(h *host) bool {
	return h.running() && h.isolated == 0 && !slices.ContainsFunc(w.active, func(a *activeFault) bool {
		return a.Spec.Do == scenario.Partition && a.Spec.CutsOff(&w.Fleet, nil, h.Node)
	})
}
