package check

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// verifiedBefore is how long before a start the host may have verified the build. It cannot detect later corruption.
	verifiedBefore = 3 * second
	// switchTime is how long after a program is ready it may be given the traffic without any probe showing that.
	switchTime = second
	// killTime is how long after its drain a process may take to be gone.
	killTime = 5 * second
	// dyingTime is how long a program may still answer after its supervisor has been sent SIGKILL.
	dyingTime = second / 4
)

// P2: every program that starts is the one that its build names, with every byte right.
func (r *record) bytesAreRight() {
	// Commits and rollouts both say which program a build is, and neither excuses the other.
	made := map[string][]string{}
	for _, c := range r.commits {
		if i := r.position(c.Id); i >= 0 && c.Build != "" && len(c.Without) == 0 {
			made[c.Build] = append(made[c.Build], r.merges[i].Program)
		}
	}
	for _, o := range r.rollouts {
		if p := r.programOf(o.Release); p != nil {
			made[o.build()] = append(made[o.build()], p.ID)
		} else {
			r.violation("P2", "rollout %s is of build %s, which nobody made", o.Id, short(o.build()))
		}
	}
	for _, h := range r.instances {
		for _, p := range h.processes {
			switch other := slices.IndexFunc(made[p.Build], func(id string) bool { return id != p.Program }); {
			case p.badPayload != nil && r.affected(h.Name, p.forked-verifiedBefore, moment(p.badPayload.At), scenario.Corrupt):
			case p.badPayload != nil:
				r.violation("P2", "%s started build %s at %v with a wrong payload: %s",
					h.Name, short(p.Build), p.started, p.badPayload.Process.Detail)
			case other >= 0:
				r.violation("P2", "%s started program %s at %v as build %s, which is program %s",
					h.Name, p.Program, p.started, short(p.Build), made[p.Build][other])
			}
		}
	}
}

// P2: a program cannot change its build. Without root and namespaces nothing can keep it from that.
func (r *record) buildsCannotBeWritten() {
	for _, h := range r.instances {
		for _, p := range h.processes {
			switch e := p.changedBuild; {
			case e == nil:
			case r.Shaped:
				r.violation("P2", "on %s, the program of build %s could write to that build at %v: %s",
					h.Name, short(p.Build), moment(e.At), e.Process.Detail)
			default:
				r.note("a program could write to its build, which is not a violation in a run without namespaces")
			}
		}
	}
}

// P5: no process of a program that has been stopped outlives its drain, whichever session it is in.
func (r *record) stoppedProgramsEnd() {
	for _, h := range r.instances {
		service := r.Scenario.Service(h.service)
		for i, p := range h.processes {
			stopped := min(p.signalled, p.orphaned)
			// Behind a proxy, an answer from a later program proves the switch away from this one.
			// On a shared socket it does not.
			for _, later := range h.processes[i+1:] {
				if service.Front != "inherit" && p.serving < later.serving {
					stopped = min(stopped, later.serving)
				}
			}
			due := r.heldFor(stopped, p.lastSeen, moment(service.Drain().Duration())+killTime, func(t moment) bool {
				return !r.stopped(h.Name, t, t+tickLength) && !r.affected(h.Name, t, t+tickLength, scenario.SlowDisk)
			})
			if due != never {
				r.violation("P5", "%s stopped build %s of %s at %v, and all of it was due to be gone by %v, but a process was alive at %v",
					h.Name, short(p.Build), h.service, stopped, due, p.lastSeen)
			}
		}
	}
}

// P3: no request fails without an excuse.
func (r *record) requestsNeverFail() {
	for _, h := range r.instances {
		var last *process // the last to answer
		var lastGood moment
		for i, p := range h.probes {
			if p.by != nil {
				last = p.by
			}
			if p.Error == "" {
				continue
			}
			first := i == 0 || h.probes[i-1].Error == ""
			if first {
				lastGood = moment(p.PreviousSent)
			}
			if name := r.excuseFailedRequest(h, last, lastGood, p); name != "" {
				r.excuse(excuse{name, h.Name, h.seenAt(lastGood).Build, lastGood, lastGood})
				r.result.ProbeFailuresExcused++
			} else if r.result.ProbeFailures++; first {
				r.violation("P3", "a request to %s on %s failed at %v with no excuse: %s", h.service, h.Name, p.at, p.Error)
			}
		}
	}
}

// excuseFailedRequest names the excuse of a request that failed, or returns "". All but an outage of requests last from the last
// good answer until the next.
func (r *record) excuseFailedRequest(h *instance, last *process, lastGood moment, p probe) string {
	switch {
	case r.stopped(h.Name, lastGood, p.at):
		return hostStopped
	case r.diedWithSupervisor(last, lastGood):
		return supervisorLost
	case r.badBuildFailed(h, last, lastGood, p.at):
		return badBuild
	case r.nothingToRun(h.service, p.at):
		return noGoodBuild
	case r.waitedForSuccessor(h, last, p):
		return awaitsSuccessor
	case len(r.outages(h.Region, moment(p.Sent), p.at, scenario.OfRequests)) > 0:
		return requestsOutage
	}
	for _, other := range h.processes {
		succeeds := r.Scenario.Service(h.service).StopFirst && last != nil && last.signalled <= other.started
		if other == last || other.ready != never && other.ready >= lastGood-switchTime || succeeds {
			if harms := r.harmsTo(h, other, lastGood-dyingTime, p.at); len(harms) > 0 && harms[0].name != supervisorLost {
				return harms[0].name
			}
		}
	}
	return ""
}

// diedWithSupervisor reports whether the last good answer came from a process whose supervisor had just been killed. The
// signal takes a moment to end them both, so such an answer does not show that the host has recovered.
func (r *record) diedWithSupervisor(last *process, lastGood moment) bool {
	return last != nil && slices.ContainsFunc(r.faults, func(f *fault) bool {
		return f.ofSupervisors() && f.Spec.Do == scenario.Kill && f.on(last.Host) &&
			last.started < f.began && f.during(lastGood-dyingTime, lastGood)
	})
}

// badBuildFailed reports whether a build that was made to fail did so while it had the traffic, according to the programs'
// own log. A process that died before answering any probe counts if it became ready since the last successful one.
func (r *record) badBuildFailed(h *instance, last *process, lastGood, now moment) bool {
	return slices.ContainsFunc(h.processes, func(p *process) bool {
		inCharge := p == last || p.ready != never && p.ready >= lastGood-switchTime || h.replaced(last, p, lastGood)
		return p.failed <= now && inCharge && badOn(r.programs[p.Program], h)
	})
}

// replaced reports whether, at some moment, one process had been told to stop and another was the newest to have got
// ready. On a shared socket the first can go on answering while it drains, and so put off the failures that are due to
// the second.
func (h *instance) replaced(old, by *process, t moment) bool {
	return old != nil && old.signalled <= t && old.started < by.started && by.ready <= t &&
		!slices.ContainsFunc(h.processes, func(p *process) bool { return by.ready < p.ready && p.ready <= t })
}

// nothingToRun reports whether a service's only good build had been taken back.
func (r *record) nothingToRun(service string, t moment) bool {
	return slices.ContainsFunc(r.rolloutsOf(service), func(o *rollout) bool {
		return o.Previous == nil && o.undone() <= t+observationLag
	})
}
