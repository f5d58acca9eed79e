package explore

import (
	"fmt"
	"slices"
	"time"
)

const maxFaultLength = 100 * time.Second

// A fault does its damage, and says what that was and how to undo it. With no undo, it found nothing to do.
type fault func(w *world) (what string, undo func())

var faults = []fault{
	killController, killController, freezeMachine, freezeMachine, freezeMachine, cutMachine, cutMachine, partition,
	strandBareMajority, skewClock, killRelay, stealRelay, killStore, cutHostPower, cutHostPower, killAgent, crashProgram, flipBit,
}

// keepBreaking injects faults for as long as the storm lasts. Each seed favours some of them, and its own pace.
func (w *world) keepBreaking() {
	menu := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.chance(0.4) })
	menu = append(menu, pick(w, faults))
	gap := pick(w, []time.Duration{3 * time.Second, 10 * time.Second, 30 * time.Second})

	var next func()
	next = func() {
		if !w.storming {
			return
		}
		w.after(w.between(0, 2*gap), next)
		what, undo := pick(w, menu)(w)
		if undo == nil {
			return
		}
		w.counts.Faults++
		w.activeFaults++
		w.note("fault: %s", what)
		lengths := []time.Duration{3 * time.Second, 3 * time.Second, 15 * time.Second, maxFaultLength - 10*time.Second}
		w.after(w.between(100*ms, pick(w, lengths)), func() {
			w.note("undone: %s", what)
			undo()
			w.activeFaults, w.calmSince = w.activeFaults-1, w.now
		})
	}
	w.after(5*time.Second, next)
}

// someController is the leader half of the time.
func (w *world) someController() *controller {
	if w.log.current != nil && w.chance(0.5) {
		return w.log.current.controller
	}
	return pick(w, w.log.controllers)
}

// someHost is, if there is one, a host between its permit and its switch.
func (w *world) someHost() *host {
	for _, h := range w.hosts {
		if h.agent != nil && w.now-h.agent.grantedAt < 300*ms && w.chance(0.5) {
			return h
		}
	}
	return pick(w, w.hosts)
}

func (w *world) someMachine() *machine {
	return pick(w, []*machine{w.someController().machine, pick(w, w.relays).machine, w.someHost().machine, w.someHost().machine})
}

func (w *world) machines() (all []*machine) {
	for _, c := range w.log.controllers {
		all = append(all, c.machine)
	}
	for _, s := range w.stores {
		all = append(all, s.machine)
	}
	for _, r := range w.relays {
		all = append(all, r.machine)
	}
	for _, h := range w.hosts {
		all = append(all, h.machine)
	}
	return all
}

// kill stops a machine, and returns how to start it again.
func kill(m *machine, restart func()) (string, func()) {
	if !m.running() {
		return "", nil
	}
	m.stop()
	return "kill " + m.name, func() { m.powerOn(); restart() }
}

func killController(w *world) (string, func()) {
	c := w.someController()
	if c.running() {
		c.term.end()
	}
	return kill(c.machine, c.forget)
}

func killRelay(w *world) (string, func()) {
	r := pick(w, w.relays)
	return kill(r.machine, r.start)
}

// killStore wipes the store too, if the other has all that it has.
func killStore(w *world) (string, func()) {
	i := w.rng.IntN(2)
	s, other := w.stores[i], w.stores[1-i]
	return kill(s.machine, func() {
		if w.chance(0.5) && !slices.ContainsFunc(s.builds, func(build string) bool { return !other.holds(build) }) {
			s.builds = nil
		}
	})
}

// cutHostPower brings the host back with its disk as it was, as it was some time ago, or empty.
func cutHostPower(w *world) (string, func()) {
	h := w.someHost()
	if h.running() {
		w.judge.serves(h, nil)
		h.agent, h.supervisor.programs = nil, nil
	}
	return kill(h.machine, func() {
		if w.chance(0.3) {
			h.disk = pick(w, append(h.pastDisks, disk{}))
			h.disk.builds = slices.Clone(h.disk.builds)
		}
		h.start()
	})
}

func killAgent(w *world) (string, func()) {
	h := w.someHost()
	if !h.running() || h.agent == nil {
		return "", nil
	}
	h.killAgent()
	return "kill the agent of " + h.name, func() {
		h.after(0, func() {
			if h.agent == nil {
				h.startAgent()
			}
		})
	}
}

func crashProgram(w *world) (string, func()) {
	h := w.someHost()
	if !h.running() {
		return "", nil
	}
	h.supervisor.crash(h.supervisor.serving())
	return "crash the program on " + h.name, func() {}
}

func flipBit(w *world) (string, func()) {
	h := w.someHost()
	for i := range h.disk.builds {
		if c := &h.disk.builds[i]; c.damagedAt == 0 {
			c.damagedAt = w.now
		}
	}
	return "damage the builds on " + h.name, func() {}
}

func freezeMachine(w *world) (string, func()) {
	m := w.someMachine()
	if !m.running() {
		return "", nil
	}
	m.frozen = true
	return "freeze " + m.name, m.thaw
}

func cutMachine(w *world) (string, func()) {
	m, how := w.someMachine(), 1+w.rng.IntN(3)
	m.mute, m.deaf = how&1 != 0, how&2 != 0
	return fmt.Sprintf("cut off %s (mute %v, deaf %v)", m.name, m.mute, m.deaf), func() { m.mute, m.deaf = false, false }
}

func (w *world) setApart(apart []*machine) func() {
	side := w.counts.Faults + 1
	for _, m := range apart {
		m.side = side
	}
	return func() {
		for _, m := range apart {
			if m.side == side {
				m.side = 0
			}
		}
	}
}

func partition(w *world) (string, func()) {
	apart := slices.DeleteFunc(w.machines(), func(*machine) bool { return w.chance(0.6) })
	return fmt.Sprintf("set %d machines apart", len(apart)), w.setApart(apart)
}

// strandBareMajority leaves the hosts a bare majority of controllers and no store, so that nothing can be durable.
func strandBareMajority(w *world) (string, func()) {
	var apart []*machine
	for _, i := range w.rng.Perm(len(w.log.controllers))[w.log.majority():] {
		apart = append(apart, w.log.controllers[i].machine)
	}
	return "leave a bare majority with no store", w.setApart(append(apart, w.stores[0].machine, w.stores[1].machine))
}

func skewClock(w *world) (string, func()) {
	c := w.someController()
	c.wallOffset = pick(w, []time.Duration{-7 * time.Hour, -time.Hour, 2 * time.Hour})
	return fmt.Sprintf("set the clock of %s off by %v", c.name, c.wallOffset), func() { c.wallOffset = 0 }
}

// stealRelay ends with a restart, since the thief has dropped messages.
func stealRelay(w *world) (string, func()) {
	r := pick(w, w.relays)
	r.stolen = true
	return "steal " + r.name, func() {
		if r.stolen = false; !r.down {
			r.stop()
			r.powerOn()
			r.start()
		}
	}
}
