package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const maxFaultLength = 100 * time.Second

// A fault does its damage, and says what that was and how to undo it. A nil undo means that it found nothing to strike.
type fault func(w *run) (what string, undo func())

var faults = []fault{
	killController, killController, freezeMachine, freezeMachine, freezeMachine, cutMachine, cutMachine, partition,
	isolateBareMajority, strandSuccess, skewClock, killRelay, stealRelay, killStore, cutHostPower, cutHostPower, killAgent, crashProgram, flipBit,
}

// keepBreaking injects faults for as long as the storm lasts. Each seed draws its own selection of them, and its own pace.
func (w *run) keepBreaking() {
	menu := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.chance(0.4) })
	menu = append(menu, pick(w, faults))
	if w.has[Outages] {
		menu = slices.Concat(menu, slices.Repeat([]fault{beginOutage, beginOutage, killPrograms}, pick(w, []int{1, 5})))
	}
	if w.has[SlowServers] {
		menu = slices.Concat(menu, slices.Repeat(slowServerFaults, pick(w, []int{1, 5})))
	}
	if w.has[LostHosts] {
		menu = slices.Concat(menu, lostHostFaults, lostHostFaults)
	}
	if w.has[Shards] {
		menu = append(menu, drainSomeHosts, drainSomeHosts, cutHostPower)
	}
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
		w.counts[Faults]++
		w.activeFaults++
		w.note("fault: %s", what)
		lengths := []time.Duration{3 * time.Second, 3 * time.Second, 15 * time.Second, maxFaultLength - 10*time.Second}
		w.after(w.between(100*ms, pick(w, lengths)), func() {
			w.note("undone: %s", what)
			undo()
			w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
		})
	}
	w.after(5*time.Second, next)
}

// someController returns the leader half of the time.
func (w *run) someController() *world.Controller {
	if w.Log.Current != nil && w.chance(0.5) {
		return w.Log.Current.Controller
	}
	return pick(w, w.Log.Controllers)
}

// someHost prefers a host that has just been given a permit, and is about to use it.
func (w *run) someHost() *host {
	for _, h := range w.hosts {
		if !h.Down() && w.now()-h.agent.answeredAt < 300*ms && w.chance(0.5) {
			return h
		}
	}
	return pick(w, w.hosts)
}

// someProcess returns a controller, a relay, or the programs of a host, which are up whenever its machine is.
func (w *run) someProcess() *world.Process {
	return pick(w, []*world.Process{w.someController().Process, pick(w, w.relays).Process, w.someHost().Programs, w.someHost().Programs})
}

func (w *run) machines() (all []*world.Machine) {
	for _, c := range w.Log.Controllers {
		all = append(all, c.Machine)
	}
	for _, s := range w.stores {
		all = append(all, s.Machine)
	}
	for _, r := range w.relays {
		all = append(all, r.Machine)
	}
	for _, h := range w.hosts {
		all = append(all, h.Machine)
	}
	return all
}

// kill is the fault of calling stop, if the process is running.
func kill(p *world.Process, stop, restart func()) (string, func()) {
	if !p.Running() {
		return "", nil
	}
	stop()
	return "kill " + p.Name, restart
}

func killController(w *run) (string, func()) {
	c := w.someController()
	return kill(c.Process, c.Kill, c.Start)
}

func killRelay(w *run) (string, func()) {
	r := pick(w, w.relays)
	return kill(r.Process, r.PowerOff, r.Start)
}

// killStore may wipe the store too, but only if the other has every one of its builds.
func killStore(w *run) (string, func()) {
	i := w.Random.IntN(2)
	s, other := w.stores[i], w.stores[1-i]
	return kill(s.Process, s.PowerOff, func() {
		s.Start()
		if w.chance(0.5) && !slices.ContainsFunc(s.builds, func(build string) bool { return !other.holds(build) }) {
			s.builds, s.copied = nil, nil
		}
	})
}

// cutHostPower brings the host back with its disk as it was, as it was some time ago, or empty.
func cutHostPower(w *run) (string, func()) {
	h := w.someHost()
	return kill(h.Programs, h.powerOff, func() {
		if w.chance(0.3) {
			h.disk = pick(w, append(h.pastDisks, disk{}))
			h.disk.builds = slices.Clone(h.disk.builds)
		}
		h.boot()
	})
}

func killAgent(w *run) (string, func()) {
	h := w.someHost()
	if !h.Running() {
		return "", nil
	}
	h.Kill()
	// The agent is restarted by its machine, so not while that is frozen or off.
	return "kill the agent of " + h.Name, func() { h.Programs.After(0, h.Start) }
}

func crashProgram(w *run) (string, func()) {
	h := w.someHost()
	if !h.Programs.Running() {
		return "", nil
	}
	h.CrashServing(serviceName)
	return "crash the program on " + h.Name, func() {}
}

