package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// canaryPatience is how long a run may go without fetching a byte or gaining a healthy host, beyond two bakes and the
	// program's start timeout.
	canaryPatience = time.Minute
	// failureGrace is how long a run that has failed on some hosts waits to see whether it fails on the others.
	failureGrace = time.Second
	// leastMargin is how much longer than the suspect its parent must run. It is at least two health checks.
	leastMargin = 2 * time.Second
	// redateAfter is how long a suspect's hosts have to prove that it has failed since its parent's start, before they are asked afresh.
	redateAfter = time.Second
	// nextFailurePatience is how long a trial waits for the suspect to fail again, if its parent was started only after the last time.
	nextFailurePatience = 15 * time.Second
	// roundsOfUnknownOrder is how many rounds a suspect must seem to have lost on hosts of version 0.1.0, before its parent is started first.
	// With fewer, a sound commit would be convicted more easily than by taking the reports' word for the order.
	roundsOfUnknownOrder = 2
)

// The reasons with which a parent's run ends, if the order of events keeps the round from counting.
const (
	startedTooLate = "it had not been started yet when the suspect last failed"
	orderUnknown   = "the suspect's hosts are too old to prove that it had been started by the time of the failure"
)

// An ending says how one run ends.
type ending = api.EndCanaryRound_Side

// A canaryRound decides when the runs of one round open and end.
type canaryRound struct {
	*term
	*api.CanaryRound
	// runs has one run, or the suspect's and then its parent's.
	runs     []*canaryRun
	timedOut bool
}

// A canaryRun is a bake on canaries. Relays' reports say when to ask, but a pass or a failure rests on the hosts' own proofs.
type canaryRun struct {
	*bake
	record *api.CanaryRun
	hosts  *roaring.Bitmap
	// suspect is the run that this one is the control of, and parent is this one's control. Either may be nil.
	suspect, parent *canaryRun
	pace            pace
	// live are the hosts that are reporting, and doubted are those whose failures are no evidence.
	live, doubted *roaring.Bitmap

	// These say when each host was first seen to have started the release, and to be healthy on it.
	// In a round that an earlier leader opened, healthySince is the earliest that it can have been, and only heardHealthy is when it was seen.
	startedAt, healthySince, heardHealthy map[uint32]time.Duration
	// failures is how many the hosts have reported, and lastFailure is when the latest was first seen. Those that come with a host's first report
	// to this leader, or with its first after a silence, may be of any age. lastFreshFailure leaves them out.
	failures                      int
	lastFailure, lastFreshFailure time.Duration
	// What the hosts have proved.
	health       *proofs // that they were healthy for a whole bake
	failure      *proofs // that the release failed
	worseTraffic *proofs // that their requests went worse
	moreErrors   *proofs // that more of their requests failed, in a trial
	compared     *proofs // that they serve the release, once a comparison has found it bad
	outlasting   *proofs // that they stayed healthy for longer than a suspect did
	// firstStart and firstHealthy are when this leader heard that a program had begun to run, and that one was healthy.
	firstStart, firstHealthy time.Duration
	// These are for a control. The suspect's hosts prove that it has failed since firstStart, which they were asked at datedAt,
	// and that its requests have gone worse since worseAskedAt, which is after firstHealthy.
	failedSince, worseSince *proofs
	datedAt, worseAskedAt   time.Duration
	// cannotDate has the suspect's hosts that have answered either question without looking at the time.
	cannotDate *roaring.Bitmap
	// hindsight is for a control that an earlier leader has opened, once the suspect has crashed.
	hindsight hindsight
	// failedAt is when the run was first known to have failed, and failedBecause says how. Both are zero until then.
	failedAt      time.Duration
	failedBecause string

	fetchedBytes int64
	progressedAt time.Duration
}

