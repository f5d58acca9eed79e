package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the feature LostHosts: its faults and orders, the check of who is out of the count, and what it demands of a calm fleet.

const (
	// rebootBake is long enough to tell a success that waits for a second bake from one that waits for permits to run out.
	rebootBake = 6 * time.Second
	// ignoreAfter is the service's ignore_silent.after and ignore_slow.after.
	ignoreAfter = 10 * time.Second
)

// prepareLostHosts gives the service an early wave, and two services in three both rules.
func (w *run) prepareLostHosts(size *fleetSize) {
	size.hosts = max(size.hosts, 2*regions)
	policy := w.spec.Policy
	policy.WavesPercent, policy.BakeMs, policy.DeadlineMs = []float64{30, 100}, rebootBake.Milliseconds(), 2*deadline.Milliseconds()
	if w.chance(2.0 / 3) {
		policy.IgnoreSilent = &api.IgnoreSilent{AfterMs: ignoreAfter.Milliseconds(), Max: &api.Amount{Percent: 50}}
		policy.IgnoreSlow = &api.IgnoreSlow{AfterMs: ignoreAfter.Milliseconds(), Max: &api.Amount{Percent: 50}}
	}
}

var lostHostFaults = []fault{loseSomeRegion, starveHost, excludeSomeHosts, cutHostPower}

func loseSomeRegion(w *run) (string, func()) { return w.loseRegion(pick(w, w.hosts).Region) }

// loseRegion cuts the power of a region's hosts and relays.
func (w *run) loseRegion(region string) (string, func()) {
	var restarts []func()
	for _, h := range w.hosts {
		if h.Region == region && h.Programs.Running() {
			h.powerOff()
			restarts = append(restarts, h.boot)
		}
	}
	for _, r := range w.relays {
		if r.Region == region && r.Running() {
			r.PowerOff()
			restarts = append(restarts, r.Start)
		}
	}
	return "lose " + region, func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

func starveHost(w *run) (string, func()) {
	h := w.someCountedHost()
	h.starved = true
	return "let no download through to " + h.Name, func() { h.starved = false }
}

func excludeSomeHosts(w *run) (string, func()) {
	h, hosts := pick(w, w.hosts), &api.Selector{Labels: map[string]*api.Values{}}
	for _, key := range pick(w, [][]string{{"name"}, {"region"}, {"region", "rack"}, {"rack"}}) {
		hosts.Labels[key] = &api.Values{AnyOf: []string{fleet.Label(h.Node, key)}}
	}
	w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Hosts: hosts, UntilIncluded: w.chance(0.5)})
	return "exclude " + fleet.DescribeSelector(hosts), func() {
		w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_INCLUDE, Hosts: hosts})
	}
}

func inRegions(names ...string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: names}}}
}

// includeAll ends the exclusions whose own end was lost in a storm.
func (w *run) includeAll() {
	w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_INCLUDE, Hosts: inRegions(w.Log.Truth.RegionsOf(w.Log.Truth.AllHosts())...)})
}

func (w *run) someCountedHost() *host {
	return pick(w, slices.DeleteFunc(slices.Clone(w.hosts), (*host).isCanary))
}

// orderCount gives an order to every controller that believes that it leads.
func (w *run) orderCount(change *api.ChangeNodeRequest) {
	change.Reason = "an outage"
	w.confirmedAnExclusion = w.confirmedAnExclusion || change.Confirmed
	for _, h := range w.hosts {
		h.orderedOut = h.orderedOut || change.Action == api.ChangeNodeRequest_ACTION_EXCLUDE && fleet.Selects(change.Hosts, h.Node)
	}
	for _, c := range w.Log.Controllers {
		if c.Term != nil {
			c.Term.Order(&api.Command{By: "operator", Kind: &api.Command_ChangeNode{ChangeNode: change}}, func(leaderdriver.Outcome) {})
		}
	}
}

// checkUncounted returns the hosts that a success says were out of its count, and requires an order or a rule for each.
func (c *checker) checkUncounted(r *api.Rollout) []string {
	w, e, seen := c.w, r.Ending, c.watching(r.Id)
	byRules := len(e.Ignored) + len(e.Slow)
	if byRules > 0 && (w.spec.Policy.IgnoreSilent == nil || byRules > int(r.HostCount)) {
		w.violate("P6", "rollout %s ignored %d hosts, which its service file does not allow", r.Id, byRules)
	}
	for _, name := range e.Excluded {
		if !w.hostNamed[name].orderedOut {
			w.violate("P6", "rollout %s did not count %s, which nobody had excluded", r.Id, name)
		}
	}
	for _, start := range w.source.buildOf[r.Release.Build].starts {
		wasQuick := start.rollout == r.Id && start.began-seen.acceptedAt < ignoreAfter*9/10
		// A stolen relay can hide that its own hosts have started, as docs/SECURITY.md says.
		if wasQuick && slices.Contains(e.Slow, start.where) && w.hostNamed[start.where].misreportedAt <= seen.acceptedAt {
			w.violate("P6", "rollout %s calls %s slow, which had started its build after %v", r.Id, start.where, start.began-seen.acceptedAt)
		}
	}
	for _, name := range slices.Concat(e.Ignored, e.Left) {
		// A stolen relay can hide that its own hosts have asked for permits.
		if h := w.hostNamed[name]; h.misreportedAt == 0 && c.diedAfterItsSwitch(h, r) {
			w.violate("P6", "rollout %s did not count %s, which went down after it had started the build", r.Id, name)
		}
	}
	c.checkFloor(r)
	uncounted := slices.Concat(e.Ignored, e.Slow, e.Excluded)
	if all := int(r.HostCount) + len(e.Canaries) + len(uncounted); int(e.AllCount) != all {
		w.violate("P6", "rollout %s gives its share of %d hosts, and there were %d", r.Id, e.AllCount, all)
	}
	if len(uncounted) > 0 {
		w.counts[PartialSuccesses]++
	}
	return uncounted
}

