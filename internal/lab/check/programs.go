package check

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// verifiedBefore is how long before a start the build may have been read. Damage since then is nobody's fault.
	verifiedBefore = 3 * second
	// switching is how long after a program is ready it may still get the traffic unseen by a client.
	switching = second
)

// P2: every program that starts is the one that its build names, with every byte right.
func (r *record) bytesAreRight() {
	made := map[string]string{}
	for _, o := range r.rollouts {
		if p := r.programOf(o.Release); p != nil {
			made[o.build()] = p.ID
		} else {
			r.broken("P2", "rollout %s is of build %s, which nobody made", o.Id, short(o.build()))
		}
	}
	for _, h := range r.instances {
		for _, p := range h.processes {
			switch want, known := made[p.Build]; {
			case p.badPayload != nil && r.struck(h.Name, p.forked-verifiedBefore, moment(p.badPayload.At), scenario.Corrupt):
			case p.badPayload != nil:
				r.broken("P2", "%s started build %s at %v with a wrong payload: %s",
					h.Name, short(p.Build), p.started, p.badPayload.Process.Detail)
			case known && p.Program != want:
				r.broken("P2", "%s started program %s at %v as build %s, which is program %s",
					h.Name, p.Program, p.started, short(p.Build), want)
			}
		}
	}
}

// P3: no request fails, unless its whole host was stopped or a bad build failed after its switch. An excuse lasts from
// its cause until the host next answers well.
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
			if r.stopped(h.Name, lastGood, p.at) || r.badBuildFailed(h, last, lastGood, p.at) ||
				r.nothingToRun(h.service, p.at) {
				r.result.ProbeFailuresExcused++
			} else if r.result.ProbeFailures++; first {
				r.broken("P3", "a request to %s on %s failed at %v with no excuse: %s", h.service, h.Name, p.at, p.Error)
			}
		}
	}
}

// badBuildFailed goes by the programs' own log. One that lived too briefly to answer a client counts if it got ready
// since the last good answer.
func (r *record) badBuildFailed(h *instance, last *process, lastGood, now moment) bool {
	return slices.ContainsFunc(h.processes, func(p *process) bool {
		return p.failed <= now && (p == last || p.ready != never && p.ready >= lastGood-switching) &&
			badOn(r.programs[p.Program], h)
	})
}

// nothingToRun reports whether a service's only good build had been taken back.
func (r *record) nothingToRun(service string, t moment) bool {
	return slices.ContainsFunc(r.rolloutsOf(service), func(o *rollout) bool {
		return o.Previous == nil && o.undone() <= t+hearing
	})
}
