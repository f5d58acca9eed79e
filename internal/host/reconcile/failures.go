package reconcile

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

const (
	// MaxTries is how many quick failures make a host give up on a release.
	MaxTries = 3
	// maxExcuses is how many failures of a running program may be put down to the host. After that they count against the
	// release like any other, because a build can itself damage its files, take its port or fill the disk.
	maxExcuses = 2
	// Earlier failures are forgotten once a program has run for forgivenAfter.
	forgivenAfter = 5 * time.Minute
	// A program is young until it has been ready for youngFor. An accident seldom comes so soon.
	youngFor   = 10 * time.Second
	quickRetry = 100 * time.Millisecond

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

// failures counts each failure once, blames the host or the release for it, and says which release to try next (target.go), and when.
type failures struct {
	*situation
	*disk
	*recheck
	*obstacles
	hostError         hostError
	blockedStarts     int            // host errors in a row, with any release, since something healthy last served
	lost              []*api.Program // programs that died with their supervisor, and are not yet counted
	temporaryFallback temporaryFallback
	hostLoss          hostLoss
	goodHasServed     bool // since the agent started, a release other than a candidate has served well
}

// A hostError is a failure that the host caused. It delays the release, and does not count against it.
type hostError struct {
	release, why string
	count        int           // errors in a row with this release
	until        time.Duration // when the release may be tried again
}

// noteLoss is given the wanted program as the supervisor's previous state showed it. The machine never stops that
// program, except in mayTakeOver, so if it is now gone or draining, its supervisor was killed or told to exit. Only this program is blamed: an
// older one that died with it had been running without doing harm.
func (f *failures) noteLoss(wanted *api.Program, r *api.Release) {
	if wanted == nil || wanted.Id == f.home.startedTooSoon {
		return
	}
	p := f.programWithID(wanted.Id)
	// A stop-first candidate that has been adopted goes on, and may yet fail by itself. So its loss is counted apart from its own fault.
	goesOn := p.GetAdoptedNs() != wanted.AdoptedNs && !p.GetHandedOver() && !faulty(p) && f.isCandidate(p) && f.exclusive(p.Release, p.Release)
	if p == nil || p.Phase == api.Program_PHASE_DRAINING && !faulty(p) || goesOn {
		f.lost = append(f.lost, &api.Program{
			Id: wanted.Id, Release: r, StartedNs: wanted.StartedNs, ReadyNs: wanted.ReadyNs,
			Fault: api.Program_FAULT_HOST, Ran: true, FaultNs: f.supervisor.AtNs, Why: lostItsSupervisor,
		})
	}
}

const lostItsSupervisor = "was running when its supervisor was killed"

// doubtAdoptedCandidate has a candidate that has outlived its supervisor count as failed, with the host's excuse. It is then replaced as
// it serves, and if it is what kills supervisors, it will do so again. Meanwhile its health proves nothing, so it serves no bake.
func (f *failures) doubtAdoptedCandidate() {
	if p := f.serving(); p.GetAdoptedNs() != 0 && !p.HandedOver && !faulty(p) && f.isCandidate(p) && !f.exclusive(p.Release, p.Release) {
		f.supervisor = proto.CloneOf(f.supervisor)
		p = f.serving()
		p.Fault, p.Ran, p.FaultNs, p.Why = api.Program_FAULT_HOST, true, p.AdoptedNs, lostItsSupervisor
		p.Unchecked, p.HealthySinceNs = true, 0
	}
}

// countFailures enters each failed program in its release's record, once.
func (f *failures) countFailures() {
	f.doubtAdoptedCandidate()
	for _, p := range f.lost {
		f.noteFailure(p.Release, p, p.Why, true)
	}
	f.lost = nil
	f.memory.Judged = slices.DeleteFunc(f.memory.Judged, func(id uint64) bool { return f.programWithID(id) == nil })
	for _, p := range f.supervisor.Programs {
		if !f.uncounted(p) {
			continue
		}
		// If a new rollout has brought the same release again, the failure belongs to the new rollout.
		r := first(func(r *api.Release) bool { return runs(p, r) }, append([]*api.Release{f.target()}, f.known()...)...)
		excused, known := false, true
		if len(p.Data) > 0 && f.Excused != nil {
			excused, known = f.Excused(p.Id)
		}
		switch {
		case !known:
			continue
		case r == nil || excused:
		case p.Fault == api.Program_FAULT_HOST:
			f.noteFailure(r, p, p.Why, true)
		default:
			damaged, known := f.damagedAt(r.Build, time.Duration(p.FaultNs))
			dataDamaged, dataKnown := f.dataDamagedAt(p)
			if damaged = damaged || dataDamaged; !known || !dataKnown {
				continue
			}
			why := p.Why
			if damaged {
				why += ", and its files were then found changed"
			}
			f.noteFailure(r, p, why, damaged)
		}
		f.memory.Judged = append(f.memory.Judged, p.Id)
	}
}

// uncounted reports whether the program has failed, and that failure is not yet in its release's record.
func (f *failures) uncounted(p *api.Program) bool {
	return faulty(p) && !slices.Contains(f.memory.Judged, p.Id)
}

func (f *failures) hasUncountedFailure(r *api.Release) bool {
	return f.program(func(p *api.Program) bool { return runs(p, r) && f.uncounted(p) }) != nil
}

// noteFailure counts a failure, and blames either the host or the release. A program that never began to run is always
// the host's fault, however often that happens.
func (f *failures) noteFailure(r *api.Release, p *api.Program, why string, excusable bool) {
	if f.noteFailureBeside(p) {
		return
	}
	if excusable && (p.Ran || p.Fault != api.Program_FAULT_HOST || f.hostError.release == r.Id && f.hostError.count >= maxHostErrors-1) {
		f.answerForFallback(p, api.Record_FALLBACK_UNKNOWN)
	}
	if f.isSpare(p) && excusable {
		f.noteHostError(r, name(r)+" "+why)
		return
	} else if f.isSpare(p) {
		f.answerForFallback(p, api.Record_FALLBACK_FAILS)
		return
	}
	record := f.edit(r)
	record.Failures++
	if excusable && p.ReadyNs != 0 {
		noteExcusedRun(record)
	}
	switch {
	case !excusable:
		f.strike(r, p, why)
	case p.Fault == api.Program_FAULT_HOST && !p.Ran:
		f.noteHostError(r, name(r)+" "+why)
	case record.Excuses < maxExcuses && f.endsSecondLook(r, p):
		record.LastFailure = why
		endSecondLookInDoubt(record)
	case record.Excuses < maxExcuses:
		record.Excuses++
		f.noteHostError(r, name(r)+" "+why)
	default:
		f.hostError = hostError{}
		f.strike(r, p, why+", which keeps happening with this build")
	}
}

// strike counts a failure against the release, and gives up on it after MaxTries.
func (f *failures) strike(r *api.Release, p *api.Program, why string) {
	record := f.edit(r)
	f.noteStarted(r)
	failsSecondLook := f.endsSecondLook(r, p)
	if !record.Failed || p.ReadyNs != 0 || failsSecondLook {
		record.Rounds++
	}
	if !record.Failed {
		f.firstFaultAt[r.Rollout] = time.Duration(p.FaultNs)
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
	if record.Strikes >= MaxTries && !f.gaveUp(f.assigned.Fallback) {
		record.Relapses++
	}
	record.Strikes++
	// The host gives up at once if the start timed out, or if a restart failed while clients were waiting. More tries
	// would take too long. A second look is a single try.
	keptClientsWaiting := record.Strikes > 1 && p.ReadyNs == 0 && !f.served()
	if failsSecondLook || p.Fault == api.Program_FAULT_NEVER_READY || keptClientsWaiting || f.crashedYoung(p) {
		record.Strikes = max(record.Strikes, MaxTries)
	}
	f.answerForFallback(p, api.Record_FALLBACK_FAILS)
	record.GaveUp = record.Strikes >= MaxTries
	if record.GaveUp && record.EarlierPrograms == nil {
		record.EarlierPrograms = []uint64{p.Id}
		for _, earlier := range f.supervisor.Programs {
			record.EarlierPrograms = append(record.EarlierPrograms, earlier.Id)
		}
	}
	f.failedAt[r.Rollout], f.faultAt[r.Rollout] = f.now, time.Duration(p.FaultNs)
	f.blockedStarts = 0
}

// crashedYoung reports whether a candidate's failure is one after which it gets no more clients. It must have crashed by itself
// soon after it got ready, and the host must be able to take its second look beside the fallback. Any other failure may be an accident,
// which must not cost a sound rollout this host. So may any crash before a good release has served here, since after a reboot what
// programs need may not be up yet. Canaries leave the decision to a trial. See journal/crashing-builds.md.
func (f *failures) crashedYoung(p *api.Program) bool {
	young := p.ReadyNs != 0 && time.Duration(p.FaultNs-p.ReadyNs) < youngFor
	inWave := f.isCandidate(p) && !fleet.IsCanaryGroup(f.assigned.Group)
	fallback := f.assigned.Fallback
	return p.ByItself && young && inWave && f.goodHasServed && fallback != nil && !runs(p, fallback) && !f.lacks(fallback) && f.canWatch()
}

func (f *failures) noteHostError(r *api.Release, why string) {
	if f.hostError.release != r.Id {
		f.hostError = hostError{release: r.Id}
	}
	f.hostError.why = why
	f.hostError.until = f.now + backoff.Doubled(quickRetry, f.hostError.count, maxHostErrorPause) - quickRetry
	if f.canStartNothing() {
		f.hostError.until = f.now + maxHostErrorPause/2 // It takes turns between two releases.
	}
	f.hostError.count++
	f.blockedStarts++
	f.considerTemporaryFallback(r)
}

// noteServing forgets the past failures of a release that is now serving well.
func (f *failures) noteServing(r *api.Release, p *api.Program) {
	f.goodHasServed = f.goodHasServed || !f.isCandidate(p)
	if !f.owesFallbackCheck() { // The errors of a spare program are counted until there is an answer.
		f.hostError = hostError{}
	}
	if f.gaveUp(r) && r == f.target() {
		f.edit(r).GaveUp = false
	}
	record := f.record(r)
	if record.GetStrikes()+record.GetExcuses() == 0 || record.GaveUp {
		return
	}
	wellSince := time.Duration(p.ReadyNs)
	if record.Strikes > 0 && record.Strikes < MaxTries {
		// A stop-first release is restarted after every rollback, and may never run for forgivenAfter at a stretch. While
		// its strikes stand, no candidate is blamed for failing here.
		wellSince = min(wellSince, cmp.Or(f.failedAt[r.Rollout], f.startedAt))
	}
	if f.reached(wellSince + forgivenAfter) {
		record = f.edit(r)
		record.Strikes, record.Excuses, record.Relapses = 0, 0, 0
	}
}

// retryAt is when the release may next be started.
func (f *failures) retryAt(r *api.Release) (at time.Duration) {
	if f.hostError.release == r.Id || f.canStartNothing() {
		at = f.hostError.until
	}
	record := f.record(r)
	failed, recently := f.failedAt[r.Rollout]
	switch {
	case r == f.assigned.Fallback && f.owesFallbackCheck():
		return at
	case f.coolingDown(r):
		return max(at, f.cooldownEnds(r))
	case !recently:
		return at
	case record.GetGaveUp() && f.serving() != nil && !includes(f.good(), f.serving().Release):
		return max(at, failed+backoff.Doubled(firstBackOff, int(record.Strikes)-MaxTries, maxRollbackBackOff))
	case record.GetGaveUp():
		pause := backoff.Doubled(firstBackOff, int(record.Strikes)-MaxTries, maxBackOff)
		// The time for which the last program ran counts as part of the pause, unless the host needs that to fetch its fallback.
		if fallback := f.assigned.Fallback; fallback == nil || !f.lacks(fallback) {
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
func (f *failures) coolingDown(r *api.Release) bool {
	return f.gaveUp(r) && f.served() && (runs(f.serving(), f.assigned.Release) || runs(f.serving(), f.assigned.Fallback))
}

// cooldownEnds is when a release that the host gave up on may be tried again. If the failure came before the agent started,
// it counts from that start, because a reboot resets the boot clock. If the fallback has failed too, that was an outage, and the
// release gets a try as soon as the fallback works again, provided that the two can run side by side.
func (f *failures) cooldownEnds(r *api.Release) time.Duration {
	fallback := f.assigned.Fallback
	failed, recently := f.failedAt[r.Rollout]
	sharedFailure := recently && f.record(fallback).GetStrikes() > 0 && f.failedAt[fallback.Rollout]+maxBackOff >= failed
	if sharedFailure && f.served() && r == f.assigned.Release && f.record(r).GetRelapses() == 0 && !f.exclusive(r, fallback) {
		return failed
	}
	return cmp.Or(f.failedAt[r.Rollout], f.startedAt) + backoff.Doubled(firstCooldown, int(f.record(r).GetRelapses()), maxCooldown)
}

// probation is how long a ready program must stay healthy before it gets the traffic.
func (f *failures) probation(r *api.Release) time.Duration {
	if f.coolingDown(r) {
		return probationAfter(f.record(r).RanMs)
	}
	return 0
}

// probationAfter is how long to watch a release that has failed after running for so long.
func probationAfter(ranMs int64) time.Duration {
	return max(minProbation, 2*min(fleet.Millis(ranMs), forgivenAfter))
}

// startTimeout is how long the release's program may take to become ready. It is cut short for a candidate that has failed
// and left clients waiting, so that they soon get the fallback.
func (f *failures) startTimeout(r *api.Release) time.Duration {
	limit := fleet.Millis(r.GetRun().GetHealth().GetStartTimeoutMs())
	last := fleet.Millis(f.record(r).GetStartupMs())
	_, sinceBoot := f.failedAt[r.Rollout] // with cold caches, the last start-up time is no guide
	if r == f.assigned.Release && f.hasCandidate() && f.assigned.Fallback != nil && last > 0 && sinceBoot && !f.served() {
		return min(limit, 2*last+restartSlack)
	}
	return limit
}
