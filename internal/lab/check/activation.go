package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// cutOffMemory is how long after a fault a host may still believe that it is cut off.
	cutOffMemory = 15 * second
	// permitPatience is the least that a host asks for a permit before it counts as cut off: 6 s, less a second for a program
	// to log the signal that began the wait.
	permitPatience = 5 * second
	// propagationTime is how long a connected host may take to learn of a success.
	propagationTime = 3 * second
	// recoveryTime is how long a host with no healthy program may take to serve again.
	recoveryTime = 30 * second
	// fetchPatience is the least that such a host waits for its goal's build before it starts the fallback.
	fetchPatience = 15 * second
	// namedGoodReleases is how many good releases a goal names, the stable one included, until a host asks for an older one of its own.
	namedGoodReleases = 5
	// slowLinkAllowance is what a host under a delay is given to roll back, beyond the deadline. A lab's deadline is
	// seconds where a real one is minutes, but round trips do not shrink with it.
	slowLinkAllowance = 8 * longestRoundTrip
)

// An activation is a start of a program, or a switch of traffic to it. It happened between from and until.
type activation struct {
	*process
	verb        string
	from, until moment
}

func (h *instance) activations() (all []activation) {
	for _, p := range h.processes {
		all = append(all, activation{p, "started", p.forked, p.started})
	}
	var lastOther moment // when the last request was sent that another process answered
	for i, p := range h.probes {
		if i > 0 && h.probes[i-1].by != nil {
			lastOther = moment(p.PreviousSent)
		}
		if p.by != nil && p.by.serving == p.at {
			all = append(all, activation{p.by, "switched to", max(lastOther, min(p.by.ready, p.at)), p.at})
		}
	}
	return all
}

// P4, P5: a host activates only what its goal assigns to it, the goal's fallback, or, cut off, its last good build.
func (r *record) onlyGoalsAreActivated() {
	for _, h := range r.instances {
		for _, a := range h.activations() {
			if promise, why := r.whyForbidden(h, a); why != "" && !r.ofLostGoal(h, a) {
				r.violation(promise, "%s %s build %s of %s between %v and %v, %s",
					h.Name, a.verb, short(a.Build), h.service, a.from, a.until, why)
			}
		}
	}
}

// whyForbidden returns why no rollout or canary run justifies an activation, or "" if one does.
func (r *record) whyForbidden(h *instance, a activation) (promise, why string) {
	promise, why = "P4", "which no rollout had assigned to it"
	rollouts := r.rolloutsTo(h)
	for i, o := range rollouts {
		if o.build() != a.Build || o.ordered > a.until || o.Release.GetRun().GetEnv()[program.EnvSettings] != a.Settings {
			continue
		}
		if promise, why = r.forbids(h, a, o, rollouts[i+1:]); why == "" {
			return "", ""
		}
	}
	if slices.ContainsFunc(r.unlisted, func(o *rollout) bool { return r.unlistedAllows(h, a, o) }) {
		return "", ""
	}
	if r.mayFollowTheLastStage(h, a) && r.excuse(a.excuse(notYetPlaced)) {
		return "", ""
	}
	if promise, why = r.canaryForbids(h, a, promise, why); why == "" && r.surelyUnpermitted(h, a) {
		return "P4", unpermitted
	}
	return promise, why
}

func (a activation) excuse(name string) excuse { return excuse{name, a.Host, a.Build, a.from, a.until} }

const unpermitted = "as a candidate, when no leader had been there to permit it"

// surelyUnpermitted reports whether a program was started when there had been no majority for longer than any permit lasts.
func (r *record) surelyUnpermitted(h *instance, a activation) bool {
	from := a.forked - longestPermit - tickLength
	return a.verb == "started" && !r.stopped(h.Name, from, a.until) &&
		!r.ever(from, a.until, func(t moment) bool { return !r.tickAt(t).leaderless })
}