func newCanaryRound(t *term, svc *state.Service, record *api.CanaryRound, starts headStarts) *canaryRound {
	round := &canaryRound{term: t}
	for _, side := range record.Sides {
		policy := fleet.ShallowCopy(svc.Spec.Policy)
		policy.BakeMs = side.BakeMs
		r := &canaryRun{
			bake: newBake(t, svc.Name(), side.Release, policy), hosts: state.Hosts(side.Hosts), live: roaring.New(), cannotDate: roaring.New(),
			startedAt: map[uint32]time.Duration{}, healthySince: map[uint32]time.Duration{}, heardHealthy: map[uint32]time.Duration{},
			progressedAt: t.now(),
		}
		r.failure = t.newProofs(&api.Challenge{Service: r.service, Release: r.release.Id, FailedIn: side.Run.Id})
		r.worseTraffic = t.newProofs(&api.Challenge{Service: r.service, Release: r.release.Id, FailedIn: side.Run.Id, ByTraffic: true})
		r.moreErrors = t.newProofs(&api.Challenge{Service: r.service, Release: r.release.Id, FailedIn: side.Run.Id, ByTraffic: true, IgnoreLatency: true})
		r.compared = t.newProofs(&api.Challenge{Service: r.service, Release: r.release.Id})
		if len(round.runs) > 0 {
			r.suspect, round.runs[0].parent, r.record = round.runs[0], r, side.Run
			opened, suspectOpened := side.Run.Opened, record.Sides[0].Run.Opened
			wentFirst := opened != nil && (suspectOpened == nil || opened.FleetMs < suspectOpened.FleetMs)
			inherited := opened != nil && fleet.Millis(opened.FleetMs) < t.began
			if inherited {
				starts = headStarts{} // This leader may have missed when the two became ready, so it learns nothing from the round.
			}
			r.pace = starts.pace(r.hosts.Minimum(), r.endings(svc, readyTooLate), wentFirst && inherited)
		}
		round.runs = append(round.runs, r)
	}
	return round
}

func (c *canaryRound) observe(doubted *roaring.Bitmap) {
	for i, r := range c.runs {
		wasLive := r.live
		r.record, r.live, r.doubted = c.Sides[i].Run, roaring.And(r.hosts, r.reports.Present()), doubted
		if fetched := r.reports.flow(r.service, r.release.Build, "").DoneBytes; fetched > r.fetchedBytes {
			r.fetchedBytes, r.progressedAt = fetched, r.now()
		}
		if r.record.Opened == nil {
			continue
		}
		r.watch(r.hosts)
		r.noteAttempts(wasLive)
		for host := range roaring.Values(r.healthy) {
			if _, seen := r.healthySince[host]; seen {
				continue
			}
			r.healthySince[host], r.progressedAt, r.firstHealthy = r.now(), r.now(), cmp.Or(r.firstHealthy, r.now())
			r.heardHealthy[host] = r.now()
			if opened := fleet.Millis(r.record.Opened.FleetMs); opened < r.began {
				r.healthySince[host] = opened // A new leader has missed the true time. The host's proof will tell.
			}
		}
	}
}

// noteAttempts records the order of a trial's starts and failures.
func (r *canaryRun) noteAttempts(wasLive *roaring.Bitmap) {
	if r.record.Round == 0 {
		return
	}
	for host := range roaring.Values(roaring.AndNot(r.started, r.reported(api.Fact_KIND_PREPARING, r.record.Id))) {
		r.startedAt[host] = cmp.Or(r.startedAt[host], r.now())
		r.firstStart = cmp.Or(r.firstStart, r.now())
	}
	failures := count(r.failed)
	for _, hosts := range r.reports.failures(r.service, r.release.Rollout) {
		failures += count(roaring.And(hosts, r.hosts))
	}
	if failures <= r.failures {
		return
	}
	if r.failures, r.lastFailure = failures, r.now(); roaring.AndNot(r.live, wasLive).IsEmpty() {
		r.lastFreshFailure = r.now()
	}
}

// surelySince returns the milliseconds that have passed since some time, by any host's clock. Either clock may be 1% off.
func (r *canaryRun) surelySince(at time.Duration) int64 {
	return (r.now() - at).Milliseconds() * 98 / 100
}

// dateFailure asks the suspect's hosts whether it has failed within the time that has passed since the control was heard to have started.
// They get the question later than it is asked, so any delay of a message can only make them say no.
func (r *canaryRun) dateFailure() {
	s := r.suspect
	if s == nil || r.firstStart == 0 || s.failures == 0 || !r.failedSince.provenAmong(s.hosts).IsEmpty() {
		return
	}
	within := r.surelySince(r.firstStart)
	if within > 0 && (r.datedAt < s.lastFailure || r.now() >= r.datedAt+redateAfter) {
		r.datedAt = r.now()
		r.failedSince = r.newProofs(&api.Challenge{Service: r.service, Release: s.release.Id, FailedIn: s.record.Id, HealthyForMs: within, Dated: true})
		r.failedSince.want(s.failed)
	}
}