func (c *checker) hasStarted(h *host, r *api.Rollout) bool {
	return slices.ContainsFunc(c.w.source.buildOf[r.Release.Build].starts, func(s *attempt) bool { return s.rollout == r.Id && s.where == h.Name })
}

// diedAfterItsSwitch reports whether a host has been down since it started a rollout's build, for long enough that the leader knows.
func (c *checker) diedAfterItsSwitch(h *host, r *api.Rollout) bool {
	cuts := c.cutAt[h.Name]
	return c.hasStarted(h, r) && !h.Programs.Running() && len(cuts) > 0 && c.w.now() > slices.Max(cuts)+2*fleet.ReportLife
}

// checkFloor requires a success to count half of the hosts that no confirmed order has named. It takes those from the world and the orders.
func (c *checker) checkFloor(r *api.Rollout) {
	w, all := c.w, 0
	if !w.has[LostHosts] || w.has[Pins] || w.has[Tryouts] || fleet.IsRestart(r) || w.confirmedAnExclusion {
		return
	}
	for _, h := range w.hosts {
		if !h.isCanary() {
			all++
		}
	}
	if 2*int(r.HostCount) < all {
		w.violate("P6", "rollout %s succeeded on %d of %d hosts, and no order has allowed that", r.Id, r.HostCount, all)
	}
}

// loseHostsInTurn ships one build through each kind of trouble, in a fleet that has no other.
func (w *run) loseHostsInTurn() {
	for _, demand := range []func(){w.demandThatBakesStand, w.demandShippingWithoutARegion, w.demandShippingPastAStraggler, w.demandThatAKillerIsStopped} {
		if w.failed() {
			return
		}
		w.people.mergeFix()
		w.converge()
		w.pass(ignoreAfter)
		for _, h := range w.hosts {
			h.orderedOut = false
		}
		w.activeFaults++
		demand()
		w.people.thaw() // A build that is shipped by hand freezes the train.
		w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
	}
}

// shipSound starts a rollout of a new build. The function that it returns reads that rollout, and gives nil until it is accepted.
func (w *run) shipSound() func() *api.Rollout {
	b := w.source.buildByHand(nil)
	w.people.publish(&api.RegisterBuildRequest{Build: b.id})
	w.pass(time.Second)
	return w.shipByHand(b.id, "")
}

// shipByHand is shipSound for a build that is there already, and may have had an earlier rollout.
func (w *run) shipByHand(build, earlier string) func() *api.Rollout {
	w.people.order(&api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: build, DespiteFreeze: true}}})
	return func() *api.Rollout {
		all := w.service().Rollouts
		if i := slices.IndexFunc(all, func(r *api.Rollout) bool { return r.Release.Build == build && r.Id != earlier }); i >= 0 {
			return all[i]
		}
		return nil
	}
}

// demandEnding waits for a rollout to end, and requires a success or a rollback.
func (w *run) demandEnding(rollout func() *api.Rollout, succeeds bool, trouble string) {
	w.runUntil(3*deadline, func() bool { return rollout().GetEnding() != nil })
	if e := rollout().GetEnding(); (e.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED) != succeeds && !w.failed() {
		w.violate(map[bool]string{true: "P9", false: "P6"}[succeeds], "after the fault %q, a rollout ended with {%v}", trouble, e)
	}
}