// forbids returns why rollout o does not justify an activation of its build, or "" if it does.
func (r *record) forbids(h *instance, a activation, o *rollout, later []*rollout) (promise, why string) {
	switch {
	case !o.succeeded() && a.from > o.undone():
		return "P5", "after rollout " + o.Id + " was rolled back"
	case r.outsideWaves(h, o, a.until):
		return "P4", "although it was in no open wave of rollout " + o.Id
	case (!o.succeeded() || a.until < o.running) && r.surelyUnpermitted(h, a):
		return "P4", unpermitted
	case !o.succeeded():
		return "", ""
	case r.mayBeIsolated(h, a):
		if a.from > o.recalled && r.knewOfWithdrawal(h, o, a.from) {
			return "P5", "cut off, but knowing that rollout " + o.Id + " was withdrawn"
		}
		r.excuse(a.excuse(cutOff))
		return "", ""
	case a.from > o.recalled:
		return "P5", "after rollout " + o.Id + " was withdrawn"
	}
	// A withdrawal makes the build before it stable again, and may have been ordered as soon as the success was there.
	var newer []*rollout
	goal := o
	for _, n := range later {
		if !n.succeeded() || n.ended >= a.from || r.mayBeRecalled(n, a.until) {
			continue
		}
		if goal = n; n.build() != o.build() && !slices.ContainsFunc(newer, n.hasTheReleaseOf) {
			newer = append(newer, n)
		}
	}
	// A host goes back further than the fallback only if its goal does not arrive, and never past a build that it could run.
	couldRun := func(n *rollout) bool { return !r.mayHaveFailed(h, n, a.until) && !r.mayStillFetch(h, n, a) }
	awaited := slices.ContainsFunc(newer, func(n *rollout) bool { return r.mayStillFetch(h, n, a) })
	ranIt := slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == o.build() && p.started < a.forked })
	if !goal.hasThePlaceOf(o) && !awaited {
		return "P4", "with other data, another user or other ports than its goal, rollout " + goal.Id
	}
	// The fallback is the newest other build in the goal's place, however many settings the goal's build has had since.
	inPlace := slices.DeleteFunc(slices.Clone(newer), func(n *rollout) bool { return !goal.hasThePlaceOf(n) })
	pastFallback := slices.ContainsFunc(inPlace, func(n *rollout) bool { return n.build() != inPlace[0].build() })
	if slices.ContainsFunc(newer, couldRun) || pastFallback && !awaited || len(newer) >= namedGoodReleases && !ranIt {
		return "P4", "although its goal was rollout " + newer[len(newer)-1].Id
	}
	return "", ""
}

// hasThePlaceOf reports whether two rollouts' programs have the same data, user and ports.
func (o *rollout) hasThePlaceOf(other *rollout) bool {
	place := func(run *api.Run) []string {
		parts := []string{run.GetData(), run.GetUser(), run.GetListen(), fmt.Sprint(run.GetPort())}
		for _, mount := range slices.Sorted(slices.Values(run.GetMounts())) {
			if strings.HasSuffix(mount, ":rw") {
				parts = append(parts, mount)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(run.GetPorts())) {
			if port := run.Ports[name]; port.Listen != "" || port.Port != 0 { // Nobody can rely on a port that is chosen at each start.
				parts = append(parts, name, port.Listen, fmt.Sprint(port.Port))
			}
		}
		return parts
	}
	return slices.Equal(place(o.Release.GetRun()), place(other.Release.GetRun()))
}

// mayBeRecalled reports whether a successful rollout's build may have been withdrawn or rejected by the given moment.
func (r *record) mayBeRecalled(o *rollout, by moment) bool {
	return o.recalled != never && slices.ContainsFunc(r.rolloutsOf(o.Service), func(same *rollout) bool {
		if !o.withdrawnWith(same) && (same.build() != o.build() || same.rejected() == never) {
			return false
		}
		return !same.succeeded() && same.running <= by && same.ordered <= by ||
			slices.ContainsFunc(r.orders("Rollback"), func(order *order) bool {
				return order.invoked <= by && (order.answer() == same.Id || order.done == nil)
			})
	})
}

// outsideWaves reports whether the host was certainly in none of the rollout's waves at the given moment: a read of the goal
// that began later shows it outside them, and no earlier read shows it inside.
func (r *record) outsideWaves(h *instance, o *rollout, by moment) bool {
	number, known := r.numbers[h.Name]
	if !known || o.build() == o.Previous.GetBuild() {
		return false
	}
	for _, g := range r.goals[o.Service] {
		if g.ActiveRollout != o.Id {
			continue
		}
		waves := roaring.New()
		if _ = waves.UnmarshalBinary(g.Goal.GetWaveHosts()); g.Goal.GetLastWave() || waves.Contains(number) {
			return false
		}
		if g.invoked > by {
			return true
		}
	}
	return false
}

// mayHaveFailed reports whether a host may have been unable to keep a rollout's build alive, by some moment.
func (r *record) mayHaveFailed(h *instance, o *rollout, by moment) bool {
	tried := slices.IndexFunc(h.processes, func(p *process) bool { return p.Build == o.build() && p.started < by })
	return tried >= 0 && (badOn(r.programOf(o.Release), h) || r.affected(h.Name, h.processes[tried].forked, by, harmsPrograms...) ||
		r.excuse(r.harmsOn([]*instance{h}, o.build(), r.acceptedAfter(o), by)...))
}

// mayStillFetch reports whether a host may have stopped waiting for a rollout's build to arrive: it had never started that
// build, and had been up and served nobody for fetchPatience.
func (r *record) mayStillFetch(h *instance, o *rollout, a activation) bool {
	started := slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == o.build() && p.started < a.forked })
	booted := h.booted > a.forked-fetchPatience || slices.ContainsFunc(r.faults, func(f *fault) bool {
		return f.on(h.Name) && f.is(restarts) && f.Spec.StopsHost() && !f.ofSupervisors() &&
			a.forked-fetchPatience < f.lifting && f.lifting < a.forked
	})
	return !started && !booted && !r.ever(a.forked-fetchPatience, a.forked, func(t moment) bool {
		seen := h.seenAt(t)
		return seen.by != nil && seen.Error == ""
	})
}