// dateTraffic asks the hosts of a suspect that has failed by its traffic whether that stays worse, now that the control is healthy.
func (r *canaryRun) dateTraffic() {
	s := r.suspect
	if s == nil || r.firstHealthy == 0 || s.failedAt == 0 || s.moreErrors.proven.IsEmpty() && s.worseTraffic.proven.IsEmpty() {
		return
	}
	if r.worseSince == nil {
		r.worseAskedAt = r.now()
		r.worseSince = r.newProofs(&api.Challenge{
			Service: r.service, Release: s.release.Id, FailedIn: s.record.Id, ByTraffic: true, IgnoreLatency: !r.latencyCounts(), Dated: true,
		})
	}
	r.worseSince.want(roaring.And(s.healthy, roaring.Or(s.moreErrors.proven, s.worseTraffic.proven)))
}

// orderIsProved reports whether the control had been started on one of some hosts by the time of one of the suspect's failures.
// A comparison needs no proof of that, since it looks only at the time since the control was healthy.
func (r *canaryRun) orderIsProved(hosts *roaring.Bitmap) bool {
	s, wasFirst := r.suspect, func(host uint32) bool { return r.startedAt[host] == r.firstStart }
	dated := roaring.FastOr(r.failedSince.provenAmong(s.hosts), r.worseSince.provenAmong(s.hosts), s.compared.provenAmong(s.hosts))
	return r.record.Opened.FleetMs < s.record.Opened.FleetMs || !dated.IsEmpty() && slices.ContainsFunc(hosts.ToArray(), wasFirst)
}

// orderCannotBeProved reports whether every host on which the suspect has failed has shown that it cannot say when.
func (r *canaryRun) orderCannotBeProved() bool {
	return roaring.AndNot(r.suspect.provenFailures(), r.cannotDate).IsEmpty()
}

// failureIsUndated reports whether the run's last failure may be much older than this leader's knowledge of it. A proof of worse traffic
// does not say since when.
func (r *canaryRun) failureIsUndated() bool {
	byTraffic := r.failures == 0 && !(r.moreErrors.proven.IsEmpty() && r.worseTraffic.proven.IsEmpty())
	return r.lastFreshFailure < r.lastFailure || byTraffic && fleet.Millis(r.record.Opened.FleetMs) < r.began
}

// startedInTime reports whether a control is known to have been started on one of some hosts by the time of one of the suspect's failures.
// A leader that has not seen the two happen knows their order only if the control was opened first.
func (r *canaryRun) startedInTime(hosts *roaring.Bitmap, suspect *canaryRun) bool {
	if suspect.failureIsUndated() && r.record.Opened.FleetMs < suspect.record.Opened.FleetMs {
		return true
	}
	return slices.ContainsFunc(hosts.ToArray(), func(host uint32) bool { return r.startedAt[host] <= suspect.lastFreshFailure })
}

// mayHaveBeenReadyLate reports whether an earlier leader opened a control, and this one has not heard that it was healthy on a host before
// it saw the suspect crash. That does not matter if the suspect has never been ready, which this leader may know only from its hosts.
func (r *canaryRun) mayHaveBeenReadyLate(hosts *roaring.Bitmap, lasted time.Duration) bool {
	s := r.suspect
	wasReady := lasted > 0 || s.reported(api.Fact_KIND_FAILED_TWICE, s.record.Id).Intersects(s.hosts)
	return r.inheritsACrash() && wasReady && !hosts.IsEmpty() && r.heardHealthy[hosts.Minimum()] > min(s.failedAt, s.lastFreshFailure)
}

// decide returns the round's next command, or none, and the work that its runs need done.
func (c *canaryRound) decide(svc *state.Service) (d decision) {
	first := c.runs[0]
	end := &api.EndCanaryRound{Run: first.record.Id}
	why := c.whyCancel(svc)
	if why == "" && first.record.Opened == nil {
		if next := c.nextToOpen(svc); next != nil {
			d.command = &api.Command{Kind: &api.Command_OpenCanaryRound{OpenCanaryRound: next.record.Id}}
		}
		return d
	}
	for _, r := range c.runs {
		result := &ending{Result: api.CanaryRun_RESULT_CANCELLED, Reason: why}
		if why == "" {
			result = r.decide(first)
		}
		end.Sides = append(end.Sides, result)
		d.analyses = append(d.analyses, c.analysesDue(svc, r)...)
		for _, proofs := range r.allProofs() {
			d.challenges = append(d.challenges, proofs.due(c.now())...)
		}
	}
	if !slices.Contains(end.Sides, nil) && !c.waitsForBuilder(svc, end) {
		d.command = &api.Command{Decided: c.stamp, Kind: &api.Command_EndCanaryRound{EndCanaryRound: end}}
	}
	return d
}

