package check

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// canaryMemory is how long after a fault the train may still believe that it has no canary alive.
const canaryMemory = 15 * second

// A shownCommit is what one answer said about a commit.
type shownCommit struct {
	*api.Commit
	service     string
	invoked, at moment
	// fromStatus is true if the answer may have been out of date.
	fromStatus bool
}

// A canaryRun gathers all the answers about one run. The embedded message is the most complete one.
type canaryRun struct {
	*api.CanaryRun
	service   string
	sightings []shownCommit
	// ended is when its ending was first shown.
	ended moment
}

func (r *record) addCommit(e *history.Commit, at moment) {
	shown := shownCommit{parse(e.Shown, &api.Commit{}).(*api.Commit), e.Service, moment(e.Invoked), at, e.FromStatus}
	r.commits = append(r.commits, shown)
	m := shown.Canary
	if m == nil {
		return
	}
	i := slices.IndexFunc(r.canaryRuns, func(run *canaryRun) bool { return run.Id == m.Id && run.service == e.Service })
	if i < 0 {
		i, r.canaryRuns = len(r.canaryRuns), append(r.canaryRuns, &canaryRun{CanaryRun: m, service: e.Service, ended: never})
	}
	run := r.canaryRuns[i]
	run.sightings = append(run.sightings, shown)
	if run.Ended == nil && (m.Ended != nil || m.Opened != nil) {
		run.CanaryRun = m
	}
	if m.Ended != nil {
		run.ended = min(run.ended, at)
	}
}

// countedHostsOf is hostsOf without the canaries.
func (r *record) countedHostsOf(service string) []*instance {
	return slices.DeleteFunc(r.hostsOf(service), func(h *instance) bool { return h.CanaryOf != "" })
}

// hostsIn lists the hosts that a rollout must count. The lab's first rollout has no rule for canaries, so it counts them too.
func (r *record) hostsIn(o *rollout) []*instance {
	hosts := r.hostsOf(o.Service)
	if o.Policy.GetCanary() != nil {
		hosts = r.countedHostsOf(o.Service)
	}
	return slices.DeleteFunc(hosts, func(h *instance) bool { return !o.reaches(h) })
}

func (r *record) canariesOf(service string) []*instance {
	return slices.DeleteFunc(r.hostsOf(service), func(h *instance) bool { return h.CanaryOf == "" })
}

// momentOf returns the time of a leader's stamp, and whether that can be trusted.
func (r *record) momentOf(stamp *api.Stamp) (moment, bool) {
	trusted := stamp != nil && !r.roleAffected(scenario.Controller, 0, never, scenario.ClockSkew)
	return r.began + millis(stamp.GetWallUnixMs()-r.WallUnixMs), trusted
}

// stampError allows for stamps being in whole milliseconds.
const stampError = second / 100

// endedBy returns a moment by which the run had ended.
func (r *record) endedBy(run *canaryRun) moment {
	if at, trusted := r.momentOf(run.Ended); trusted {
		return min(at+stampError, run.ended)
	}
	return run.ended
}

// hostsInRun lists the hosts that a run names: some canaries, or a host that was borrowed to probe an incident.
func (r *record) hostsInRun(run *canaryRun) []*instance {
	return slices.DeleteFunc(r.hostsOf(run.service), func(h *instance) bool { return !slices.Contains(run.Hosts, h.Name) })
}

// canaryForbids returns why no canary run justifies an activation, or "" if one does. If the host had no run of the build, it
// returns the reason that it was given.
func (r *record) canaryForbids(h *instance, a activation, promise, why string) (_, _ string) {
	for _, run := range r.canaryRuns {
		if run.service != h.service || run.Build != a.Build || !slices.Contains(run.Hosts, h.Name) {
			continue
		}
		switch opened, trusted := r.momentOf(run.Opened); {
		case run.Opened == nil && run.Ended != nil, trusted && opened > a.until+stampError:
			if promise != "P5" {
				why = "before canary run " + run.Id + " was opened"
			}
		case a.from > run.ended:
			promise, why = "P5", "after canary run "+run.Id+" had ended"
		default:
			return "", ""
		}
	}
	return promise, why
}

