package hostdriver

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A program is its own release and one of each data service that it reads. Those that have yet to succeed are the suspects when it fails.
//
//   - With no suspect, the failure is the program's, as if it read no data.
//   - With one, it is that one's. Its machine then tries the fallback and takes a second look, while all else stays as it is.
//   - With several, it is nobody's. The host opens an inquiry: one suspect stays, and the other data stands aside. Either that one fails
//     alone, or it is cleared, and the others come back. A suspect that has once run for far longer is cleared without that.
//   - Data is never blamed beside code that is on trial, even if that code works alone: the fault may still be the code's. The data stands
//     aside until the code's rollout has ended, and is then tried beside whichever code is stable.
//
// See journal/data-services.md.

// A suspect is watched alone for twice as long as it had been in use when the program failed, within these bounds.
const minWatch, maxWatch = 3 * time.Second, 5 * time.Minute

// A suspect is a release that is on trial. Its service is the reader's own, or a data service.
type suspect struct {
	service *service
	release *api.Release
	// since is when the program was ready with it, or zero if it has not been.
	since time.Duration
}

func (s suspect) ageAt(failure time.Duration) time.Duration {
	if s.since == 0 {
		return 0
	}
	return max(0, failure-s.since)
}

// blame is what the host has made of one reader's failures.
type blame struct {
	// excused has each failed program that has been looked at, and whether its release is spared.
	excused map[uint64]bool
	// cleared says, by rollout, for how long a suspect has done well. It explains no failure that follows another change sooner than that.
	// survived is the longest that a suspect was in use before a failure.
	cleared, survived map[string]time.Duration
	inquiry           *inquiry
	requests
}

type inquiry struct {
	suspect
	aside []*service
	watch time.Duration
	// since is when the watch last began again, and seen has the requests from then on. past is what they are compared with.
	since, askedAt time.Duration
	seen, past     *api.RequestCounts
}

// suspectsIn returns a program's suspects, with its own release first and then by name. Every reader uses that order, so no two inquiries
// wait for each other. isStale says that the program also has data that has been taken back, which may explain anything.
func (a *Agent) suspectsIn(reader *service, p *api.Program) (suspects []suspect, isStale bool) {
	for _, v := range p.Data {
		offer := a.offerTo(reader.name, v.Service)
		if offer.Version == nil {
			continue
		}
		onTrial, isOffered := offer.Data.OnTrial(v.Release), v.Release.GetBuild() == offer.Version.Release.Build
		isStale = isStale || onTrial && !isOffered || slices.ContainsFunc(v.FormerBuilds, func(build string) bool { return !offer.Data.IsGoodBuild(build) })
		s := suspect{service: a.service(v.Service), release: offer.Version.Release}
		if p.ReadyNs != 0 && !v.Loading {
			s.since = time.Duration(max(p.ReadyNs, v.ConfirmedNs))
		}
		if onTrial && isOffered && !slices.ContainsFunc(suspects, func(other suspect) bool { return other.service == s.service }) {
			suspects = append(suspects, s)
		}
	}
	slices.SortFunc(suspects, func(a, b suspect) int { return strings.Compare(a.service.name, b.service.name) })
	if reader.machine.OnTrial(p.Release) {
		suspects = slices.Insert(suspects, 0, suspect{reader, p.Release, time.Duration(p.ReadyNs)})
	}
	return suspects, isStale
}

// reviewBlame looks at a service's new failures, and ends its inquiry when that is due.
func (a *Agent) reviewBlame(s *service, now time.Duration) (wake time.Duration) {
	b, programs := &s.blame, s.state.GetPrograms()
	maps.DeleteFunc(b.excused, func(id uint64, _ bool) bool {
		return !slices.ContainsFunc(programs, func(p *api.Program) bool { return p.Id == id })
	})
	for _, p := range programs {
		if len(p.Data) == 0 {
			continue
		}
		a.noteFailureToLoad(s, p, now)
		if _, seen := b.excused[p.Id]; !seen && p.Fault != api.Program_FAULT_UNSPECIFIED {
			if b.excused == nil {
				b.excused = map[uint64]bool{}
			}
			b.excused[p.Id] = p.Fault != api.Program_FAULT_HOST && !s.machine.HasCounted(p) && a.assignFailure(s, p, now)
			s.touch()
		}
	}
	return a.reviewInquiry(s, now)
}