// waitsForBuilder reports whether a trial's last round lacks only a builder's result to convict the suspect. It then goes on for up to one
// more bake, which is less than it would take to hold the trial again.
func (c *canaryRound) waitsForBuilder(svc *state.Service, end *api.EndCanaryRound) bool {
	suspect := c.runs[0]
	if suspect.record.Round != 2 || end.Sides[0].Result != api.CanaryRun_RESULT_FAILED || end.Sides[1].HealthyHosts == nil {
		return false
	}
	return svc.Line().Entry(svc.CommitByID(suspect.record.Commit)).Control.AwaitsBuilder() &&
		c.now() < fleet.Millis(suspect.record.Opened.FleetMs+2*suspect.policy.BakeMs)
}

// nextToOpen returns the run to open now, or nil. Opening the first opens them all. A control goes ahead if it was too late last time,
// since a host that is always slow to start a program would otherwise spoil every trial.
func (c *canaryRound) nextToOpen(svc *state.Service) *canaryRun {
	first, control := c.runs[0], c.runs[len(c.runs)-1]
	switch {
	case control.record.Opened != nil && (!control.hasBegun() || c.now() < control.firstStart+control.pace.wait):
		return nil
	case control.record.Opened != nil:
		return first
	case !c.mayOpen(svc):
		return nil
	case control.pace.staggered, control != first && (control.endings(svc, startedTooLate) > 0 || control.endings(svc, orderUnknown) >= roundsOfUnknownOrder):
		return control
	}
	return first
}

// hasBegun reports whether the run's program has begun to run on a host that is reporting.
func (r *canaryRun) hasBegun() bool {
	return slices.ContainsFunc(r.live.ToArray(), func(host uint32) bool { return r.startedAt[host] != 0 })
}

// endings counts the earlier runs of the same commit that have ended for some reason.
func (r *canaryRun) endings(svc *state.Service, reason string) (n int) {
	for _, run := range svc.CanaryRuns {
		if run.Commit == r.record.Commit && run.Reason == reason {
			n++
		}
	}
	return n
}

// mayOpen reports whether the builds are ready. In a trial every host must also hold both, so that the two sides start together.
func (c *canaryRound) mayOpen(svc *state.Service) bool {
	for _, r := range c.runs {
		lacks := func(other *canaryRun) bool {
			return !roaring.AndNot(other.live, r.reported(api.Fact_KIND_HOLDS, r.release.Build)).IsEmpty()
		}
		if svc.Build(r.release.Build).GetReady() == nil || len(c.runs) > 1 && slices.ContainsFunc(c.runs, lacks) {
			return false
		}
	}
	return true
}

// whyCancel returns why the round can no longer show anything, or is empty.
func (c *canaryRound) whyCancel(svc *state.Service) string {
	first, last := c.runs[0], c.runs[len(c.runs)-1]
	run, commit := first.record, svc.CommitByID(first.record.Commit)
	limit := canaryPatience + fleet.Millis(first.policy.BakeMs) + first.stragglerPatience(true)
	isTried := func(e *state.Entry) bool { return e.Build == run.Build }
	switch {
	case run.Commit != "" && (svc.Line().Entry(commit) == nil || cmp.Or(commit.Build, commit.Storing) != run.Build && !slices.ContainsFunc(svc.OpenChances(), isTried)):
		return "its commit has left the branch, or is being built again"
	case run.Commit != "" && run.Opened == nil && fleet.Millis(run.Started.FleetMs) > c.began && !c.builds.BuiltOrUploading(c.now(), svc, commit):
		return "its builder has stopped uploading it"
	case run.Commit != "" && (!svc.HasNextSettings(run) || first.policy.BakeMs != svc.Spec.Policy.BakeMs):
		return "the settings or the bake have changed"
	case len(c.runs) > 1 && !svc.OnTrial(c.CanaryRound):
		return "its commit is no longer a suspect, or there is an incident"
	case (first.live.IsEmpty() || last.live.IsEmpty()) && c.hadTimeForReports():
		return "none of its hosts is reporting"
	case c.now() > max(first.progressedAt, last.progressedAt)+limit:
		c.timedOut = run.Opened != nil || len(c.runs) > 1
		return fmt.Sprintf("no result and no progress for %v", limit)
	}
	return ""
}