// P4: a run has no host but canaries, unless it has just one, and a rollout or a run had met with an incident before it started.
func (r *record) hostsAreBorrowedOnlyForIncidents() {
	for _, run := range r.canaryRuns {
		if !slices.ContainsFunc(r.hostsInRun(run), func(h *instance) bool { return h.CanaryOf == "" }) {
			continue
		}
		inRun := slices.ContainsFunc(r.canaryRuns, func(other *canaryRun) bool {
			return other.service == run.service && other.HadPassed && other.Ended.GetFleetMs() <= run.Started.GetFleetMs() &&
				!r.succeededBefore(run, other.Ended.GetFleetMs())
		})
		if len(run.Hosts) > 1 || !inRun && !r.followsARolloutsIncident(run) {
			r.violation("P4", "canary run %s was given %v, which are not all canaries, nor one host for an incident", run.Id, run.Hosts)
		}
	}
}

// followsARolloutsIncident reports whether an incident that a rollout met with may have been going on when a run started. One may also
// begin just after a verdict. A success in its stage ends an incident, and there is no verdict while one lasts.
func (r *record) followsARolloutsIncident(run *canaryRun) bool {
	for _, o := range slices.Backward(r.rolloutsOf(run.service)) {
		switch {
		case o.Ending.GetEnded().GetFleetMs() > run.Started.GetFleetMs():
		case o.Ending.GetCause() == api.Cause_CAUSE_INCIDENT:
			return !r.succeededBefore(run, o.Ending.GetEnded().GetFleetMs()-1)
		case o.Ending.GetCause() == api.Cause_CAUSE_VERDICT:
			return r.stableFailedToo(o, run.sightings[0].at) && !r.succeededBefore(run, o.Ending.GetEnded().GetFleetMs()+60_000)
		}
	}
	return false
}

// succeededBefore reports whether a rollout that was accepted after some fleet time had succeeded on a run's host when the run started.
// That ends any incident for which the host could be borrowed.
func (r *record) succeededBefore(run *canaryRun, afterMs int64) bool {
	return slices.ContainsFunc(r.rolloutsOf(run.service), func(o *rollout) bool {
		between := afterMs < o.Accepted.GetFleetMs() && o.Ending.GetEnded().GetFleetMs() < run.Started.GetFleetMs()
		return o.succeeded() && between && slices.ContainsFunc(r.hostsInRun(run), o.reaches)
	})
}

// stableFailedToo reports whether the stable release failed, or came to harm, on two of the hosts that had started a rollout's release,
// or on its only one. That must be after the first of those starts, within a minute of the ending, and by some moment.
func (r *record) stableFailedToo(o *rollout, by moment) bool {
	accepted, firstStart := o.ordered, never
	for _, other := range r.rolloutsOf(o.Service) {
		if other.Accepted.GetFleetMs() < o.Accepted.GetFleetMs() {
			accepted = max(accepted, other.running)
		}
	}
	tried := slices.DeleteFunc(r.hostsIn(o), func(h *instance) bool {
		i := slices.IndexFunc(h.processes, func(p *process) bool { return p.Build == o.build() && accepted <= p.started && p.forked <= o.ended })
		if i >= 0 {
			firstStart = min(firstStart, h.processes[i].started)
		}
		return i < 0
	})
	from, until := firstStart-detectionTime, min(by, o.ended+60*second)
	failed := slices.DeleteFunc(tried, func(h *instance) bool {
		return !slices.ContainsFunc(h.processes, func(p *process) bool {
			isStable := p.Build == o.Previous.GetBuild() && !r.badMarks[p.Settings] && !r.badMarks[p.Secret]
			return isStable && (from <= p.failed && p.failed <= until || len(r.harmsTo(h, p, from, until)) > 0)
		})
	})
	return len(failed) >= min(2, int(o.HostCount))
}