// noteFailureToLoad holds it against new data that a good program has refused it. A candidate is started afresh instead. If it
// would have to be stopped for that, the data stands aside until the candidate's rollout has ended.
func (a *Agent) noteFailureToLoad(reader *service, p *api.Program, now time.Duration) {
	for _, v := range p.Data {
		if v.Failure == "" || v.HostFault || p.Phase == api.Program_PHASE_DRAINING {
			continue
		}
		switch offer, data := a.offerTo(reader.name, v.Service), a.service(v.Service); {
		case !offer.IsIn(p, v) || !offer.Data.OnTrial(v.Release):
		case !reader.machine.OnTrial(p.Release):
			data.data.fail(now, fmt.Sprintf("was not loaded by %s, which %s", reader.name, withoutQuotations(v.Failure)))
		case reader.machine.RunsAlone(p.Release) && p.Phase == api.Program_PHASE_SERVING && !data.data.standsAside:
			a.setAsideUntilEnding(reader, p.Release, data, now)
		}
	}
}

// quotation matches what %q has written, even if its end has been cut off.
var quotation = regexp.MustCompile(`"(\\.|[^"\\])*("|\\?$)`)

// withoutQuotations takes out of a reader's failure all that the program has printed or answered, which supervisors always quote. The
// rest goes into the data service's record, whose viewers may have no role for the reader.
func withoutQuotations(failure string) string {
	return quotation.ReplaceAllLiteralString(failure, `"..."`)
}

// setAsideUntilEnding keeps some data from a reader until the rollout of that reader's candidate has ended.
func (a *Agent) setAsideUntilEnding(reader *service, candidate *api.Release, data *service, now time.Duration) {
	q := &inquiry{suspect: suspect{service: reader, release: candidate}, aside: []*service{data}, watch: fleet.MaxDeadline, since: now}
	if earlier := reader.blame.inquiry; earlier != nil {
		q.aside = append(q.aside, slices.DeleteFunc(earlier.aside, func(other *service) bool { return other == data })...)
	}
	reader.blame.inquiry, a.dataIsStale = q, true
}

// assignFailure puts a program's failure down to something, and reports whether its own release is spared.
func (a *Agent) assignFailure(reader *service, p *api.Program, now time.Duration) (excused bool) {
	suspects, isStale := a.suspectsIn(reader, p)
	if isStale {
		return true
	}
	why := fmt.Sprintf("was in use when %s failed: that %s", reader.name, withoutQuotations(p.Why))
	_, isCleared := reader.blame.cleared[p.Release.Rollout]
	if len(suspects) == 0 || len(suspects) == 1 && suspects[0].service == reader && isCleared {
		a.failFallbacks(reader, p, now, why)
	}
	if len(suspects) == 0 {
		return false
	}
	culprit, found := a.narrowDown(reader, suspects, time.Duration(p.FaultNs), now)
	if found && culprit.service != reader && !a.sparesBesideCandidate(reader, p, culprit, now) {
		culprit.service.data.fail(now, why)
	}
	return !found || culprit.service != reader
}

// sparesBesideCandidate reports whether the one suspect that is left is data beside code on trial. It then has that data stand aside.
func (a *Agent) sparesBesideCandidate(reader *service, p *api.Program, culprit suspect, now time.Duration) bool {
	spared := culprit.service != reader && reader.machine.OnTrial(p.Release) && reader.machine.IsTrying(p.Release)
	if spared {
		a.setAsideUntilEnding(reader, p.Release, culprit.service, now)
	}
	return spared
}

// failFallbacks tells the data services that have just returned to good data that the program fails on that too.
func (a *Agent) failFallbacks(reader *service, p *api.Program, now time.Duration, why string) {
	for _, v := range p.Data {
		offer := a.offerTo(reader.name, v.Service)
		if offer.Fresh && offer.IsIn(p, v) && a.service(v.Service).data.program.GetPhase() == api.Program_PHASE_STARTING {
			a.service(v.Service).data.fail(now, why)
		}
	}
}

// unchangedSince is when a ready program last got other data.
func unchangedSince(p *api.Program) time.Duration {
	since := p.ReadyNs
	for _, v := range p.Data {
		since = max(since, v.ConfirmedNs)
	}
	return time.Duration(since)
}