// decide returns how the run ends, or nil while that is open. A control ends early once it has outlasted the round's first run.
func (r *canaryRun) decide(first *canaryRun) *ending {
	for _, p := range []*proofs{r.failedSince, r.worseSince} {
		if p != nil {
			r.cannotDate.Or(p.undated)
		}
	}
	r.dateFailure()
	r.dateTraffic()
	r.lookBack()
	failed := r.provenFailures()
	everywhere := !failed.IsEmpty() && roaring.AndNot(r.live, failed).IsEmpty()
	if r.failedAt == 0 && (everywhere || r.tooMany(roaring.AndNot(failed, r.doubted))) {
		r.failedAt, r.progressedAt = r.now(), r.now()
		r.failedBecause = cmp.Or(r.worseThanControl(), r.describeFailure(failed))
	}
	switch {
	case r.failedAt != 0 && (everywhere || r.now() >= r.failedAt+failureGrace):
		return &ending{
			Result: api.CanaryRun_RESULT_FAILED, FailedHosts: fleet.EncodeHosts(failed), FailedAtStart: r.lasted(failed) == 0,
			Reason: fmt.Sprintf("the build failed on the canaries %s (%s)", strings.Join(r.someNames(failed), ", "), r.failedBecause),
		}
	case r.failedAt != 0:
		return nil
	case first.failedAt != 0:
		return r.outlast(first, failed)
	}
	return r.finishBake(failed)
}

// provenFailures returns the hosts on which the release has failed, by any signal. None of them rests on a relay's word alone.
func (r *canaryRun) provenFailures() *roaring.Bitmap {
	r.failure.want(r.failed)
	// A trial has too few hosts for the relays' verdict. There the other side is the control. Any host has a slow moment, so slowness must last.
	if r.hostsJudgeTraffic() {
		r.moreErrors.want(r.healthy)
	}
	if r.traffic.whyBad() != "" || r.hostsJudgeTraffic() && r.traffic.watch.StaysSlow && r.latencyCounts() {
		r.worseTraffic.want(r.healthy)
	}
	if r.failedComparison() != "" {
		r.compared.want(r.healthy)
	}
	return roaring.And(roaring.FastOr(r.failure.proven, r.worseTraffic.proven, r.moreErrors.proven, r.compared.proven), r.hosts)
}

func (r *canaryRun) hostsJudgeTraffic() bool { return r.traffic.decides() && r.record.Round > 0 }

// latencyCounts reports whether slow requests speak against the run. A slow control does not explain a suspect's crashes or errors.
// A proof that has latency in it is no proof of errors.
func (r *canaryRun) latencyCounts() bool {
	s := r.suspect
	return s == nil || s.failedAt != 0 && s.failure.proven.IsEmpty() && s.moreErrors.proven.Equals(s.moreErrors.withLatency)
}

func (r *canaryRun) describeFailure(failed *roaring.Bitmap) string {
	if crashed := roaring.And(failed, r.failure.proven); !crashed.IsEmpty() {
		return r.exampleHost(crashed)
	}
	return "its requests went worse than those of earlier builds there"
}

// lasted returns the longest that any of the hosts had been healthy when the run failed. It is zero if none ever was.
func (r *canaryRun) lasted(hosts *roaring.Bitmap) (longest time.Duration) {
	for host := range roaring.Values(hosts) {
		if since, ok := r.healthySince[host]; ok && since <= r.failedAt {
			longest = max(longest, r.failedAt-since+time.Millisecond)
		}
	}
	return longest
}

// askHealth returns a challenge to prove that the release has never failed, and has been healthy for so long.
func (r *canaryRun) askHealth(d time.Duration) *proofs {
	return r.newProofs(&api.Challenge{
		Service: r.service, Release: r.release.Id, HealthyForMs: d.Milliseconds(), NoFailureIn: r.record.Id,
		ByTraffic: r.hostsJudgeTraffic(), IgnoreLatency: r.hostsJudgeTraffic() && !r.latencyCounts(),
	})
}