// mayBeIsolated reports whether P4's exception may apply: the host was cut off, and had no healthy program.
func (r *record) mayBeIsolated(h *instance, a activation) bool {
	if !r.mayBeCutOff(h, a.forked-cutOffMemory, a.until) {
		return false
	}
	serving := h.seenAt(a.forked).by
	if serving == nil || serving.failed <= a.started || len(r.harmsTo(h, serving, a.forked-recoveryTime, a.started)) > 0 || r.stopped(h.Name, serving.started, a.started) ||
		r.madeWayInVain(h, serving, a) || h.leftWithNothing(serving, a) {
		return true
	}
	// A healthy program was serving, so the start needed a permit. The switch needs none if that program has failed since,
	// and the host is still cut off.
	last := h.seenAt(a.from).by
	return serving.failed <= a.until && (last == nil || last.failed <= a.until) && r.mayBeCutOff(h, a.from-cutOffMemory, a.until)
}

// leftWithNothing reports whether the program that last answered had been stopped permitPatience before, and every later one had crashed.
// Clients then wait on the held socket, so no probe shows it. If one of them fails, that breaks P3.
func (h *instance) leftWithNothing(last *process, a activation) bool {
	later := slices.DeleteFunc(slices.Clone(h.processes), func(p *process) bool { return p.started <= last.started || p.started >= a.started })
	return last.signalled+permitPatience <= a.started && len(later) > 0 &&
		!slices.ContainsFunc(later, func(p *process) bool { return p.crashed > a.forked })
}

// knewOfWithdrawal reports whether the host must have known that o was withdrawn. It must if it started another build
// afterwards at a time when that took a permit, and has not lost its disk since. Making way for a successor takes a permit too.
func (r *record) knewOfWithdrawal(h *instance, o *rollout, by moment) bool {
	return r.madeWayBetween(h, o.recalled, by) || slices.ContainsFunc(h.processes, func(p *process) bool {
		return p.forked > o.recalled && p.started < by && p.Build != o.build() &&
			!r.mayBeIsolated(h, activation{process: p, until: p.started}) && !r.affected(h.Name, p.forked, by, damages...)
	})
}

