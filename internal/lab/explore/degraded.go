package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// servingWithin is how long a host that has a last good build may be left with nothing healthy, whatever the state of
	// the control plane.
	servingWithin = 30 * time.Second
	// backWhenDegradedWithin is how long a rollback may take to reach every host in a degraded state that allows orders.
	backWhenDegradedWithin = 45 * time.Second
	// A slow link has a round trip between these two. Over a slower one, a host gives up on its relay.
	leastSlowRoundTrip, mostSlowRoundTrip = 1500 * ms, 2800 * ms
)

// A degradedState lasts until the fleet has shown that it can live with it.
type degradedState struct {
	enter fault
	// takesOrders says that the fleet must still be able to roll back.
	takesOrders bool
}

var degradedStates = []degradedState{
	{enter: loseTheMajority},
	{enter: together(leaveABareMajority, loseTheStores)},
	{enter: leaveABareMajority, takesOrders: true},
	{enter: loseTheStores, takesOrders: true},
	{enter: slowDownHosts, takesOrders: true},
	{enter: slowDownControllers, takesOrders: true},
	{enter: freezeAllRelaysButOne, takesOrders: true},
}

// endure puts a fleet that has converged into one degraded state, and demands progress while that lasts: hosts whose
// programs stop serve again and, if the state allows it, a success is withdrawn from every host.
func (w *world) endure() {
	state := pick(w, degradedStates)
	// Two sound builds in a row give every host a last good build, and one to go back to.
	for range 2 {
		w.people.merge(healthy, true)
		w.converge()
	}
	w.pass(5 * time.Second)
	if len(w.violations) > 0 {
		return
	}

	what, undo := state.enter(w)
	w.note("from now on: %s", what)
	w.activeFaults++
	w.pass(w.between(0, 20*time.Second))
	w.demandRestarts(what)
	if state.takesOrders {
		w.demandWithdrawal(what)
	}
	w.note("no longer: %s", what)
	undo()
	w.activeFaults, w.calmSince = w.activeFaults-1, w.now
}

func (w *world) demandRestarts(state string) {
	for _, h := range w.hosts {
		if w.chance(0.5) {
			h.supervisor.crash(h.supervisor.serving())
		} else {
			h.powerOff()
			h.boots()
		}
	}
	w.demand("P8", state, servingWithin, "serves nothing", func(h *host) bool { return h.supervisor.serving().GetHealthy() })
}

// demandWithdrawal gives the order while hosts are restarting the build, and sometimes just after the leader has changed. One
// host is off, and must find out about the order before it starts anything.
func (w *world) demandWithdrawal(state string) {
	bad, absent := w.log.service().Stable(), pick(w, w.hosts)
	absent.powerOff()
	for _, h := range w.hosts {
		h.after(w.between(0, 6*time.Second), func() { h.supervisor.crash(h.supervisor.serving()) })
	}
	w.pass(5 * time.Second)
	if w.chance(0.3) {
		w.log.current.end()
	}

	// Nothing excuses a start of the build once it is withdrawn: every host can hear the leader.
	w.judge.knownToAll = bad.Build
	order := &api.Command{By: "operator", Key: "withdrawal", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}
	withdrawn := func() bool {
		w.people.send(order)
		return w.log.service().Barred(bad.Build) != nil
	}
	if !w.runUntil(w.now+backWhenDegradedWithin, withdrawn) && len(w.violations) == 0 {
		w.violate("P5", "a withdrawal was not committed in %v (%s)", backWhenDegradedWithin, state)
	}
	w.pass(5 * time.Second)
	absent.boots()
	w.demand("P5", state, backWhenDegradedWithin, "is not back from build "+fleet.Short(bad.Build), func(h *host) bool {
		return h.supervisor.serving().GetRelease().GetId() == w.log.service().Stable().GetId()
	})
	w.judge.knownToAll = ""
}

// demand requires something to be true of every host before a limit.
func (w *world) demand(promise, state string, limit time.Duration, orElse string, holds func(*host) bool) {
	laggard := func() int { return slices.IndexFunc(w.hosts, func(h *host) bool { return !holds(h) }) }
	if !w.runUntil(w.now+limit, func() bool { return laggard() < 0 }) && len(w.violations) == 0 {
		w.violate(promise, "after %v, %s %s (%s)", limit, w.hosts[laggard()].name, orElse, state)
	}
}

func (h *host) powerOff() {
	h.w.judge.serves(h, nil)
	h.agent, h.supervisor.programs = nil, nil
	h.stop()
}

func (h *host) boots() {
	h.powerOn()
	h.start()
}

func together(first, second fault) fault {
	return func(w *world) (string, func()) {
		one, undoOne := first(w)
		other, undoOther := second(w)
		return one + ", and " + other, func() { undoOne(); undoOther() }
	}
}

// killControllers leaves so many running. The leader is the first to go, so that a new one has to start from nothing.
func (w *world) killControllers(leaving int) (undo func()) {
	leader := slices.Index(w.log.controllers, w.log.current.controller)
	victims := slices.Concat(w.log.controllers[leader:], w.log.controllers[:leader])[:len(w.log.controllers)-leaving]
	for _, c := range victims {
		c.term.end()
		c.stop()
	}
	return func() {
		for _, c := range victims {
			c.powerOn()
			c.forget()
		}
	}
}

func loseTheMajority(w *world) (string, func()) {
	return "there is no majority", w.killControllers(w.log.majority() - 1)
}

func leaveABareMajority(w *world) (string, func()) {
	return "there is a bare majority", w.killControllers(w.log.majority())
}

func loseTheStores(w *world) (string, func()) {
	for _, s := range w.stores {
		s.stop()
	}
	return "there is no store", func() {
		for _, s := range w.stores {
			s.powerOn()
		}
	}
}

func freezeAllRelaysButOne(w *world) (string, func()) {
	spared := pick(w, w.relays)
	frozen := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == spared })
	for _, r := range frozen {
		r.frozen, r.stallsDials = true, true
	}
	return "every relay but " + spared.name + " is frozen", func() {
		for _, r := range frozen {
			r.stallsDials = false
			r.thaw()
		}
	}
}

// slowDownHosts gives some hosts a slow link to every relay.
func slowDownHosts(w *world) (string, func()) {
	slow := []*machine{pick(w, w.hosts).machine}
	for _, h := range w.hosts {
		if w.chance(0.3) {
			slow = append(slow, h.machine)
		}
	}
	return w.slowDown("some hosts", slow)
}

// slowDownControllers puts the slow link between the relays and the leader instead.
func slowDownControllers(w *world) (string, func()) {
	var slow []*machine
	for _, c := range w.log.controllers {
		slow = append(slow, c.machine)
	}
	return w.slowDown("the controllers", slow)
}

// slowDown delays what some machines say to relays, and hear from them.
func (w *world) slowDown(who string, slow []*machine) (string, func()) {
	roundTrip := w.between(leastSlowRoundTrip, mostSlowRoundTrip)
	for _, m := range slow {
		m.lag = roundTrip / 2
	}
	return fmt.Sprintf("%s have a round trip of %v to the relays", who, roundTrip), func() {
		for _, m := range slow {
			m.lag = 0
		}
	}
}
