package reconcile

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// MaxTries is how many quick failures make a host give up on a release.
	MaxTries = 3
	// maxExcuses is how many failures of a running program may be put down to the host. After that they count against the
	// release like any other, because a build can itself damage its files, take its port or fill the disk.
	maxExcuses = 2
	// A program that runs for this long wipes out the failures before it.
	forgivenAfter = 5 * time.Minute
	quickRetry    = 100 * time.Millisecond

	// After giving up with nothing else to run, a host tries again at these intervals, doubling.
	firstBackOff, maxBackOff = time.Second, 30 * time.Second
	// While the fallback serves, it tries the stable release again at these; and switches back only after a probation
	// that is twice as long as the release last lived.
	firstRest, maxRest = time.Minute, time.Hour
	minProbation       = 10 * time.Second

	// A candidate that has left clients unserved gets twice its last start-up time, and this, to come back.
	restartSlack = 3 * time.Second

	maxHostErrorPause = 5 * time.Second
)

// A host error is a failure of the host's own. It holds up the release, and says nothing against it.
type hostError struct {
	release, why string
	count        int
	until        time.Duration
}

// target returns the goal's release, or its fallback if the host has given up or has a rollback to finish.
func (m *Machine) target() *api.Release {
	release, fallback := m.assigned.Release, m.assigned.Fallback
	mine, other := m.record(release), m.record(fallback)
	if m.retreating() || m.onDetour() {
		return fallback
	}
	if !mine.GetGaveUp() || fallback == nil {
		return release
	}
	if m.hasCandidate() {
		return fallback // a candidate gets no second chance
	}
	switch {
	case m.lacks(fallback) && !runs(m.serving(), fallback):
		return release // better than nothing, while the fallback is fetched
	case other.GetGaveUp():
		if other.Strikes < mine.Strikes {
			return fallback
		}
		return release
	case exclusive(release, fallback) && m.coming(fallback) != nil:
		return fallback // there can be no probation beside it, so each new try would be an outage
	case m.reached(m.restEnds(release)) && m.Holding(release.Build).Whole:
		return release
	}
	return fallback
}

// retreating reports whether the host is to get back on the stable release before it first tries the candidate. The
// next rollout can reach a host before the last one's rollback has, or has finished. Going straight on would leave the
// bad build serving, or nothing at all, for as long as the new one takes to arrive or to fail.
func (m *Machine) retreating() bool {
	candidate, stable, serving := m.assigned.Release, m.assigned.Fallback, m.serving()
	if stable == nil || !m.hasCandidate() || m.record(candidate).GetStarted() || runs(serving, candidate) {
		return false
	}
	takenBack := serving != nil && !slices.ContainsFunc(m.good(), sameRelease(serving.Release))
	switch {
	case m.lacks(stable):
		return false
	case m.record(stable).GetGaveUp() || m.hostError.release == stable.Id && m.hostError.count >= MaxTries:
		// The candidate may be the very fix for a stable release that no longer runs here, and goes first once it has come.
		return m.lacks(candidate) && (takenBack || !serving.GetHealthy())
	case takenBack || serving.GetHealthy():
		return takenBack
	}
	return m.lacks(candidate) || m.coming(stable) != nil
}

// noteLoss takes the wanted program as the supervisor last showed it. The machine never stops that one, so if it is now gone
// or draining, its supervisor was killed or told to stop. Only this program is blamed, since an older one that went with it
// had been running without harm.
func (m *Machine) noteLoss(wanted *api.Program) {
	if wanted == nil {
		return
	}
	now := m.program(func(p *api.Program) bool { return p.Id == wanted.Id })
	if now == nil || now.Phase == api.Program_PHASE_DRAINING && !faulty(now) {
		m.lost = append(m.lost, &api.Program{
			Release: m.want, StartedNs: wanted.StartedNs, ReadyNs: wanted.ReadyNs,
			Fault: api.Program_FAULT_CRASHED, FaultNs: m.supervisor.AtNs, Why: "was running when its supervisor was killed",
		})
	}
}

// judge enters each failed program in the record, once.
func (m *Machine) judge() {
	for _, p := range m.lost {
		m.noteFailure(p.Release, p, p.Why, false)
	}
	m.lost = nil
	m.memory.Judged = slices.DeleteFunc(m.memory.Judged, func(id uint64) bool {
		return m.program(func(p *api.Program) bool { return p.Id == id }) == nil
	})
	for _, p := range m.supervisor.Programs {
		if !faulty(p) || m.judged(p) {
			continue
		}
		// The same release can come again under a new rollout, and is then that rollout's.
		r := first(func(r *api.Release) bool { return runs(p, r) }, append([]*api.Release{m.target()}, m.known()...)...)
		switch {
		case r == nil:
		case p.Fault == api.Program_FAULT_HOST:
			m.noteFailure(r, p, p.Why, true)
		default:
			damaged, known := m.damagedAt(r.Build, time.Duration(p.FaultNs))
			if !known {
				continue
			}
			why := p.Why
			if damaged {
				why += ", and its files were then found changed"
			}
			m.noteFailure(r, p, why, damaged)
		}
		m.memory.Judged = append(m.memory.Judged, p.Id)
	}
}

func (m *Machine) judged(p *api.Program) bool { return slices.Contains(m.memory.Judged, p.Id) }

// damagedAt finds out whether the disk, and not the build, may be behind a failure. The restart needs the verification
// anyway.
func (m *Machine) damagedAt(build string, failure time.Duration) (damaged, known bool) {
	held, c := m.Holding(build), m.check(build)
	switch {
	case held.Counting:
		return false, false
	case !held.Whole:
		return true, true
	case c == nil || c.running || c.began < failure:
		m.verify(build, "it has failed, perhaps through damage")
		return false, false
	}
	return c.err != nil, true
}