// P4: while a rollout runs, a host leaves its candidate only if that fails, and then does not come back to it. It may
// start it once more, for a second look. If the candidate has had clients, it gets none again. If it has had them, or the
// look fails before it is ready, that look is the last, unless a fault of the host has spoilt it.
func (r *record) hostsDoNotFlip() {
	for _, o := range r.rollouts {
		for _, h := range r.hostsIn(o) {
			var tried, left *process
			var served, lookedAgain, lostTraffic bool
			for _, p := range h.processes {
				switch {
				case r.lostAfter(o.ordered) <= p.started, p.forked < o.seen || p.started > o.running ||
					r.mayBeCutOff(h, p.forked-cutOffMemory, p.started) && p.Build != o.build():
				case tried != nil && r.affected(h.Name, tried.forked, p.started, damages...):
					tried, left, served, lookedAgain, lostTraffic = nil, nil, false, false, false
				case p.Build == o.build() && lostTraffic && p.serving < o.running:
					r.violation("P4", "%s took its clients from the build of rollout %s, and gave them to it again at %v", h.Name, o.Id, p.serving)
				case p.Build == o.build() && left != nil && !lookedAgain:
					tried, left, lookedAgain, served = p, nil, true, served || p.serving != never
				case p.Build == o.build() && lookedAgain && (lostTraffic || !served && tried.ready == never) &&
					!r.affected(h.Name, tried.forked, p.started, harmsPrograms...):
					r.violation("P4", "%s took a second look at rollout %s at %v, and started its build again at %v",
						h.Name, o.Id, tried.started, p.started)
				case p.Build == o.build() && left != nil:
					r.violation("P4", "%s gave up on rollout %s at %v, and started its build again at %v",
						h.Name, o.Id, left.started, p.started)
				case p.Build == o.build():
					tried, served = p, served || p.serving != never
				case tried != nil && !r.mayHaveFailed(h, o, p.started):
					r.violation("P4", "%s left the sound build of rollout %s for %s at %v",
						h.Name, o.Id, short(p.Build), p.started)
				case tried != nil:
					left, lostTraffic = p, served
				}
			}
		}
	}
}

// P5: a host that stays connected for the length of the rollback deadline has left the build that was rolled back.
func (r *record) rollbacksAreFast() {
	for _, o := range r.rollouts {
		if o.undone() == never || o.Previous == nil || o.Previous.Build == o.build() {
			continue
		}
		// The time counts from the verdict or the order.
		from, until := o.ended-millis(o.Ending.GetEnded().GetFleetMs()-o.Ending.GetDecided().GetFleetMs()), r.lostAfter(o.undone())
		if o.Withdrawal != nil {
			from = o.withdrawalOrdered()
		}
		for _, again := range r.rolloutsOf(o.Service) {
			if again.build() == o.build() && again.seen > o.seen && again.Stage == o.Stage {
				until = min(until, again.ordered)
			}
			// The build had succeeded before. Unless it is barred, it is the goal once more when its successor is withdrawn.
			// If that overtakes the rollout, one entry does both, and the lab may learn of either first.
			overtook := o.Ending.GetCause() == api.Cause_CAUSE_OVERTAKEN && again.build() == o.Previous.Build && again.Stage == o.Stage &&
				again.Withdrawal.GetCommitted().GetFleetMs() == o.Ending.GetEnded().GetFleetMs()
			if again.Previous.GetBuild() == o.build() && (overtook || o.undone() < again.withdrawn) && again.withdrawn < o.recalled {
				until = min(until, again.withdrawalOrdered()-observationLag)
			}
		}
		for _, h := range r.hostsOf(o.Service) {
			until := min(until, r.triedAgain(h, o, from))
			back := h.leaves(o.build(), until)
			if !o.assignsTo(h) || back < from || badOn(r.programOf(o.Previous), h) {
				continue
			}
			needsDownload := r.affected(h.Name, 0, back, damages...) ||
				!slices.ContainsFunc(h.processes, func(p *process) bool {
					return p.Build == o.Previous.Build && p.started < from
				})
			limit := millis(o.Policy.GetRollbackDeadlineMs())
			able := func(t moment) bool {
				return r.connected(h, t) && !r.mayBeUnableToServe(h, t) && (!needsDownload || len(r.tickAt(t).faults) == 0)
			}
			undelayed := func(t moment) bool { return able(t) && r.tickAt(t).roundTrip(h.node) == 0 }
			if due := min(
				r.heldFor(from, min(back, until), limit, undelayed),
				r.heldFor(from, min(back, until), limit+slowLinkAllowance, able),
			); due != never {
				r.violation("P5", "rollout %s was undone at %v, and %s was due back by %v, but got there at %v",
					o.Id, from, h.Name, due, back)
			}
		}
	}
}

