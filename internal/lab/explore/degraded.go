package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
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

// degrade puts a fleet that has converged into one degraded state, and demands progress while that lasts: hosts whose
// programs stop serve again and, if the state allows it, a success is withdrawn from every host.
func (w *run) degrade() {
	state := pick(w, degradedStates)
	// Two sound builds in a row give every host a last good build, and one to go back to.
	for range 2 {
		w.people.mergeFix()
		w.converge()
	}
	w.pass(5 * time.Second)
	if w.failed() {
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
	w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
}

func (w *run) demandRestarts(state string) {
	for _, h := range w.hosts {
		if w.chance(0.5) {
			h.CrashServing(serviceName)
		} else {
			h.powerOff()
			h.boot()
		}
	}
	w.demand("P8", state, servingWithin, "serves nothing", func(h *host) bool { return h.serving().GetHealthy() })
}

// demandWithdrawal gives the order while hosts are restarting the build, and sometimes just after the leader has changed. One
// host is off, and must find out about the order before it starts anything.
func (w *run) demandWithdrawal(state string) {
	bad, absent := w.service().Stable(), pick(w, w.hosts)
	absent.powerOff()
	for _, h := range w.hosts {
		h.Programs.After(w.between(0, 6*time.Second), func() { h.CrashServing(serviceName) })
	}
	w.pass(5 * time.Second)
	if w.chance(0.3) {
		w.Log.Current.End()
	}

	// Nothing excuses a start of the build once it is withdrawn: every host can hear the leader.
	w.checker.knownToAll = bad.Build
	order := &api.Command{By: "operator", Key: "withdrawal", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: bad.Rollout}}}
	withdrawn := func() bool {
		w.people.send(order)
		return w.service().Barred(bad.Build) != nil
	}
	if !w.runUntil(backWhenDegradedWithin, withdrawn) && !w.failed() {
		w.violate("P5", "a withdrawal was not committed in %v (%s)", backWhenDegradedWithin, state)
	}
	w.pass(5 * time.Second)
	absent.boot()
	w.demand("P5", state, backWhenDegradedWithin, "is not back from build "+fleet.Short(bad.Build), func(h *host) bool {
		return h.serving().GetRelease().GetId() == w.service().Stable().GetId()
	})
	w.checker.knownToAll = ""
}

// demand requires something to be true of every host before a limit.
func (w *run) demand(promise, state string, limit time.Duration, orElse string, holds func(*host) bool) {
	laggard := func() int { return slices.IndexFunc(w.hosts, func(h *host) bool { return !holds(h) }) }
	if !w.runUntil(limit, func() bool { return laggard() < 0 }) && !w.failed() {
		w.violate(promise, "after %v, %s %s (%s)", limit, w.hosts[laggard()].Name, orElse, state)
	}
}

func together(first, second fault) fault {
	return func(w *run) (string, func()) {
		one, undoOne := first(w)
		other, undoOther := second(w)
		return one + ", and " + other, func() { undoOne(); undoOther() }
	}
}

// killControllers kills all but the given number. The leader is the first to go, so that a new one has to start from nothing.
func (w *run) killControllers(leaving int) (undo func()) {
	leader := slices.Index(w.Log.Controllers, w.Log.Current.Controller)
	victims := slices.Concat(w.Log.Controllers[leader:], w.Log.Controllers[:leader])[:len(w.Log.Controllers)-leaving]
	for _, c := range victims {
		c.Kill()
	}
	return func() {
		for _, c := range victims {
			c.Start()
		}
	}
}

func loseTheMajority(w *run) (string, func()) {
	return "there is no majority", w.killControllers(w.Log.Majority() - 1)
}

func leaveABareMajority(w *run) (string, func()) {
	return "there is a bare majority", w.killControllers(w.Log.Majority())
}

func loseTheStores(w *run) (string, func()) {
	for _, s := range w.stores {
		s.PowerOff()
	}
	return "there is no store", func() {
		for _, s := range w.stores {
			s.Start()
		}
	}
}

func freezeAllRelaysButOne(w *run) (string, func()) {
	spared := pick(w, w.relays)
	frozen := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == spared })
	for _, r := range frozen {
		r.Freeze(true)
	}
	return "every relay but " + spared.Name + " is frozen", func() {
		for _, r := range frozen {
			r.Freeze(false)
		}
	}
}

// slowDownHosts gives some hosts a slow link to every relay.
func slowDownHosts(w *run) (string, func()) {
	slow := []*world.Machine{pick(w, w.hosts).Machine}
	for _, h := range w.hosts {
		if w.chance(0.3) {
			slow = append(slow, h.Machine)
		}
	}
	return w.slowDown("some hosts", slow)
}

// slowDownControllers puts the slow link between the relays and the leader instead.
func slowDownControllers(w *run) (string, func()) {
	var slow []*world.Machine
	for _, c := range w.Log.Controllers {
		slow = append(slow, c.Machine)
	}
	return w.slowDown("the controllers", slow)
}

// slowDown delays every message on the connections of some machines.
func (w *run) slowDown(who string, slow []*world.Machine) (string, func()) {
	roundTrip := w.between(leastSlowRoundTrip, mostSlowRoundTrip)
	for _, m := range slow {
		m.Lag = roundTrip / 2
	}
	return fmt.Sprintf("%s have a round trip of %v to the relays", who, roundTrip), func() {
		for _, m := range slow {
			m.Lag = 0
		}
	}
}