// demandThatBakesStand reboots a host of a paused rollout, before or after it has served its bake, and perhaps after a crash.
// The checker requires a second bake where one is due, and this that there is none otherwise.
func (w *run) demandThatBakesStand() {
	rollout, h := w.shipSound(), w.someCountedHost()
	steer := func(action api.SteerRequest_Action) {
		w.people.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: rollout().GetId(), Action: action}}})
	}
	serves := func() bool { return rollout() != nil && h.serving().GetRelease().GetId() == rollout().Release.Id }
	served, crashes := w.chance(0.7), w.chance(0.4)
	if w.runUntil(deadline, serves); served {
		w.runUntil(deadline, func() bool { return len(rollout().GetWaves()) == 2 && track.OpenWave(rollout()).Reached != nil })
		steer(api.SteerRequest_ACTION_PAUSE)
		w.pass(2 * rebootBake)
	}
	if crashes {
		h.CrashServing(serviceName)
		w.pass(2 * time.Second)
	}
	h.powerOff()
	w.pass(time.Second)
	h.boot()
	w.runUntil(deadline, serves)
	backAt := w.now()
	steer(api.SteerRequest_ACTION_RESUME)
	w.demandEnding(rollout, true, "reboot "+h.Name)
	if served && !crashes && !w.failed() && w.checker.watching(rollout().Id).successAt > backAt+rebootBake-time.Second {
		w.violate("P9", "rollout %s waited for %s to serve a second bake after a reboot", rollout().Id, h.Name)
	}
}

func (w *run) demandShippingWithoutARegion() {
	region := pick(w, w.relays).Region
	rollout := w.shipSound()
	wave := 1 + w.Random.IntN(2)
	starting := func(h *host) bool {
		assigned := fleet.Assign(w.service().Goal, h.Node).Release
		return assigned.GetRollout() == rollout().Id && h.serving().GetRelease().GetId() != assigned.Id
	}
	w.runUntil(deadline, func() bool {
		return len(rollout().GetWaves()) == wave && track.OpenWave(rollout()).Reached != nil && !slices.ContainsFunc(w.hosts, starting)
	})
	w.pass(time.Second) // The last host to start reports that it is healthy.
	what, undo := w.loseRegion(region)
	if w.pass(ignoreAfter); w.spec.Policy.IgnoreSilent == nil {
		w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Hosts: inRegions(region), Confirmed: true})
	} else {
		rollout = w.demandASecondTry(rollout, what)
	}
	w.demandEnding(rollout, true, what)
	undo()
	w.demand("P6", "the region is back", servingWithin, "is still out of the count", func(h *host) bool {
		return h.isCanary() || w.service().Counted().Contains(h.Number)
	})
}

// demandASecondTry requires a rollout that has lost hosts after their switch to end soon and bar nothing, and ships its build again.
func (w *run) demandASecondTry(rollout func() *api.Rollout, trouble string) func() *api.Rollout {
	first := rollout()
	if !slices.ContainsFunc(w.hosts, func(h *host) bool { return !h.isCanary() && !h.Programs.Running() && w.checker.hasStarted(h, first) }) {
		return rollout
	}
	w.runUntil(3*fleet.ReportLife, func() bool { return rollout().GetEnding() != nil })
	if e := rollout().GetEnding(); !e.GetLostHosts() && !w.failed() {
		w.violate("P9", "after the fault %q, a rollout did not make way, and its ending is {%v}", trouble, e)
	}
	w.pass(2 * time.Second)
	return w.shipByHand(first.Release.Build, first.Id)
}

func (w *run) demandShippingPastAStraggler() {
	what, undo := starveHost(w)
	canSpareOne := len(slices.DeleteFunc(slices.Clone(w.hosts), (*host).isCanary)) >= 200
	w.demandEnding(w.shipSound(), canSpareOne || w.spec.Policy.IgnoreSlow != nil, what)
	undo()
}

// demandThatAKillerIsStopped ships a build that takes down every host that runs it, or those of the region in which it runs first.
func (w *run) demandThatAKillerIsStopped() {
	rollout, everywhere, takes := w.shipSound(), w.chance(0.3), w.between(0, rebootBake-2*time.Second)
	var victims []*host
	w.runUntil(3*deadline, func() bool {
		for _, h := range w.hosts {
			prone := everywhere || len(victims) == 0 || h.Region == victims[0].Region
			serves, periods := rollout() != nil && h.serving().GetRelease().GetId() == rollout().Release.Id, w.checker.periods[h]
			if prone && serves && w.now() >= periods[len(periods)-1].from+takes {
				h.powerOff()
				victims = append(victims, h)
			}
		}
		return rollout().GetEnding() != nil || len(rollout().GetWaves()) > 1 || w.hasWaitedOutTheRule(victims)
	})
	if len(rollout().GetWaves()) > 1 {
		w.violate("P6", "rollout %s left its first wave, although its build had taken %d hosts down", rollout().Id, len(victims))
	}
	w.people.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: rollout().GetId(), Action: api.SteerRequest_ACTION_ABORT}}})
	w.demandEnding(rollout, false, "a build takes its hosts down")
	for _, h := range victims {
		h.boot()
	}
}

// hasWaitedOutTheRule reports whether the first victim has been silent for long enough to be ignored and replaced, with a bake after that.
func (w *run) hasWaitedOutTheRule(victims []*host) bool {
	return len(victims) > 0 && w.now() > slices.Max(w.checker.cutAt[victims[0].Name])+2*(fleet.ReportLife+ignoreAfter+rebootBake)
}
