package reconcile

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// MaxTries is how many quick failures make a host give up on a release.
	MaxTries = 3
	// maxExcuses is how many failures of a running program may be put down to the host. After that they count against the
	// release like any other, because a build can itself damage its files, take its port or fill the disk.
	maxExcuses = 2
	// Earlier failures are forgotten once a program has run for forgivenAfter.
	forgivenAfter = 5 * time.Minute
	quickRetry    = 100 * time.Millisecond

	// After giving up with nothing else to run, a host tries again at these intervals, doubling.
	firstBackOff, maxBackOff = time.Second, 15 * time.Second
	// The intervals stay shorter while a build that has been rolled back is still serving.
	maxRollbackBackOff = 4 * time.Second
	// While the fallback serves, the host tries the stable release again at these intervals, doubling. It switches back
	// only after a probation, which is twice as long as the release last ran and at least minProbation.
	firstCooldown, maxCooldown = time.Minute, time.Hour
	minProbation               = 10 * time.Second

	// A candidate that has left clients unserved gets twice its last start-up time, and this, to come back.
	restartSlack = 3 * time.Second

	maxHostErrorPause = 5 * time.Second
)

// A hostError is a failure that the host caused. It delays the release, and does not count against it.
type hostError struct {
	release, why string
	count        int           // errors in a row with this release
	until        time.Duration // when the release may be tried again
}

// noteLoss is given the wanted program as the supervisor's previous state showed it. The machine never stops that
// program, so if it is now gone or draining, its supervisor was killed or told to exit. Only this program is blamed: an
// older one that died with it had been running without doing harm.
func (m *Machine) noteLoss(wanted *api.Program) {
	if wanted == nil {
		return
	}
	p := m.programWithID(wanted.Id)
	// A stop-first candidate that has been adopted goes on, and may yet fail by itself. So its loss is counted apart from its own fault.
	goesOn := p.GetAdoptedNs() != wanted.AdoptedNs && !faulty(p) && m.isCandidate(p) && exclusive(p.Release, p.Release)
	if p == nil || p.Phase == api.Program_PHASE_DRAINING && !faulty(p) || goesOn {
		m.lost = append(m.lost, &api.Program{
			Id: wanted.Id, Release: m.want, StartedNs: wanted.StartedNs, ReadyNs: wanted.ReadyNs,
			Fault: api.Program_FAULT_HOST, Ran: true, FaultNs: m.supervisor.AtNs, Why: lostItsSupervisor,
		})
	}
}

const lostItsSupervisor = "was running when its supervisor was killed"

func (m *Machine) isCandidate(p *api.Program) bool {
	return m.hasCandidate() && runs(p, m.assigned.Release)
}

// doubtAdoptedCandidate has a candidate that has outlived its supervisor count as failed, with the host's excuse. It is then replaced as
// it serves, and if it is what kills supervisors, it will do so again.
func (m *Machine) doubtAdoptedCandidate() {
	if p := m.serving(); p.GetAdoptedNs() != 0 && !faulty(p) && m.isCandidate(p) && !exclusive(p.Release, p.Release) {
		m.supervisor = proto.CloneOf(m.supervisor)
		p = m.serving()
		p.Fault, p.Ran, p.FaultNs, p.Why = api.Program_FAULT_HOST, true, p.AdoptedNs, lostItsSupervisor
	}
}