// P1: a canary run ends once, with a result and a reason, and every client is shown the same ending.
func (r *record) canaryRunsEndOnce() {
	for _, run := range r.canaryRuns {
		if run.Ended != nil && (run.Result == api.CanaryRun_RESULT_UNSPECIFIED || run.Reason == "") {
			r.violation("P1", "canary run %s ended with no result, or no reason: %v", run.Id, run.CanaryRun)
		}
		for _, s := range run.sightings {
			changed := s.Canary.Ended != nil && (s.Canary.Result != run.Result || !proto.Equal(s.Canary.Ended, run.Ended))
			if changed || s.Canary.Ended == nil && !s.fromStatus && s.invoked > run.ended {
				r.violation("P1", "canary run %s was shown as {%v} at %v, and as {%v} at %v", run.Id, run.CanaryRun, run.ended, s.Canary, s.at)
				break
			}
		}
	}
}

// P6: a run passes only if, in each region that it names, a canary was healthy on the build for a whole bake.
func (r *record) canaryBakesAreServed() {
	for _, run := range r.canaryRuns {
		if run.Result != api.CanaryRun_RESULT_PASSED {
			continue
		}
		bake := moment(r.Scenario.Service(run.service).Bake.Duration())
		var regions []string
		for _, h := range r.hostsInRun(run) {
			if slices.ContainsFunc(h.processes, func(p *process) bool {
				return p.Build == run.Build && p.ready+bake <= min(r.endedBy(run), p.failed+detectionTime, p.signalled)
			}) {
				regions = append(regions, h.Region)
			}
		}
		if len(regions) == 0 || slices.ContainsFunc(run.Regions, func(region string) bool { return !slices.Contains(regions, region) }) {
			r.violation("P6", "canary run %s passed in %v by %v, but canaries served its whole bake only in %v",
				run.Id, run.Regions, run.ended, regions)
		}
	}
}

// P6: canaries do not shorten a rollout's bakes, and its success names all those among its stage's hosts.
func (r *record) canariesAreNamedAndTrimNoBake() {
	for _, o := range r.rollouts {
		canaries := r.canariesOf(o.Service)
		if !o.succeeded() || o.Policy.GetCanary() == nil {
			continue
		}
		for _, h := range canaries {
			if mayBeOut, _ := r.excluded(h, o.ordered, o.ended); !mayBeOut && o.reaches(h) && !slices.Contains(o.Ending.Canaries, h.Name) {
				r.violation("P6", "rollout %s left the canary %s out of its count, and does not name it", o.Id, h.Name)
			}
		}
		promoted := slices.ContainsFunc(r.orders("Steer"), func(order *order) bool {
			return order.attempts[0].request.(*api.SteerRequest).Rollout == o.Id
		})
		if promoted || o.build() == o.Previous.GetBuild() {
			continue
		}
		for i, wave := range o.Waves {
			next := o.Ending.Decided
			if i+1 < len(o.Waves) {
				next = o.Waves[i+1].Opened
			}
			if lasted := next.GetFleetMs() - wave.Opened.GetFleetMs(); lasted < o.Policy.BakeMs {
				r.violation("P6", "wave %d of rollout %s lasted %d ms, and its bake is %d ms", i+1, o.Id, lasted, o.Policy.BakeMs)
			}
		}
	}
}