// killPrograms strikes several hosts at once, as a burst of requests that exhausts their memory would.
func killPrograms(w *run) (string, func()) {
	var struck []string
	for _, h := range w.hosts {
		if h.Programs.Running() && w.chance(0.4) {
			h.KillPrograms()
			struck = append(struck, h.Name)
		}
	}
	return fmt.Sprint("kill the programs on ", struck), func() {}
}

// beginOutage takes down something outside Fleetwave, in one region or in all. It may go down and up by turns.
func beginOutage(w *run) (string, func()) {
	outage := world.Outage{Of: pick(w, []string{scenario.OfStart, scenario.OfHealth, scenario.OfBuilds, scenario.OfGit})}
	if w.chance(0.3) {
		outage.Region = fmt.Sprint("region-", w.Random.IntN(regions))
	}
	w.counts[OutagesBegun]++
	end, flaps, over := w.BeginOutage(outage), w.chance(flappingShare), false
	var flap func()
	flap = func() {
		switch {
		case over:
			return
		case end != nil:
			end()
			end = nil
		default:
			end = w.BeginOutage(outage)
		}
		w.after(w.between(shortestFlap, longestFlap), flap)
	}
	if flaps {
		w.after(w.between(shortestFlap, longestFlap), flap)
	}
	return fmt.Sprintf("outage %v (flapping %t)", outage, flaps), func() {
		if over = true; end != nil {
			end()
		}
	}
}

func flipBit(w *run) (string, func()) {
	h := w.someHost()
	for i := range h.disk.builds {
		if c := &h.disk.builds[i]; c.damagedAt == 0 {
			c.damagedAt = w.now()
		}
	}
	return "damage the builds on " + h.Name, func() {}
}

func freezeMachine(w *run) (string, func()) {
	p := w.someProcess()
	if !p.Running() {
		return "", nil
	}
	freeze := func(frozen bool) {
		if h := w.hostNamed[p.Name]; h != nil {
			h.Freeze(frozen)
		}
		p.Freeze(frozen)
	}
	freeze(true)
	return "freeze " + p.Name, func() { freeze(false) }
}

func cutMachine(w *run) (string, func()) {
	m, how := w.someProcess(), 1+w.Random.IntN(3)
	m.Mute, m.Deaf = how&1 != 0, how&2 != 0
	return fmt.Sprintf("cut off %s (mute %v, deaf %v)", m.Name, m.Mute, m.Deaf), func() { m.Mute, m.Deaf = false, false }
}

func (w *run) setApart(apart []*world.Machine) func() {
	side := w.counts[Faults] + 1
	for _, m := range apart {
		m.Side = side
	}
	return func() {
		for _, m := range apart {
			if m.Side == side {
				m.Side = 0
			}
		}
	}
}

func partition(w *run) (string, func()) {
	apart := slices.DeleteFunc(w.machines(), func(*world.Machine) bool { return w.chance(0.6) })
	return fmt.Sprintf("set %d machines apart", len(apart)), w.setApart(apart)
}

// isolateBareMajority leaves the hosts a bare majority of controllers and no store, so that no entry can be made durable.
func isolateBareMajority(w *run) (string, func()) {
	var apart []*world.Machine
	for _, i := range w.Random.Perm(len(w.Log.Controllers))[w.Log.Majority():] {
		apart = append(apart, w.Log.Controllers[i].Machine)
	}
	return "leave a bare majority with no store", w.setApart(append(apart, w.stores[0].Machine, w.stores[1].Machine))
}

// strandSuccess cuts off the stores, and the leader with enough others to leave a bare majority, just as a success is proposed.
// When that is undone there is another election, at which the success may come back.
func strandSuccess(w *run) (string, func()) {
	undo := func() {}
	w.onSuccessProposed = func(t *world.Term) {
		w.onSuccessProposed = nil
		apart := []*world.Machine{w.stores[0].Machine, w.stores[1].Machine, t.Machine}
		for _, c := range w.Log.Controllers {
			if c != t.Controller && len(apart)-2 < len(w.Log.Controllers)-w.Log.Majority() {
				apart = append(apart, c.Machine)
			}
		}
		heal := w.setApart(apart)
		undo = func() {
			w.Log.Current.End()
			heal()
		}
	}
	return "strand the next success", func() {
		w.onSuccessProposed = nil
		undo()
	}
}

func skewClock(w *run) (string, func()) {
	c := w.someController()
	c.WallOffset = pick(w, []time.Duration{-7 * time.Hour, -time.Hour, 2 * time.Hour})
	return fmt.Sprintf("set the clock of %s off by %v", c.Name, c.WallOffset), func() { c.WallOffset = 0 }
}

// stealRelay ends with a restart, since the thief has dropped messages.
func stealRelay(w *run) (string, func()) {
	r := pick(w, w.relays)
	r.stolen = true
	return "steal " + r.Name, func() {
		r.stolen = false
		if !r.Down() {
			r.PowerOff()
			r.Start()
		}
	}
}