// triedAgain returns when a canary run may have given a host the build of a rollout that was undone at some moment, or never. No run
// may have a build that is barred.
func (r *record) triedAgain(h *instance, o *rollout, undone moment) moment {
	first := never
	for _, run := range r.canaryRuns {
		allowed := o.rejected() == never || r.mayBeLifted(o.Service, o.build(), o.running, run.sightings[0].at)
		if allowed && run.service == o.Service && run.Build == o.build() && run.ended > undone && slices.Contains(run.Hosts, h.Name) {
			first = min(first, r.openedAfter(run))
		}
	}
	return first
}

// leaves returns when the host first answered a probe successfully after its last answer from a build. It returns 0 if that
// build never answered, and never if the host did not leave it.
func (h *instance) leaves(build string, until moment) (at moment) {
	for _, p := range h.probes {
		switch {
		case p.Build == build && p.at < until:
			at = never
		case at == never && p.Error == "":
			at = p.at
		}
	}
	return at
}

// P8: a host with nothing healthy and a last good build soon serves again, whatever state the network and the control
// plane are in. Only a fault of the host's own agent or disk is an excuse, or an outage. A frozen supervisor is none: it can be
// replaced. A fault of a store is one, if a restore has left the host with no build that the goal names.
func (r *record) hostsRecover() {
	for _, h := range r.instances {
		for i, p := range h.probes {
			if p.Error == "" || i > 0 && h.probes[i-1].Error != "" {
				continue
			}
			back := never
			if j := slices.IndexFunc(h.probes[i:], func(p probe) bool { return p.Error == "" }); j >= 0 {
				back = h.probes[i+j].at
			}
			since := moment(p.Sent)
			good := r.goodBuild(h, p.at)
			needsDownload := i > 0 && r.startedInAWindow(h.probes[i-1].by) && h.probes[i-1].by.Build != good
			due := r.heldFor(since, back, recoveryTime, func(t moment) bool {
				return !r.mayBeUnableToServe(h, t) && !slices.ContainsFunc(r.tickAt(t).faults, func(f *fault) bool {
					return f.on(h.Name) && f.is(harmsPrograms) && !(f.ofSupervisors() && f.placed < t) ||
						needsDownload && f.Spec.Target.Role == scenario.Store
				})
			})
			if due != never && good != "" && !r.affected(h.Name, 0, due, damages...) {
				r.violation("P8", "%s had nothing healthy of %s from %v, and was due to serve again by %v, but did so at %v",
					h.Name, h.service, since, due, back)
			}
		}
	}
}

// goodBuild returns the newest successful build, if the host has served it, and it is sound and has not been withdrawn.
func (r *record) goodBuild(h *instance, t moment) string {
	var newest *api.Release
	for _, o := range r.rolloutsTo(h) {
		if o.succeeded() && o.ordered < t {
			if newest = o.Release; o.recalled != never || o.ended+propagationTime > t ||
				r.mayBeCutOff(h, o.ended, o.ended+propagationTime) {
				newest = nil
			}
		}
	}
	if newest == nil || badOn(r.programOf(newest), h) ||
		!slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == newest.Build && p.serving < t }) {
		return ""
	}
	return newest.Build
}

// P8: a host that is cut off and loses power starts the good build that it was serving, and no older one. It is judged only if those are
// the first faults that it has met, and only for as long as it would wait for that build to be made again from its disk.
func (r *record) powerCutsLoseNoGoodBuild() {
	for _, h := range r.instances {
		for i, p := range h.processes {
			first, booted, isolated, harmed := never, never, false, false
			for _, f := range r.faults {
				if f.on(h.Name) && f.began < p.started {
					first, harmed = min(first, f.began), harmed || !f.is([]string{scenario.Isolate, scenario.PowerLoss})
					if isolated = isolated || f.Spec.Do == scenario.Isolate && f.surelyAt(p.forked); f.Spec.Do == scenario.PowerLoss {
						booted = f.lifting
					}
				}
			}
			if i == 0 || harmed || !isolated || booted == never || p.forked > booted+fetchPatience {
				continue
			}
			last := h.processes[i-1]
			wasSound := last.started < first && last.failed == never && last.signalled == never
			if wasSound && p.Build != last.Build && r.goodBuild(h, first) == last.Build && r.goodBuild(h, p.forked) == last.Build {
				r.violation("P8", "%s lost power while it was cut off, and at %v started build %s of %s in place of its last good one, %s",
					h.Name, p.started, short(p.Build), h.service, short(last.Build))
			}
		}
	}
}