// outlast ends a control once it has run for longer than the suspect did, and is still well some time after the suspect failed.
func (r *canaryRun) outlast(suspect *canaryRun, failed *roaring.Bitmap) *ending {
	margin := max(leastMargin, 2*fleet.Millis(r.release.GetRun().GetHealth().GetIntervalMs()))
	if r.now() < suspect.failedAt+margin {
		return nil
	}
	lasted, end := suspect.lasted(suspect.provenFailures()), &ending{Result: api.CanaryRun_RESULT_CANCELLED, FailedHosts: fleet.EncodeHosts(failed)}
	readyInTime := r.provedReadyInTime()
	if readyInTime {
		lasted = suspect.failedAt - fleet.Millis(suspect.record.Opened.FleetMs) // It may have given up before this leader could see it healthy.
	}
	life := lasted + margin
	if r.record.Round == 2 {
		// The parent may only be slower to notice an outage. So before a conviction it serves a whole bake.
		life = max(life, fleet.Millis(r.policy.BakeMs))
	}
	if r.outlasting == nil || r.outlasting.challenge.HealthyForMs < life.Milliseconds() {
		r.outlasting = r.askHealth(life)
	}
	candidates := r.healthyFor(life)
	r.outlasting.want(candidates)
	proven := roaring.And(candidates, r.outlasting.proven)
	seemsLate, proved := (lasted == 0 || suspect.failureIsUndated()) && !r.startedInTime(proven, suspect), r.orderIsProved(proven)
	startedLate, readyLate := seemsLate || !proved, r.mayHaveBeenReadyLate(proven, lasted)
	if readyInTime && proven.Contains(r.hindsight.host) {
		proved, startedLate, readyLate = true, false, false
	}
	// A failure of unknown age does not begin the wait for the next one anew, or each new leader would.
	lastKnown := max(suspect.lastFreshFailure, fleet.Millis(suspect.record.Opened.FleetMs))
	switch {
	case !r.needNotWaitBeyond(proven, failed) || proven.IsEmpty():
		return nil
	case suspect.failedComparison() != "" && r.pendingComparison(suspect.failedAt, func(*api.Comparison) bool { return false }) != "":
		return nil
	case (startedLate || readyLate) && r.hindsight.host != 0 && r.now() < suspect.failedAt+hindsightPatience:
		return nil
	case !proved && !seemsLate && r.orderCannotBeProved():
		end.Reason = orderUnknown
	case startedLate && r.now() < lastKnown+nextFailurePatience || !proved && r.now() < r.worseAskedAt+nextFailurePatience:
		return nil
	case startedLate:
		// Whatever made the suspect fail may have been over by then.
		end.Reason = startedTooLate
	case readyLate:
		end.Reason = readyTooLate
	default:
		if end.Reason = r.pace.judge(lasted, r.healthySince[proven.Minimum()]-(suspect.failedAt-lasted)-time.Millisecond); end.Reason == "" {
			end.Reason, end.HealthyHosts = "it outlasted the suspect", fleet.EncodeHosts(proven)
		}
	}
	return end
}

// finishBake ends a run once its hosts have had their whole bake, and every signal has had its say.
func (r *canaryRun) finishBake(failed *roaring.Bitmap) *ending {
	baked := roaring.AndNot(r.healthyFor(fleet.Millis(r.policy.BakeMs)), failed)
	if baked.IsEmpty() || !r.needNotWaitBeyond(baked, failed) || r.traffic.whyBad() != "" {
		return nil
	}
	// Canaries may get no traffic, so a comparison that has no data for them does not hold them up.
	_, undecided := r.traffic.waits(r.term, r.bakeEnds(), r.policy)
	if undecided || r.pendingComparison(r.comparisonsEnd(), func(*api.Comparison) bool { return true }) != "" {
		return nil
	}
	if r.traffic.decides() && r.traffic.watch.ControlFails {
		return &ending{Result: api.CanaryRun_RESULT_CANCELLED, ControlFails: true,
			Reason: "requests fail on the stable build too, so the traffic is " + r.traffic.describe()}
	}
	if r.health == nil {
		r.health = r.askHealth(fleet.Millis(r.policy.BakeMs))
	}
	r.health.want(baked)
	proven := roaring.And(baked, r.health.proven)
	switch silent := r.silent(); {
	case proven.IsEmpty() || !r.needNotWaitBeyond(proven, failed):
		return nil
	case count(silent) >= count(proven):
		return &ending{Result: api.CanaryRun_RESULT_CANCELLED,
			Reason: "canaries fell silent after they started the build: " + strings.Join(r.someNames(silent), ", ")}
	}
	reason := fmt.Sprintf("%d of %d canaries proved healthy through the bake", count(proven), count(r.hosts))
	return &ending{
		Result: api.CanaryRun_RESULT_PASSED, HealthyHosts: fleet.EncodeHosts(proven), FailedHosts: fleet.EncodeHosts(failed),
		Reason: strings.Join(append([]string{reason}, r.findings()...), "; "),
	}
}

