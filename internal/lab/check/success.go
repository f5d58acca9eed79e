package check

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// freshness is the greatest age that a host's health report may have when a success is decided.
	freshness = 6 * second
	// detectionTime is how long a health check takes to find a program unhealthy: three failures, half a second apart.
	detectionTime = 2 * second
	// freezeDetectionTime is how long a host whose supervisor is frozen may still be shown as healthy. It is well short of
	// the 10 s after which a supervisor is replaced, so that replacing it is not enough to pass.
	freezeDetectionTime = 7 * second
	// A service keeps the builds of its last keptGood successes, and the last keptSpare that were registered.
	keptGood, keptSpare = 5, 10
	// A service lists a shipped commit until this many later commits have been merged.
	keptCommits = 2000
)

// P6: the figures of a success add up, and every host that it does not name was healthy on the build through the bake.
func (r *record) successesAreExact() {
	for _, o := range r.rollouts {
		if !o.succeeded() {
			continue
		}
		missing := map[string]bool{}
		for _, m := range o.Ending.Missing {
			if missing[m.Name] = true; m.Reason == "" || r.nodes[m.Name].Role != scenario.Host {
				r.violation("P6", "rollout %s names a missing host that is none, or gives no reason: %v", o.Id, m)
			}
		}
		r.ignoredHostsWereSilent(o)
		r.slowHostsWereBehind(o)
		r.uncountedAddUp(o)
		// A host that was joining as the rollout began may or may not count.
		var least, most, proven int
		for _, h := range r.hostsIn(o) {
			counts := !r.affected(h.Name, 0, never, scenario.Join) || len(h.processes) > 0 && h.processes[0].started < o.ordered
			mayBeOut, isOut := r.excluded(h, o.ordered, o.ended)
			if slices.Contains(o.Ending.Ignored, h.Name) || slices.Contains(o.Ending.Slow, h.Name) {
				mayBeOut, isOut = true, true
			}
			counts, mayCount := counts && !mayBeOut, h.booted < o.seen && !isOut
			healthy := r.baked(h, o)
			if counts && !healthy && !missing[h.Name] {
				r.violation("P6", "rollout %s succeeded at %v without naming %s, which was not healthy on it through the bake",
					o.Id, o.ended, h.Name)
			}
			least, most, proven = least+count(counts), most+count(mayCount), proven+count(healthy && mayCount)
		}
		hosts, healthy := int(o.HostCount), int(o.Ending.HealthyCount)
		switch {
		case hosts < least || hosts > most:
			r.violation("P6", "rollout %s counted %d hosts, but the service had between %d and %d", o.Id, hosts, least, most)
		case healthy+len(missing) != hosts || healthy > proven:
			r.violation("P6", "rollout %s has %d healthy and %d missing of %d, and at most %d were healthy",
				o.Id, healthy, len(missing), hosts, proven)
		case healthy*1000 < hosts*995:
			r.violation("P6", "rollout %s succeeded with %d of %d hosts, which is under 99.5%%", o.Id, healthy, hosts)
		}
	}
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// decidedAfter returns the earliest moment at which a rollout's ending can have been decided. It uses the leader's wall
// clock or, if that may be skewed, the fleet clock, which never runs fast.
func (r *record) decidedAfter(o *rollout) moment {
	if r.roleAffected(scenario.Controller, o.ordered-second, o.ended, scenario.ClockSkew) {
		return min(o.ordered+millis(o.Ending.Decided.GetFleetMs()-o.Accepted.GetFleetMs()), o.ended)
	}
	return min(max(r.began+millis(o.Ending.Decided.GetWallUnixMs()-r.WallUnixMs), o.ordered), o.ended)
}

// baked reports whether there was a moment, shortly before the ending, at which the host could be heard and a process of the build
// was healthy. That process must have been so for the whole bake, unless the one before it had served that when the host went down.
func (r *record) baked(h *instance, o *rollout) bool {
	return slices.ContainsFunc(h.processes, func(p *process) bool {
		if p.Build != o.build() {
			return false
		}
		bakedAt := p.ready + millis(o.Policy.GetBakeMs())
		if r.bakedBeforeAReboot(h, o, p) {
			bakedAt = p.ready
		}
		return r.ever(max(bakedAt, r.decidedAfter(o)-freshness), r.healthyUntil(h, o, p), func(t moment) bool {
			return !r.silent(h.Name, t) && !r.surelyDown(scenario.OfHealth, h.Region, t-detectionTime, t) &&
				!slices.ContainsFunc(r.faults, func(f *fault) bool { return f.freezes(p, t) })
		})
	})
}

// healthyUntil is the last moment of a rollout at which a process may have been taken to be healthy.
func (r *record) healthyUntil(h *instance, o *rollout, p *process) moment {
	until := min(o.ended, p.failed+detectionTime, p.signalled)
	for _, f := range r.faults {
		// A supervisor's successor may start a program before the lab has recorded the kill.
		running := p.started < f.began || p.started < f.placed && !f.ofSupervisors() && !f.ofPrograms()
		adopted := f.ofSupervisors() && h.answersAfter(p, o.ended)
		if f.on(h.Name) && f.endsPrograms() && running && !adopted {
			until = min(until, f.placed)
		}
	}
	return until
}

// bakedBeforeAReboot reports whether an earlier process of the rollout's build served a whole bake, and nothing but losses of the
// whole host ended that one and any in between. A disk that goes back in time can make a host forget one of those losses.
func (r *record) bakedBeforeAReboot(h *instance, o *rollout, p *process) bool {
	for _, earlier := range slices.Backward(h.processes[:slices.Index(h.processes, p)]) {
		if earlier.Build != o.build() {
			continue
		}
		until := r.healthyUntil(h, o, earlier)
		reboots := func(f *fault) bool {
			return f.on(h.Name) && f.endsPrograms() && !f.ofPrograms() && !f.ofSupervisors() && f.placed == until
		}
		if until < o.ordered || !slices.ContainsFunc(r.faults, reboots) {
			return false
		}
		if earlier.ready+millis(o.Policy.GetBakeMs()) <= until {
			return true
		}
	}
	return false
}

// answersAfter reports whether a process answered a probe that was sent after some moment. Probes are recorded only when their answer changes.
func (h *instance) answersAfter(p *process, t moment) bool {
	for i, probe := range h.probes {
		if probe.by == p && (i+1 == len(h.probes) || moment(h.probes[i+1].PreviousSent) > t) {
			return true
		}
	}
	return false
}

// P6: the status does not count a host as healthy while its supervisor is frozen. A reading is recorded only when it
// changes, so the last one is taken to stand only while no other fault could keep the lab from hearing the next.
func (r *record) frozenHostsAreNotHealthy() {
	for _, f := range r.faults {
		if !f.ofSupervisors() || f.Spec.Do != scenario.Pause {
			continue
		}
		for _, service := range r.Scenario.Services {
			hosts := r.countedHostsOf(service.Name)
			counts := slices.DeleteFunc(slices.Clone(r.readings), func(s reading) bool {
				return s.Service != service.Name || s.Hosts == 0
			})
			due := r.heldFor(f.placed, f.lifting, freezeDetectionTime, func(t moment) bool {
				k := r.tickAt(t)
				heard, _ := slices.BinarySearchFunc(counts, t, func(s reading, t moment) int { return cmp.Compare(s.at, t) })
				if heard == 0 || !k.allUp || slices.ContainsFunc(k.faults, func(f *fault) bool { return !f.ofSupervisors() }) {
					return false
				}
				frozen := r.frozenBy(f, hosts, t)
				return frozen > 0 && counts[heard-1].Healthy > counts[heard-1].Hosts-frozen
			})
			if due != never {
				r.violation("P6", "the supervisors of %v were frozen at %v, and the status of %s still counted one as healthy at %v",
					f.Nodes, f.placed, service.Name, due)
			}
		}
	}
}

// frozenBy counts the hosts whose newest program, at some moment, has a supervisor that the fault holds frozen.
func (r *record) frozenBy(f *fault, hosts []*instance, t moment) (frozen int) {
	for _, h := range hosts {
		var newest *process
		for _, p := range h.processes {
			if p.forked <= t {
				newest = p
			}
		}
		mayBeOut, _ := r.excluded(h, f.began, t)
		frozen += count(newest != nil && f.freezes(newest, t) && !mayBeOut)
	}
	return frozen
}

// P6: once the faults are undone, rollouts stop and every host runs the newest success that has not been withdrawn.
func (r *record) hostsReachTheGoal() {
	if r.healed == never {
		return
	}
	for _, service := range r.Scenario.Services {
		goals := r.goals[service.Name]
		if len(goals) == 0 || goals[len(goals)-1].invoked < r.healed {
			r.violation("P10", "no controller said what %s is to run after the faults were undone", service.Name)
			continue
		}
		last := goals[len(goals)-1]
		if last.ActiveRollout != "" {
			r.violation("P6", "%s did not come to rest: rollout %s was running at %v",
				service.Name, last.ActiveRollout, last.returned)
			continue
		}
		var want *api.Release
		moved := false
		for _, o := range r.rolloutsOf(service.Name) {
			if moved = moved || o.ended > last.invoked; o.succeeded() && o.recalled == never {
				want = o.Release
			}
		}
		if moved {
			continue
		}
		if got := last.Goal.GetStable().GetBuild(); got != want.GetBuild() {
			r.violation("P10", "the goal of %s is build %s, but the newest success that stands is %s",
				service.Name, short(got), short(want.GetBuild()))
		}
		for _, h := range r.hostsOf(service.Name) {
			if want != nil && h.last != nil && !badOn(r.programOf(want), h) && !r.endsInARun(h) &&
				(h.last.Error != "" || h.last.Build != want.Build) {
				r.violation("P6", "%s was never brought to build %s of %s: its last answer was %q",
					h.Name, short(want.Build), h.service, short(h.last.Build)+h.last.Error)
			}
		}
	}
}

// endsInARun reports whether a host's last answer came from the build of a canary run that it was in, or had only just left.
func (r *record) endsInARun(h *instance) bool {
	return slices.ContainsFunc(r.canaryRuns, func(run *canaryRun) bool {
		return run.service == h.service && run.Build == h.last.Build && slices.Contains(run.Hosts, h.Name) &&
			moment(h.last.Sent) < r.endedBy(run)+propagationTime
	})
}

// P7: no wave opens for a build that is not ready, and a ready build is intact on stores of two regions. At the end of the
// run so is the goal's build, whatever disks were lost.
func (r *record) readyMeansTwoRegions() {
	regions := func(stores []string) int {
		found := map[string]bool{}
		for _, name := range stores {
			found[r.nodes[name].Region] = true
		}
		return len(found)
	}
	for _, o := range r.rollouts {
		for _, c := range r.calls {
			b, ok := c.response.(*api.Build)
			if !ok || b.Id != o.build() || b.Ready != nil || r.storesDamaged(c.returned) {
				continue
			}
			if started := r.lastStart(o, c.invoked); started > 0 && !r.registeredAgain(o, started, c) && !r.storeRevoked(started, c) &&
				!r.storeLeftSinceReady(b.Id, started, c) {
				r.violation("P7", "build %s was started at %v, but was not ready at %v", short(b.Id), started, c.invoked)
				break
			}
		}
	}
	for _, e := range r.copies {
		c, at := e.Copies, moment(e.At)
		switch {
		case regions(c.Whole) >= 2:
		case at > r.healed && c.Final:
			r.violation("P7", "the goal, build %s, was not repaired: at %v it is whole in %v only", short(c.Build), at, c.Whole)
		case !r.roleAffected(scenario.Store, r.madeAfter(c.Build), at, damages...) && r.needed(c.Build, at):
			r.violation("P7", "build %s was shown as ready, but at %v it was whole in %v only", short(c.Build), at, c.Whole)
		}
	}
}

// storeLeftSinceReady reports whether a build had been shown as ready before a start, and a store was restarted between the last such
// answer and a read, or was long out of reach at the read. A store that starts counts each build only once it has verified it again.
func (r *record) storeLeftSinceReady(build string, started moment, read *call) bool {
	for _, c := range slices.Backward(r.calls) {
		if b, ok := c.response.(*api.Build); ok && b.Id == build && b.Ready != nil && c.returned < started {
			return r.roleAffected(scenario.Store, c.invoked, read.returned, restarts...) || r.storeLongAway(read)
		}
	}
	return false
}

// storeLongAway reports whether, at a read, so many stores may have been out of the leader's reach for 30 s that the rest are
// not in two regions. A store is given some time to connect again after a fault.
func (r *record) storeLongAway(read *call) bool {
	const grace, reconnect = 30 * second, 10 * second
	cutsOff := func(f *fault, store string) bool {
		for _, n := range r.nodes {
			if n.Role == scenario.Controller && f.separates(n.Region, r.nodes[store].Region) {
				return true
			}
		}
		return f.is(silences) && f.on(store)
	}
	regions := map[string]bool{}
	for name, n := range r.nodes {
		if n.Role != scenario.Store {
			continue
		}
		since := read.returned
		for extended := true; extended; { // One fault may follow on from another.
			extended = false
			for _, f := range r.faults {
				if f.began < since && f.gone >= min(since, read.invoked)-reconnect && cutsOff(f, name) {
					since, extended = f.began, true
				}
			}
		}
		if read.returned-since < grace {
			regions[n.Region] = true
		}
	}
	return len(regions) < 2
}

// lastStart is when a host last started a rollout's build before some moment, or 0.
func (r *record) lastStart(o *rollout, before moment) (last moment) {
	for _, h := range r.hostsOf(o.Service) {
		for _, p := range h.processes {
			if p.Build == o.build() && p.started < before {
				last = max(last, p.started)
			}
		}
	}
	return last
}

// registeredAgain reports whether a read may rightly show a rollout's build as not ready. That is so if, since the build was
// last started, the fleet was allowed to forget it, it was registered again, and it has not been shown as ready since.
func (r *record) registeredAgain(o *rollout, started moment, read *call) bool {
	others := map[string]bool{}
	for _, c := range r.calls {
		if c.Method != "RegisterBuild" || c.Fate == history.Refused || c.invoked > read.returned {
			continue
		}
		req := parse(c.Request, &api.RegisterBuildRequest{}).(*api.RegisterBuildRequest)
		if req.Build != o.build() {
			if req.Service == o.Service {
				others[req.Build] = true
			}
			continue
		}
		readyAgain := slices.ContainsFunc(r.calls, func(g *call) bool {
			b, ok := g.response.(*api.Build)
			return ok && b.Id == o.build() && b.Ready != nil && g.invoked > c.returned && g.returned < read.invoked
		})
		if c.invoked > started && len(others) >= keptSpare && !readyAgain && !r.kept(o, c.invoked) {
			return true
		}
		if c.Fate == history.OK {
			clear(others)
		}
	}
	return false
}

// kept reports whether a rollout's build was being rolled out at some moment, or was one of the newest successes.
func (r *record) kept(o *rollout, t moment) bool {
	newer := 0
	for _, e := range slices.Backward(r.rolloutsOf(o.Service)) {
		won := e.succeeded() && e.running < t
		if e.build() == o.build() && (e.seen < t && e.ended > t || won && e.recalled > t && newer < keptGood) {
			return true
		}
		newer += count(won)
	}
	return false
}

func registers(c *call, build string) bool {
	return c.Method == "RegisterBuild" && parse(c.Request, &api.RegisterBuildRequest{}).(*api.RegisterBuildRequest).Build == build
}

func (r *record) storesDamaged(by moment) bool {
	return r.roleAffected(scenario.Store, 0, by, damages...)
}

// madeAfter returns a moment before which no store can have had the build.
func (r *record) madeAfter(build string) moment {
	for _, c := range r.calls {
		if registers(c, build) {
			return c.invoked
		}
	}
	i := slices.IndexFunc(r.rollouts, func(o *rollout) bool { return o.build() == build })
	if i < 0 {
		return 0
	}
	return r.rollouts[i].ordered
}

// needed reports whether the stores had to keep a build at some moment.
func (r *record) needed(build string, t moment) bool {
	return slices.ContainsFunc(r.rollouts, func(o *rollout) bool {
		return o.build() == build && o.undone() > t && o.ended+propagationTime > t
	})
}

// P9: every merged commit is listed, and every sound one is in a success within two thirds of the deadline (30 minutes for a
// deadline of 45). The time counts from the last fault or operator's hold that could delay it.
func (r *record) commitsArrive() {
	known, listed := map[string]bool{}, map[string]moment{}
	for _, c := range r.calls {
		if page, ok := c.response.(*api.ListCommitsResponse); ok && c.invoked > r.healed {
			listed[c.request.(*api.ListCommitsRequest).Service] = c.invoked
			for _, commit := range page.Commits {
				known[commit.Id] = true
			}
		}
	}
	toCome := map[string]int{} // the known commits after the one at hand, by service
	for _, m := range r.merges {
		toCome[m.Service] += count(known[m.Commit])
	}
	for i, m := range r.merges {
		toCome[m.Service] -= count(known[m.Commit])
		arrived, rejected := never, false
		for _, o := range r.rolloutsOf(m.Service) {
			if r.carries(o.Release, i) && o.succeeded() {
				arrived = min(arrived, o.ended)
			} else if r.position(o.Release.GetCommit()) >= i && o.Ending.GetCause() == api.Cause_CAUSE_OPERATOR {
				rejected = true
			}
		}
		if r.takenBack(m) {
			continue // Whatever lands its change again is a commit of its own.
		}
		if !known[m.Commit] && arrived < listed[m.Service] && toCome[m.Service] < keptCommits {
			r.violation("P9", "commit %d of step %d is not among the commits of %s", m.Position, m.Step, m.Service)
		}
		if !m.Sound && !r.shipsAroundItsFault(m) || m.Step == 0 || rejected && arrived == never {
			continue
		}
		service := r.Scenario.Service(m.Service)
		limit := moment(service.Deadline.Duration())*2/3 + moment(service.Every.Duration())
		held, barred := r.heldByOperators(m.Service), r.barredUntilTheNextChange(i)
		if barred(r.finished) && arrived == never {
			continue
		}
		due := r.heldFor(m.at, arrived, limit, func(t moment) bool {
			return !held(t) && !barred(t) && !slices.ContainsFunc(r.tickAt(t).faults, func(f *fault) bool {
				return f.Spec.Do != scenario.ClockSkew && f.Spec.Do != scenario.Join
			})
		})
		if due != never || arrived == never && r.healed != never {
			r.violation("P9", "commit %d of step %d was merged at %v and was due by %v, but was first in a success at %v",
				m.Position, m.Step, m.at, min(due, r.finished), arrived)
		}
	}
}

// barredUntilTheNextChange returns a function that reports whether the merge at index i was waiting, at a moment, for another commit
// to change the build. It must once an excused verdict has barred a sound build that carries it, if that was the newest.
func (r *record) barredUntilTheNextChange(i int) func(moment) bool {
	var waits [][2]moment
	for _, o := range r.rolloutsOf(r.merges[i].Service) {
		made := r.programOf(o.Release)
		if o.Ending.GetCause() != api.Cause_CAUSE_VERDICT || !r.carries(o.Release, i) || made == nil || !made.Behaviour.Sound() ||
			r.excuseVerdict(o) == nil {
			continue
		}
		until := never
		for _, m := range r.merges[max(i, r.position(o.Release.Commit)):] {
			if m.Service == o.Service && m.Sound && m.Program != made.ID && m.Commit != r.merges[i].Commit {
				until = min(until, m.at)
			}
		}
		waits = append(waits, [2]moment{r.acceptedAfter(o), until})
	}
	return inAny(waits)
}

func inAny(ranges [][2]moment) func(moment) bool {
	return func(t moment) bool {
		return slices.ContainsFunc(ranges, func(r [2]moment) bool { return r[0] <= t && t <= r[1] })
	}
}

// heldByOperators returns a function that reports whether an operator was holding a service's commits back at a moment:
// between a rollback or freeze and the thaw, while a build that was shipped by hand rolled out, or while bad settings were held
// to go out with the next build.
func (r *record) heldByOperators(service string) func(moment) bool {
	var holds [][2]moment
	for _, c := range r.calls {
		if c.Method != "Rollback" && c.Method != "Freeze" && c.Method != "Thaw" || c.Fate == history.Refused ||
			parse(c.Request, &api.ServiceOrder{}).(*api.ServiceOrder).Service != service {
			continue
		}
		if c.Method != "Thaw" {
			holds = append(holds, [2]moment{c.invoked, never})
			continue
		}
		for i := range holds {
			if c.Fate == history.OK {
				holds[i][1] = min(holds[i][1], c.returned)
			}
		}
	}
	for _, o := range r.rolloutsOf(service) {
		if o.Release.GetCommit() == "" {
			holds = append(holds, [2]moment{o.ordered, o.ended})
		}
	}
	return inAny(slices.Concat(holds, r.heldBadSettings(service)))
}

// heldBadSettings lists the times from each order that held a bad file, until the first that was sure to replace it.
func (r *record) heldBadSettings(service string) (holds [][2]moment) {
	for _, order := range r.orders("ApplyService") {
		switch request := order.attempts[0].request.(*api.ApplyServiceRequest); {
		case request.Service.GetName() != service:
		case r.badMarks[request.Service.GetRun().GetEnv()[program.EnvSettings]] && !request.RollOut:
			holds = append(holds, [2]moment{order.invoked, never})
		case order.done != nil:
			for i := range holds {
				holds[i][1] = min(holds[i][1], order.done.returned)
			}
		}
	}
	return holds
}
