package rollout

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	checkLivesEvery = time.Second
	// maxWitnesses is how many hosts are timed for one release.
	maxWitnesses = 5
	// A life goes into the log with the next success. It gets an entry of its own only once it has grown by a quarter, and by leastNotedGain.
	leastNotedGain = 15 * time.Minute
	// A new leader asks for proof of the time that it has missed, if that is over leastMissed. It waits proofsWithin for the answers.
	leastMissed, proofsWithin = time.Minute, 10 * time.Second
)

// lives times the programs of the releases that have succeeded: the stable ones, and those that pins hold. It follows a few hosts of each,
// so that no host has to report more while all is well.
type lives struct {
	*term
	timed     map[uint64]*timedRelease // by sequence
	nextCheck time.Duration
}

type timedRelease struct {
	release *api.Release
	// witnesses are the hosts that are being timed.
	witnesses map[uint32]witness
	lived     time.Duration
	// failedAt is the age at which its programs fail on the hosts failedOn, or zero.
	failedAt time.Duration
	failedOn *roaring.Bitmap
	// missed asks whether the witnesses have been healthy since missedSince. It is nil unless that is before this term.
	missed               *proofs
	missedSince, askedAt time.Duration
}

type witness struct {
	healthySince time.Duration
	failures     uint32
}

// observe returns the challenges that are due.
func (l *lives) observe(svc *state.Service) (challenges []*api.Challenge) {
	if l.now() < l.nextCheck || !l.reports.knowsAbsence() {
		return nil
	}
	l.nextCheck = l.now() + checkLivesEvery
	running := map[uint64]bool{}
	follow := func(release *api.Release, since func() *api.Stamp) {
		if release.GetSequence() == 0 || running[release.Sequence] {
			return
		}
		running[release.Sequence] = true
		r := l.timed[release.Sequence]
		if r == nil {
			r = l.beginTiming(svc, release, since())
		}
		r.release = release
		l.timeWitnesses(svc, r)
		l.findAgedFailure(svc, r)
		challenges = append(challenges, r.missed.due(l.now())...)
	}
	for stage := range svc.Stages {
		stable := svc.StableIn(stage)
		follow(stable, func() *api.Stamp { return state.OpenWave(svc.Rollout(stable.Rollout)).GetReached() })
	}
	for _, pin := range svc.Pins {
		if pin.Release.GetSequence() <= svc.Stable().GetSequence() {
			follow(pin.Release, pin.GetOpened)
		}
	}
	maps.DeleteFunc(l.timed, func(sequence uint64, _ *timedRelease) bool { return !running[sequence] })
	return challenges
}

// beginTiming is given the time by which the release's hosts had been told to run it, which may be nil.
func (l *lives) beginTiming(svc *state.Service, release *api.Release, since *api.Stamp) *timedRelease {
	r := &timedRelease{witnesses: map[uint32]witness{}}
	l.timed[release.Sequence] = r
	surelyUp := fleet.Millis(since.GetFleetMs() + release.Run.GetHealth().GetStartTimeoutMs())
	if since != nil && surelyUp+leastMissed < l.began {
		r.missedSince, r.askedAt = surelyUp, l.now()
		r.missed = l.newProofs(&api.Challenge{Service: svc.Name(), Release: release.Id, HealthyForMs: (l.now() - surelyUp).Milliseconds()})
	}
	return r
}

// timeWitnesses drops a witness whose program may have been restarted, and takes others. The life is that of the middle one.
func (l *lives) timeWitnesses(svc *state.Service, r *timedRelease) {
	healthy := l.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, r.release.Id)
	failures := func(host uint32) uint32 { return l.reports.failuresOn(host, svc.Name(), r.release.Rollout) }
	maps.DeleteFunc(r.witnesses, func(host uint32, w witness) bool {
		if !l.reports.Present().Contains(host) {
			return l.reports.Absent().Contains(host)
		}
		return !healthy.Contains(host) || failures(host) != w.failures
	})
	for it := healthy.ReverseIterator(); it.HasNext() && len(r.witnesses) < maxWitnesses; {
		host := it.Next()
		if _, known := r.witnesses[host]; !known {
			r.witnesses[host] = witness{l.now(), failures(host)}
		}
	}
	// Pinned hosts stay on the release when the others move on.
	for _, pin := range svc.Pins {
		if pin.Release.GetId() != r.release.Id {
			continue
		}
		for host := range roaring.Values(state.FirstHosts(roaring.And(state.HostsOnPin(pin), healthy), maxWitnesses)) {
			if _, known := r.witnesses[host]; !known {
				r.witnesses[host] = witness{l.now(), failures(host)}
			}
		}
	}
	if l.now() > r.askedAt+proofsWithin {
		r.missed = nil
	}

	var ages []time.Duration
	timed := roaring.And(roaring.BitmapOf(slices.Collect(maps.Keys(r.witnesses))...), healthy)
	for host := range roaring.Values(timed) {
		if r.missed != nil && r.missed.proven.Contains(host) {
			r.witnesses[host] = witness{r.missedSince + proofsWithin, failures(host)}
		}
		ages = append(ages, l.now()-r.witnesses[host].healthySince)
	}
	if r.missed != nil {
		r.missed.proven.Clear()
		r.missed.want(roaring.AndNot(timed, r.missed.answered))
	}
	if slices.Sort(ages); ages != nil {
		r.lived = max(r.lived, ages[(len(ages)-1)/2])
	}
}