// narrowDown returns the one suspect that can explain a program's failure at some time. That is zero if only its requests have failed. If there
// are several, it opens an inquiry.
func (a *Agent) narrowDown(reader *service, suspects []suspect, failure, now time.Duration) (culprit suspect, found bool) {
	b := &reader.blame
	b.makeRoom()
	youngest := suspects[0].ageAt(failure)
	for _, s := range suspects {
		age, survived := s.ageAt(failure), b.survived[s.release.Rollout]
		if failure != 0 && survived >= max(2*age, minWatch) {
			b.cleared[s.release.Rollout] = survived
		}
		youngest, b.survived[s.release.Rollout] = min(youngest, age), max(survived, age)
	}
	left := slices.DeleteFunc(slices.Clone(suspects), func(s suspect) bool {
		watched, cleared := b.cleared[s.release.Rollout]
		return cleared && youngest <= watched
	})
	if len(left) == 0 {
		left = suspects
		clear(b.cleared)
		clear(b.survived)
	}
	age := left[0].ageAt(failure)
	watch := min(max(2*age, minWatch), maxWatch)
	if b.inquiry != nil {
		watch = max(watch, b.inquiry.watch)
		b.inquiry.watch, b.inquiry.since, b.inquiry.seen = watch, now, nil
	}
	if len(left) == 1 {
		return left[0], true
	}
	if age > 2*youngest+minWatch {
		return suspect{}, false // To watch it for so long would hold the others up. The next program has them all from its start.
	}
	next := &inquiry{suspect: left[0], watch: watch, since: now, past: pastOf(suspects)}
	if b.inquiry != nil && b.inquiry.service == next.service {
		next.aside = b.inquiry.aside
	} else {
		reader.log.Warn("several changes could have caused a failure, so one of them is tried alone", "first", next.service.name)
	}
	for _, other := range left[1:] {
		if !slices.Contains(next.aside, other.service) {
			next.aside = append(next.aside, other.service)
		}
	}
	b.inquiry, a.dataIsStale = next, true
	return suspect{}, false
}

// makeRoom forgets all suspects once there are very many, since nearly all of those have had their endings.
func (b *blame) makeRoom() {
	const mostRemembered = 64
	if b.survived == nil || len(b.survived) >= mostRemembered {
		b.cleared, b.survived = map[string]time.Duration{}, map[string]time.Duration{}
	}
}

// reviewInquiry ends an inquiry whose suspect is no longer being tried, or has done well alone for long enough.
func (a *Agent) reviewInquiry(reader *service, now time.Duration) (wake time.Duration) {
	b, q := &reader.blame, reader.blame.inquiry
	if q == nil {
		return 0
	}
	if !q.service.machine.IsTrying(q.release) {
		b.inquiry = nil
		return 0
	}
	p := serving(reader.state)
	if !a.isAloneIn(reader, p) || p.HealthySinceNs == 0 || p.Fault != api.Program_FAULT_UNSPECIFIED {
		return 0
	}
	if ends := max(unchangedSince(p), q.since) + q.watch; now < ends {
		return ends
	}
	// A check may be failing, which the supervisor does not say by itself.
	if ends := max(unchangedSince(p), q.since) + q.watch; time.Duration(reader.state.AtNs) < ends {
		if q.askedAt < ends {
			q.askedAt = now
			a.order(reader, reader.machine.Ping())
		}
		return 0
	}
	if q.seen != nil && traffic.Worse(q.past, q.seen, q.seen) {
		q.since, q.seen = now, nil
		return now + q.watch
	}
	b.makeRoom()
	b.cleared[q.release.Rollout], b.inquiry = q.watch, nil
	reader.log.Info("a suspect has done well alone", "suspect", q.service.name, "build", fleet.Short(q.release.Build))
	return 0
}

// isAloneIn reports whether a program has the inquiry's suspect, and none of those that are to stand aside.
func (a *Agent) isAloneIn(reader *service, p *api.Program) bool {
	q := reader.blame.inquiry
	if q == nil || p == nil || slices.ContainsFunc(p.Data, func(v *api.DataVersion) bool { return v.Loading }) {
		return false
	}
	suspects, isStale := a.suspectsIn(reader, p)
	has := func(s suspect) bool { return s.service == q.service && s.release.Id == q.release.Id }
	isAside := func(s suspect) bool { return slices.Contains(q.aside, s.service) }
	return !isStale && slices.ContainsFunc(suspects, has) && !slices.ContainsFunc(suspects, isAside)
}

// standAside tells a data service whether any inquiry needs it out of the way.
func (a *Agent) standAside(data *service) {
	data.data.standsAside = slices.ContainsFunc(a.services, func(s *service) bool {
		return s.blame.inquiry != nil && slices.Contains(s.blame.inquiry.aside, data)
	})
	if assigned := data.machine.AssignedRelease(); data.data.standsAside && data.machine.IsTrying(assigned) {
		data.data.isOrdered, data.data.turnSpentOn = false, assigned
	}
	if data.machine.StandAside(data.data.standsAside) {
		data.touch()
	}
}