// healthyFor returns the hosts that the relays say are healthy, and first were so long ago.
func (r *canaryRun) healthyFor(d time.Duration) *roaring.Bitmap {
	hosts := roaring.New()
	for host := range roaring.Values(r.healthy) {
		if r.now() >= r.healthySince[host]+d {
			hosts.Add(host)
		}
	}
	return hosts
}

// needNotWaitBeyond reports whether the run can end without waiting for the live hosts that are neither done nor failed.
// It may leave out a tenth of its hosts at once, if that loses no region, and up to half after a while.
func (r *canaryRun) needNotWaitBeyond(done, failed *roaring.Bitmap) bool {
	pending := roaring.AndNot(r.live, roaring.Or(done, failed))
	if pending.IsEmpty() {
		return r.hadTimeForReports() || r.live.Equals(r.hosts)
	}
	if count(pending) <= count(r.hosts)/10 && len(r.state.RegionsOf(roaring.Or(done, pending))) == len(r.state.RegionsOf(done)) {
		return true
	}
	return count(pending) <= count(done) && r.now() >= r.progressedAt+r.stragglerPatience(pending.Intersects(r.started))
}

// stragglerPatience is how long after the run's last progress it waits for some more hosts. Those that have started the
// build get its start timeout too, since their failure may be yet to come.
func (r *canaryRun) stragglerPatience(started bool) time.Duration {
	patience := fleet.Millis(r.policy.BakeMs) + stragglerPatience
	if started {
		patience += r.startTimeout()
	}
	return patience
}

// bakeEnds returns when the run should pass, or zero if fewer than half of its hosts have become healthy.
func (r *canaryRun) bakeEnds() (at time.Duration) {
	if 2*len(r.healthySince) < count(r.live) {
		return 0
	}
	for _, since := range r.healthySince {
		at = max(at, since+fleet.Millis(r.policy.BakeMs))
	}
	return at
}

// comparisonsEnd is bakeEnds for the comparisons. What a suspect has met before its parent was healthy says nothing about the two,
// so its comparisons take a whole bake from then on.
func (r *canaryRun) comparisonsEnd() time.Duration {
	ends := r.bakeEnds()
	switch {
	case ends == 0 || r.parent == nil || r.parent.failedAt != 0:
		return ends
	case r.parent.firstHealthy == 0:
		return 0
	}
	return max(ends, r.parent.firstHealthy+fleet.Millis(r.policy.BakeMs))
}

// analysesDue returns the comparisons to make now for one of the round's runs.
func (c *canaryRound) analysesDue(svc *state.Service, r *canaryRun) []*Analysis {
	ends := r.comparisonsEnd()
	if len(r.comparisons) == 0 || ends == 0 || r.failedAt != 0 || r.failedComparison() != "" {
		return nil
	}
	return r.dueAnalyses(0, ends-fleet.Millis(r.policy.BakeMs), cmp.Or(c.runs[0].failedAt, ends), func() Cohort { return c.control(svc) })
}

// control returns the hosts that the round's runs are compared with. In a trial those are the parent's, so the parent itself can fail
// only an absolute limit. Otherwise they are the counted hosts, on whichever release most of them have.
func (c *canaryRound) control(svc *state.Service) Cohort {
	r := c.runs[len(c.runs)-1]
	if len(c.runs) > 1 {
		return r.cohort(r.release, r.healthy)
	}
	var control *api.Release
	hosts := roaring.New()
	for _, release := range []*api.Release{svc.Stable(), svc.Running().GetRelease()} {
		if healthy := roaring.And(c.state.Counted(svc), r.reported(api.Fact_KIND_HEALTHY, release.GetId())); count(healthy) > count(hosts) {
			control, hosts = release, healthy
		}
	}
	return r.cohort(control, hosts)
}

func (r *canaryRun) allProofs() []*proofs {
	return []*proofs{r.health, r.failure, r.worseTraffic, r.moreErrors, r.compared, r.outlasting, r.failedSince, r.worseSince, r.hindsight.healthy, r.hindsight.firstFailure}
}