// findAgedFailure looks for hosts whose programs have failed at about one age, which no bake would have reached. The youngest of
// them is at least half as old as the oldest. They must be too many to be flaky, among the hosts that have run the release for so long.
func (l *lives) findAgedFailure(svc *state.Service, r *timedRelease) {
	failed := l.reports.hosts(svc.Name(), api.Fact_KIND_FAILED, r.release.Rollout)
	if failed.IsEmpty() || r.failedAt != 0 {
		return
	}
	byAge := map[time.Duration]*roaring.Bitmap{}
	for subject := range l.reports.subjectsAmong(func(string) *roaring.Bitmap { return failed }, svc.Name(), api.Fact_KIND_FAILED_AT_AGE) {
		if rollout, age := fleet.ParseAgeSubject(subject); rollout == r.release.Rollout && age > fleet.Millis(svc.Spec.Policy.BakeMs) {
			byAge[age] = roaring.And(l.state.Members(svc), l.reports.hosts(svc.Name(), api.Fact_KIND_FAILED_AT_AGE, subject))
		}
	}
	ages, running := slices.Sorted(maps.Keys(byAge)), count(roaring.Or(failed, l.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, r.release.Id)))
	for i, oldest := range ages {
		hosts := roaring.New()
		for _, age := range ages[max(0, i-fleet.AgesPerDoubling) : i+1] {
			if age >= oldest/2 {
				hosts.Or(byAge[age])
			}
		}
		if count(hosts) >= min(2, running) && count(hosts) > running/flakyOneIn {
			r.failedAt, r.failedOn = oldest, hosts
			return
		}
	}
}

// news returns what the log lacks, and whether that is worth an entry of its own.
func (l *lives) news(svc *state.Service) (news []*api.Life, due bool) {
	for _, sequence := range slices.Sorted(maps.Keys(l.timed)) {
		r, known := l.timed[sequence], svc.Life(sequence)
		life := &api.Life{Sequence: sequence, Build: r.release.Build, Commit: r.release.Commit, LivedMs: r.lived.Milliseconds()}
		gain := r.lived - fleet.Millis(known.GetLivedMs())
		switch {
		case sequence > svc.Stable().GetSequence(): // It has been rolled back.
		case r.failedAt != 0 && known.GetFailed() == nil:
			life.FailedAtMs, life.FailedOn = r.failedAt.Milliseconds(), l.someNames(r.failedOn)
			news, due = append(news, life), true
		case gain > 0 && r.lived >= fleet.LeastAge:
			news, due = append(news, life), due || gain >= max(leastNotedGain, r.lived/5) || svc.ChangesAgedFault(life, l.now())
		}
	}
	return news, due
}

// addTo puts the news in a command after which a release may stop running.
func (l *lives) addTo(cmd *api.Command, svc *state.Service) {
	if cmd.GetSucceed() != nil || cmd.GetStepPin() != nil || cmd.GetNoteLives() != nil {
		cmd.Lives, _ = l.news(svc)
	}
}

// decide returns the command that only records the news, or nil.
func (l *lives) decide(svc *state.Service) *api.Command {
	if justChecked := l.nextCheck == l.now()+checkLivesEvery; !justChecked {
		return nil
	}
	if _, due := l.news(svc); !due {
		return nil
	}
	return &api.Command{Kind: &api.Command_NoteLives{NoteLives: &api.Done{}}}
}

// Lives returns how long a service's releases have run, as far as this leader knows. The caller may keep the answer.
func (s statusReader) Lives(svc *state.Service) (lives []*api.Life) {
	news, _ := s.service(svc.Name()).lives.news(svc)
	for _, life := range slices.Concat(svc.Lives, news) {
		if i := slices.IndexFunc(lives, func(l *api.Life) bool { return l.Sequence == life.Sequence }); i >= 0 {
			lives[i].LivedMs = max(lives[i].LivedMs, life.LivedMs)
		} else {
			lives = append(lives, fleet.ShallowCopy(life))
		}
	}
	return lives
}