// P5, P10: a sound build fails a canary run only if it has come to harm. Connected canaries leave a build that has failed within the
// deadline, and it goes to no other host until it has passed.
func (r *record) failedCanaryRunsAreFinal() {
	for _, run := range r.canaryRuns {
		if run.Result != api.CanaryRun_RESULT_FAILED {
			continue
		}
		isBad, until := false, r.nextAssigned(run)
		limit := moment(r.Scenario.Service(run.service).RollbackDeadline.Duration())
		for _, h := range r.hostsInRun(run) {
			isBad = isBad || slices.ContainsFunc(h.processes, func(p *process) bool {
				return p.Build == run.Build && badOn(r.programs[p.Program], h)
			})
			back := h.leaves(run.Build, until)
			able := func(t moment) bool { return r.connected(h, t) && len(r.tickAt(t).faults) == 0 }
			if due := r.heldFor(run.ended, min(back, until), limit, able); due != never {
				r.violation("P5", "canary run %s failed by %v, and %s was due to leave its build by %v, but did so at %v",
					run.Id, run.ended, h.Name, due, back)
			}
		}
		if !isBad && !r.excuse(r.excuseFailedRun(run)...) {
			r.violation("P10", "canary run %s failed a sound build at %v: %s", run.Id, run.ended, run.Reason)
		}
		borrowed := slices.ContainsFunc(r.hostsInRun(run), func(h *instance) bool { return h.CanaryOf == "" })
		for _, o := range r.rolloutsOf(run.service) {
			if o.build() != run.Build || o.build() == o.Previous.GetBuild() || o.Accepted.GetFleetMs() <= run.Ended.FleetMs {
				continue // New settings for the stable build bring it to no further host.
			}
			if borrowed && (o.OrderedBy != "train" || r.incidentMayHaveEnded(run, o)) {
				continue // A borrowed host is no canary. An operator may ship during an incident, and the train tries again after it.
			}
			// The failure of a sound build is forgotten with its cause, so an earlier pass still counts. So is one that bad settings
			// caused, unless the rollout has bad ones too.
			since := r.openedAfter(run)
			ownFault := isBad && (!r.ranWithBadSettings(run) || slices.ContainsFunc(r.harmsOn(r.hostsIn(o), run.Build, o.seen, o.running), ofBadSettings))
			if ended, trusted := r.momentOf(run.Ended); !ownFault {
				since = r.began
			} else if trusted {
				since = ended - stampError
			}
			if !r.mayBeLifted(run.service, run.Build, r.openedAfter(run), o.seen) && !r.hasBaked(run, since, o.seen) {
				r.violation("P5", "build %s failed canary run %s, and was then accepted as rollout %s", short(run.Build), run.Id, o.Id)
			}
		}
	}
}

// leastProbe is how long a probe of the stable release must last, if the bake is longer.
const leastProbe = 5 * second

// incidentMayHaveEnded reports whether a rollout succeeded, or another build was started and lasted as long as a probe, between a run and a
// later rollout.
func (r *record) incidentMayHaveEnded(run *canaryRun, later *rollout) bool {
	from, probe := r.openedAfter(run), min(leastProbe, moment(r.Scenario.Service(run.service).Bake.Duration()))
	return slices.ContainsFunc(r.rolloutsOf(run.service), func(o *rollout) bool {
		return o.succeeded() && run.Ended.FleetMs <= o.Accepted.GetFleetMs() && o.Accepted.GetFleetMs() < later.Accepted.GetFleetMs()
	}) || slices.ContainsFunc(r.hostsOf(run.service), func(h *instance) bool {
		return slices.ContainsFunc(h.processes, func(p *process) bool {
			return p.Build != run.Build && p.started >= from && p.ready+probe <= min(later.seen, p.failed+detectionTime, p.signalled)
		})
	})
}

// openedAfter returns a moment before which a run had not been opened.
func (r *record) openedAfter(run *canaryRun) moment {
	if at, trusted := r.momentOf(run.Opened); trusted {
		return at - stampError
	}
	after := run.sightings[0].at - moment(r.Scenario.Service(run.service).Deadline.Duration())
	// The fleet's clock may stand still between two leaders, but it never runs ahead.
	for _, o := range r.rollouts {
		if since := run.Opened.GetFleetMs() - o.Accepted.GetFleetMs(); since >= 0 {
			after = max(after, o.ordered+millis(since)-stampError)
		}
	}
	return after
}

// nextAssigned returns when canaries may next have been told to run the build of a run that has ended, or never.
func (r *record) nextAssigned(run *canaryRun) moment {
	next := never
	for _, later := range r.canaryRuns {
		if later.service == run.service && later.Build == run.Build && later != run && later.ended >= run.ended {
			next = min(next, later.sightings[0].at)
		}
	}
	for _, o := range r.rolloutsOf(run.service) {
		if o.build() == run.Build && (o.succeeded() || o.ended > run.ended) && o.recalled > run.ended {
			next = min(next, o.seen)
		}
	}
	return next
}