// noteFailure counts a failure, and puts it down to the host or to the release. A program that was never started says
// nothing about its build, however often that happens.
func (m *Machine) noteFailure(r *api.Release, p *api.Program, why string, excusable bool) {
	record := m.edit(r)
	record.Failures++
	switch {
	case !excusable:
		m.strike(r, p, why)
	case p.Fault == api.Program_FAULT_HOST && !p.Ran:
		m.noteHostError(r, name(r)+" "+why)
	case record.Excuses < maxExcuses:
		record.Excuses++
		m.noteHostError(r, name(r)+" "+why)
	default:
		m.hostError = hostError{}
		m.strike(r, p, why+", which keeps happening with this build")
	}
}

func (m *Machine) strike(r *api.Release, p *api.Program, why string) {
	record := m.edit(r)
	m.noteStarted(r)
	record.Failed, record.LastFailure, record.StartupMs, record.RanMs = true, why, 0, 0
	if p.ReadyNs != 0 {
		record.StartupMs = max(time.Duration(p.ReadyNs-p.StartedNs).Milliseconds(), 1)
		record.RanMs = time.Duration(p.FaultNs - p.ReadyNs).Milliseconds()
	}
	record.Strikes++
	// Neither a start that used up its time nor a second failure in front of waiting clients is a quick try.
	if p.Fault == api.Program_FAULT_NEVER_READY || record.Strikes > 1 && p.ReadyNs == 0 && !m.served() {
		record.Strikes = max(record.Strikes, MaxTries)
	}
	record.GaveUp = record.Strikes >= MaxTries
	m.failedAt[r.Rollout] = m.now
}

func (m *Machine) noteHostError(r *api.Release, why string) {
	if m.hostError.release != r.Id {
		m.hostError = hostError{release: r.Id}
	}
	m.hostError.why, m.hostError.until = why, m.now+doubled(quickRetry, m.hostError.count, maxHostErrorPause)-quickRetry
	m.hostError.count++
	m.considerDetour(r)
}

func (m *Machine) noteStarted(r *api.Release) {
	if !m.record(r).GetStarted() || !m.memory.HasStarted {
		m.edit(r).Started, m.memory.HasStarted = true, true
	}
}

// noteServing lets a release that is serving soundly live down its past.
func (m *Machine) noteServing(r *api.Release, p *api.Program) {
	m.hostError = hostError{}
	if m.record(r).GetGaveUp() && r == m.target() {
		m.edit(r).GaveUp = false
	}
	record := m.record(r)
	if record.GetStrikes()+record.GetExcuses() > 0 && !record.GaveUp && m.reached(time.Duration(p.ReadyNs)+forgivenAfter) {
		m.edit(r).Strikes, record.Excuses = 0, 0
	}
}

// retryAt is when the release may next be started.
func (m *Machine) retryAt(r *api.Release) (at time.Duration) {
	if m.hostError.release == r.Id {
		at = m.hostError.until
	}
	record := m.record(r)
	failed, recently := m.failedAt[r.Rollout]
	switch {
	case record.GetGaveUp() && m.servedAsAssigned():
		return max(at, m.restEnds(r))
	case !recently:
		return at
	case record.GetGaveUp():
		return max(at, failed+doubled(firstBackOff, int(record.Strikes)-MaxTries, maxBackOff))
	case record.GetStrikes() > 1:
		return max(at, failed+quickRetry)
	}
	return at
}

// servedAsAssigned reports whether the host can afford to rest. It cannot while it serves what has been taken from it.
func (m *Machine) servedAsAssigned() bool {
	return m.served() && (runs(m.serving(), m.assigned.Release) || runs(m.serving(), m.assigned.Fallback))
}

// restEnds counts from the agent's start if the failure came before that, since the boot clock may have been reset.
func (m *Machine) restEnds(r *api.Release) time.Duration {
	return cmp.Or(m.failedAt[r.Rollout], m.born) + doubled(firstRest, int(m.record(r).GetStrikes())-MaxTries, maxRest)
}

// probation is how long a ready program must stay healthy before it gets the traffic.
func (m *Machine) probation(r *api.Release) time.Duration {
	if record := m.record(r); record.GetGaveUp() && m.servedAsAssigned() {
		return max(minProbation, 2*min(fleet.Millis(record.RanMs), forgivenAfter))
	}
	return 0
}

func (m *Machine) startTimeout(r *api.Release) time.Duration {
	limit := fleet.Millis(r.GetRun().GetHealth().GetStartTimeoutMs())
	last := fleet.Millis(m.record(r).GetStartupMs())
	_, sinceBoot := m.failedAt[r.Rollout] // with cold caches, the last start-up time is no guide
	if r == m.assigned.Release && m.hasCandidate() && m.assigned.Fallback != nil && last > 0 && sinceBoot && !m.served() {
		return min(limit, 2*last+restartSlack)
	}
	return limit
}

// record returns nil if nothing has happened to the release here.
func (m *Machine) record(r *api.Release) *api.Record {
	for _, record := range m.memory.Records {
		if r != nil && record.Rollout == r.Rollout {
			return record
		}
	}
	return nil
}

// edit returns the release's record, to be changed and saved.
func (m *Machine) edit(r *api.Release) *api.Record {
	m.disk.dirty = true
	if m.record(r) == nil {
		m.memory.Records = append(m.memory.Records, &api.Record{Rollout: r.Rollout})
	}
	return m.record(r)
}

// first returns the first release that is not nil and matches.
func first(match func(*api.Release) bool, releases ...*api.Release) *api.Release {
	for _, r := range releases {
		if r != nil && match(r) {
			return r
		}
	}
	return nil
}
