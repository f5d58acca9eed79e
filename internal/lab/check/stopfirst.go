package check

import (
	"slices"
	"strings"
)

// P3: a stop-first service never has two programs on one host. No sign of life from one may follow the start of the next.
func (r *record) stopFirstRunsAlone() {
	for _, h := range r.instances {
		if !r.Scenario.Service(h.service).StopFirst {
			continue
		}
		for i, old := range h.processes {
			for _, next := range h.processes[i+1:] {
				if alive := old.lastSignOfLife(); alive > next.started {
					r.violation("P3", "%s started build %s of %s at %v, which is stop-first, but build %s was still alive at %v",
						h.Name, short(next.Build), h.service, next.started, short(old.Build), alive)
					break
				}
			}
		}
	}
}

// lastSignOfLife is the latest moment at which the process logged something, or the lab saw it or its child alive.
func (p *process) lastSignOfLife() moment {
	last := max(p.started, p.lastSeen)
	for _, logged := range []moment{p.ready, p.failed, p.signalled} {
		if logged != never {
			last = max(last, logged)
		}
	}
	return last
}

// waitedForSuccessor reports whether a probe of a stop-first service only ran out of patience, after the program that last
// answered had been stopped. P3 lets such a client wait, but not be refused or cut off.
func (r *record) waitedForSuccessor(h *instance, last *process, p probe) bool {
	return r.Scenario.Service(h.service).StopFirst && last != nil && last.signalled <= p.at &&
		strings.HasPrefix(p.Error, "read ") && strings.HasSuffix(p.Error, "i/o timeout")
}

// madeWayInVain reports whether the program that last answered had been stopped for a successor, and the host had then started
// nothing for permitPatience. The probes do not show that such a host has nothing healthy, because they wait on the held socket.
func (r *record) madeWayInVain(h *instance, last *process, a activation) bool {
	return r.Scenario.Service(h.service).StopFirst && last.signalled+permitPatience <= a.started &&
		!slices.ContainsFunc(h.processes, func(p *process) bool { return last.started < p.started && p.started < a.started })
}

// longestCutOff is the longest that a host with nothing healthy asks for a permit, before it does without one.
const longestCutOff = 20 * second

// mayBeHarmed reports whether anything in a range of time can have made a host lose its memory, or take a process for unhealthy.
func (r *record) mayBeHarmed(h *instance, p *process, from, until moment) bool {
	return r.affected(h.Name, max(from, p.started), until, harmsPrograms...) || len(r.harmsTo(h, p, from, until)) > 0
}

// madeWayBetween reports whether a host surely stopped a healthy stop-first program for a successor in a range of time, and has
// come to no harm shortly before or since. The program is given a second to log the signal.
func (r *record) madeWayBetween(h *instance, from, until moment) bool {
	var last *process // the last to answer: later probes may have timed out on the held socket
	for _, p := range h.probes {
		if p.at <= until && p.by != nil {
			last = p.by
		}
	}
	return r.Scenario.Service(h.service).StopFirst && last != nil && last.failed > until &&
		from+second < last.signalled && last.signalled < until && !r.mayBeHarmed(h, last, last.signalled-longestCutOff, until)
}