// hasBaked reports whether a run's build was started on some host in a range of time, and stayed healthy there for a whole bake.
func (r *record) hasBaked(run *canaryRun, from, until moment) bool {
	bake := moment(r.Scenario.Service(run.service).Bake.Duration())
	return slices.ContainsFunc(r.hostsOf(run.service), func(h *instance) bool {
		return slices.ContainsFunc(h.processes, func(p *process) bool {
			return p.Build == run.Build && p.started >= from && p.ready+bake <= min(until, p.failed+detectionTime, p.signalled)
		})
	})
}

func ofBadSettings(e excuse) bool { return e.name == badSettings }

// ranWithBadSettings reports whether bad settings kept a run's build from starting on every host on which it is said to have failed, and
// the build did not fail there under sound ones as well.
func (r *record) ranWithBadSettings(run *canaryRun) bool {
	for _, h := range r.hostsInRun(run) {
		if slices.ContainsFunc(h.processes, func(p *process) bool {
			sound := !r.badMarks[p.Settings] && !r.badMarks[p.Secret]
			return p.Build == run.Build && sound && r.openedAfter(run) <= p.started && p.failed <= run.ended
		}) {
			return false
		}
	}
	harms := slices.DeleteFunc(r.excuseFailedRun(run), func(e excuse) bool { return !ofBadSettings(e) })
	return len(harms) > 0 && distinctHosts(harms) >= len(run.FailedOn)
}

// excuseFailedRun returns the harms that can have made a sound build fail a run. Every host on which it is said to have failed needs
// one, during that run.
func (r *record) excuseFailedRun(run *canaryRun) []excuse {
	hosts := slices.DeleteFunc(r.hostsInRun(run), func(h *instance) bool { return !slices.Contains(run.FailedOn, h.Name) })
	from := r.openedAfter(run)
	harms := slices.Concat(r.harmsOn(hosts, run.Build, from, run.ended), r.unloggedHarms(hosts, run.Build, run.Reason, from, run.ended))
	if distinctHosts(harms) < len(run.FailedOn) {
		return nil
	}
	return harms
}

// showsOnCanaries reports whether a program's fault is sure to show in one bake on any group of a service's canaries.
func (r *record) showsOnCanaries(p *history.Program, service *scenario.Service) bool {
	b := p.Behaviour
	inTime := b.S == 0 && b.Kind != scenario.UnhealthyAfter || moment(b.S.Duration())+detectionTime < moment(service.Bake.Duration())
	everywhere := b.HostsPercent == 0 && (b.Regions == nil || service.Canary.HostsPerGroup >= 2*len(service.Regions))
	return !b.Sound() && inTime && everywhere
}

// P9: while nothing is wrong with the fleet, the train takes no build whose fault the canaries would have shown.
func (r *record) badBuildsStopAtTheCanaries() {
	for _, o := range r.rollouts {
		made := r.programOf(o.Release)
		if o.Policy.GetCanary() == nil || o.Release.GetCommit() == "" || made == nil ||
			!r.showsOnCanaries(made, r.Scenario.Service(o.Service)) {
			continue
		}
		if !slices.ContainsFunc(r.faults, func(f *fault) bool { return f.during(o.ordered-canaryMemory, o.seen) }) {
			r.violation("P9", "rollout %s took a bad build beyond the canaries at %v: %s", o.Id, o.seen, o.ChosenBecause)
		}
	}
}

// P9: a service's rollouts of commits are no closer together than it asks for.
func (r *record) rolloutsKeepTheirDistance() {
	for _, service := range r.Scenario.Services {
		all := r.rolloutsOf(service.Name)
		for i := 1; i < len(all); i++ {
			gap := all[i].Accepted.GetFleetMs() - all[i-1].Accepted.GetFleetMs()
			if all[i].Release.GetCommit() != "" && all[i].build() != all[i].Previous.GetBuild() &&
				all[i-1].build() != all[i-1].Previous.GetBuild() && gap < all[i].Policy.GetEveryMs() {
				r.violation("P9", "rollout %s began %d ms after the one before, and %s asks for %d ms",
					all[i].Id, gap, service.Name, all[i].Policy.EveryMs)
			}
		}
	}
}