// countFailures enters each failed program in its release's record, once.
func (m *Machine) countFailures() {
	m.doubtAdoptedCandidate()
	for _, p := range m.lost {
		m.noteFailure(p.Release, p, p.Why, true)
	}
	m.lost = nil
	m.memory.Judged = slices.DeleteFunc(m.memory.Judged, func(id uint64) bool { return m.programWithID(id) == nil })
	for _, p := range m.supervisor.Programs {
		if !m.uncounted(p) {
			continue
		}
		// If a new rollout has brought the same release again, the failure belongs to the new rollout.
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

// uncounted reports whether the program has failed, and that failure is not yet in its release's record.
func (m *Machine) uncounted(p *api.Program) bool {
	return faulty(p) && !slices.Contains(m.memory.Judged, p.Id)
}

func (m *Machine) hasUncountedFailure(r *api.Release) bool {
	return m.program(func(p *api.Program) bool { return runs(p, r) && m.uncounted(p) }) != nil
}

// gaveUp reports whether the release has failed so often that the host prefers another.
func (m *Machine) gaveUp(r *api.Release) bool { return m.record(r).GetGaveUp() }

// damagedAt reports whether damaged files may have caused a failure. Known is false until the build has been verified
// after the failure, which the restart needs anyway.
func (m *Machine) damagedAt(build string, failure time.Duration) (damaged, known bool) {
	held, c := m.Holding(build), m.verificationOf(build)
	switch {
	case held.Scanning:
		return false, false
	case !held.Whole:
		return true, true
	case c == nil || c.running || c.began < failure:
		m.verify(build, "it has failed, perhaps through damage")
		return false, false
	}
	return c.err != nil, true
}

// noteFailure counts a failure, and blames either the host or the release. A program that never began to run is always
// the host's fault, however often that happens.
func (m *Machine) noteFailure(r *api.Release, p *api.Program, why string, excusable bool) {
	if m.noteCrowding(p) {
		return
	}
	if excusable && (p.Ran || p.Fault != api.Program_FAULT_HOST || m.hostError.release == r.Id && m.hostError.count >= maxHostErrors-1) {
		m.answerForFallback(p, api.Record_FALLBACK_UNKNOWN)
	}
	if m.isSpare(p) && excusable {
		m.noteHostError(r, name(r)+" "+why)
		return
	} else if m.isSpare(p) {
		m.answerForFallback(p, api.Record_FALLBACK_FAILS)
		return
	}
	record := m.edit(r)
	record.Failures++
	if excusable && p.ReadyNs != 0 {
		noteExcusedRun(record)
	}
	switch {
	case !excusable:
		m.strike(r, p, why)
	case p.Fault == api.Program_FAULT_HOST && !p.Ran:
		m.noteHostError(r, name(r)+" "+why)
	case record.Excuses < maxExcuses && m.endsSecondLook(r, p):
		record.LastFailure = why
		endSecondLookInDoubt(record)
	case record.Excuses < maxExcuses:
		record.Excuses++
		m.noteHostError(r, name(r)+" "+why)
	default:
		m.hostError = hostError{}
		m.strike(r, p, why+", which keeps happening with this build")
	}
}

// strike counts a failure against the release, and gives up on it after MaxTries.
func (m *Machine) strike(r *api.Release, p *api.Program, why string) {
	record := m.edit(r)
	m.noteStarted(r)
	failsSecondLook := m.endsSecondLook(r, p)
	if !record.Failed || p.ReadyNs != 0 || failsSecondLook {
		record.Rounds++
	}
	if !record.Failed {
		m.firstFaultAt[r.Rollout] = time.Duration(p.FaultNs)
	}
	record.Failed = true
	record.LastFailure = why
	record.StartupMs, record.RanMs = 0, 0
	if p.ReadyNs != 0 {
		record.StartupMs = max(time.Duration(p.ReadyNs-p.StartedNs).Milliseconds(), 1)
		record.RanMs = time.Duration(p.FaultNs - p.ReadyNs).Milliseconds()
		record.LongestRunMs = max(record.LongestRunMs, record.RanMs, 1)
	}
	// If the fallback is failing too, something that both need is down, and the release is no worse for it.
	if record.Strikes >= MaxTries && !m.gaveUp(m.assigned.Fallback) {
		record.Relapses++
	}
	record.Strikes++
	// The host gives up at once if the start timed out, or if a restart failed while clients were waiting. More tries
	// would take too long. A second look is a single try.
	if failsSecondLook || p.Fault == api.Program_FAULT_NEVER_READY || record.Strikes > 1 && p.ReadyNs == 0 && !m.served() {
		record.Strikes = max(record.Strikes, MaxTries)
	}
	m.answerForFallback(p, api.Record_FALLBACK_FAILS)
	record.GaveUp = record.Strikes >= MaxTries
	if record.GaveUp && record.EarlierPrograms == nil {
		record.EarlierPrograms = []uint64{p.Id}
		for _, earlier := range m.supervisor.Programs {
			record.EarlierPrograms = append(record.EarlierPrograms, earlier.Id)
		}
	}
	m.failedAt[r.Rollout], m.faultAt[r.Rollout] = m.now, time.Duration(p.FaultNs)
	m.blockedStarts = 0
}

func (m *Machine) noteHostError(r *api.Release, why string) {
	if m.hostError.release != r.Id {
		m.hostError = hostError{release: r.Id}
	}
	m.hostError.why = why
	m.hostError.until = m.now + doubled(quickRetry, m.hostError.count, maxHostErrorPause) - quickRetry
	if m.canStartNothing() {
		m.hostError.until = m.now + maxHostErrorPause/2 // It takes turns between two releases.
	}
	m.hostError.count++
	m.blockedStarts++
	m.considerTemporaryFallback(r)
}

func (m *Machine) noteStarted(r *api.Release) {
	if !m.record(r).GetStarted() || !m.memory.HasStarted {
		m.edit(r).Started = true
		m.memory.HasStarted = true
	}
}

// noteServing forgets the past failures of a release that is now serving well.
func (m *Machine) noteServing(r *api.Release, p *api.Program) {
	if !m.owesFallbackCheck() { // The errors of a spare program are counted until there is an answer.
		m.hostError = hostError{}
	}
	if m.gaveUp(r) && r == m.target() {
		m.edit(r).GaveUp = false
	}
	record := m.record(r)
	if record.GetStrikes()+record.GetExcuses() == 0 || record.GaveUp {
		return
	}
	wellSince := time.Duration(p.ReadyNs)
	if record.Strikes > 0 && record.Strikes < MaxTries {
		// A stop-first release is restarted after every rollback, and may never run for forgivenAfter at a stretch. While
		// its strikes stand, no candidate is blamed for failing here.
		wellSince = min(wellSince, cmp.Or(m.failedAt[r.Rollout], m.startedAt))
	}
	if m.reached(wellSince + forgivenAfter) {
		record = m.edit(r)
		record.Strikes, record.Excuses, record.Relapses = 0, 0, 0
	}
}

// retryAt is when the release may next be started.
func (m *Machine) retryAt(r *api.Release) (at time.Duration) {
	if m.hostError.release == r.Id || m.canStartNothing() {
		at = m.hostError.until
	}
	record := m.record(r)
	failed, recently := m.failedAt[r.Rollout]
	switch {
	case r == m.assigned.Fallback && m.owesFallbackCheck():
		return at
	case m.coolingDown(r):
		return max(at, m.cooldownEnds(r))
	case !recently:
		return at
	case record.GetGaveUp() && m.serving() != nil && !includes(m.good(), m.serving().Release):
		return max(at, failed+doubled(firstBackOff, int(record.Strikes)-MaxTries, maxRollbackBackOff))
	case record.GetGaveUp():
		pause := doubled(firstBackOff, int(record.Strikes)-MaxTries, maxBackOff)
		// The time for which the last program ran counts as part of the pause, unless the host needs that to fetch its fallback.
		if fallback := m.assigned.Fallback; fallback == nil || !m.lacks(fallback) {
			pause = max(firstBackOff, pause-fleet.Millis(record.RanMs))
		}
		return max(at, failed+pause)
	case record.GetStrikes() > 1:
		return max(at, failed+quickRetry)
	}
	return at
}

// coolingDown reports whether the host should leave long pauses between tries of the release. It should if it has given
// up on the release, and meanwhile has a healthy program serving its assigned release or its fallback.
func (m *Machine) coolingDown(r *api.Release) bool {
	return m.gaveUp(r) && m.served() && (runs(m.serving(), m.assigned.Release) || runs(m.serving(), m.assigned.Fallback))
}

// cooldownEnds is when a release that the host gave up on may be tried again. If the failure came before the agent started,
// it counts from that start, because a reboot resets the boot clock. If the fallback has failed too, that was an outage, and the
// release gets a try as soon as the fallback works again, provided that the two can run side by side.
func (m *Machine) cooldownEnds(r *api.Release) time.Duration {
	fallback := m.assigned.Fallback
	failed, recently := m.failedAt[r.Rollout]
	sharedFailure := recently && m.record(fallback).GetStrikes() > 0 && m.failedAt[fallback.Rollout]+maxBackOff >= failed
	if sharedFailure && m.served() && r == m.assigned.Release && m.record(r).GetRelapses() == 0 && !exclusive(r, fallback) {
		return failed
	}
	return cmp.Or(m.failedAt[r.Rollout], m.startedAt) + doubled(firstCooldown, int(m.record(r).GetRelapses()), maxCooldown)
}

// probation is how long a ready program must stay healthy before it gets the traffic.
func (m *Machine) probation(r *api.Release) time.Duration {
	if m.coolingDown(r) {
		return probationAfter(m.record(r).RanMs)
	}
	return 0
}

// probationAfter is how long to watch a release that has failed after running for so long.
func probationAfter(ranMs int64) time.Duration {
	return max(minProbation, 2*min(fleet.Millis(ranMs), forgivenAfter))
}

// startTimeout is how long the release's program may take to become ready. It is cut short for a candidate that has failed
// and left clients waiting, so that they soon get the fallback.
func (m *Machine) startTimeout(r *api.Release) time.Duration {
	limit := fleet.Millis(r.GetRun().GetHealth().GetStartTimeoutMs())
	last := fleet.Millis(m.record(r).GetStartupMs())
	_, sinceBoot := m.failedAt[r.Rollout] // with cold caches, the last start-up time is no guide
	if r == m.assigned.Release && m.hasCandidate() && m.assigned.Fallback != nil && last > 0 && sinceBoot && !m.served() {
		return min(limit, 2*last+restartSlack)
	}
	return limit
}

// record returns what the host remembers about the release, or nil if nothing has happened to it here.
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
