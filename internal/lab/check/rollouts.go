package check

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// observationLag is how long the lab may take to learn of an ending.
	observationLag = second
	// failover is what a change of leader may cost. A real deadline has a minute of slack for it, and a lab's has 5 s.
	failover = 5 * second
	// deadSilence is how long the hosts that started a build must be silent for that to be a verdict on it.
	deadSilence = 60 * second
	// A crashing build must get its verdict within verdictTime, plus the time that it takes to crash crashesForVerdict
	// times.
	verdictTime, crashesForVerdict = 15 * second, 4
)

// A rollout gathers all the answers that clients got about one rollout. The embedded message is the most complete one.
type rollout struct {
	*api.Rollout
	sightings []sighting
	// It was accepted between ordered and seen. It ended between running and ended, and was withdrawn by withdrawn.
	ordered, seen, running, ended, withdrawn moment
	// recalled is when its build was withdrawn or rejected, in this rollout or in a later one of the same build.
	recalled moment
}

type sighting struct {
	*api.Rollout
	*call
}

func (o *rollout) build() string { return o.Release.GetBuild() }

func (o *rollout) succeeded() bool { return o.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED }

// bringsABuild reports whether the rollout is for the first stage, and changes its build.
func (o *rollout) bringsABuild() bool { return o.StageIndex == 0 && o.build() != o.Previous.GetBuild() }

func (o *rollout) hasTheReleaseOf(other *rollout) bool {
	return o.Service == other.Service && o.build() == other.build() && o.Release.GetId() == other.Release.GetId()
}

// isOfSettings reports whether a rollout's release came in as new settings for the stable build. To undo it leaves that build in place.
func (r *record) isOfSettings(o *rollout) bool {
	return slices.ContainsFunc(r.rollouts[:slices.Index(r.rollouts, o)+1], func(first *rollout) bool {
		return first.hasTheReleaseOf(o) && first.build() == first.Previous.GetBuild() && first.Release.GetId() != first.Previous.GetId()
	})
}

// undone is when the rollout's build was first known to have been taken back, during it or after.
func (o *rollout) undone() moment {
	if o.Ending != nil && !o.succeeded() {
		return o.ended
	}
	return o.withdrawn
}

func (o *rollout) withdrawalOrdered() moment {
	return o.withdrawn - millis(o.Withdrawal.GetCommitted().GetFleetMs()-o.Withdrawal.GetOrdered().GetFleetMs())
}

// rejected is when a verdict or an operator was first known to have barred the rollout's build.
func (o *rollout) rejected() moment {
	cause := o.Ending.GetCause()
	if (cause == api.Cause_CAUSE_VERDICT || cause == api.Cause_CAUSE_OPERATOR) && o.build() != o.Previous.GetBuild() {
		return o.ended
	}
	return o.withdrawn
}

func outcome(o *api.Rollout) string {
	return map[api.Outcome]string{
		api.Outcome_OUTCOME_SUCCEEDED: scenario.Succeeded, api.Outcome_OUTCOME_ROLLED_BACK: scenario.RolledBack,
	}[o.GetEnding().GetOutcome()]
}

// isRead reports whether the call is a linearizable read of rollouts. An order is not, because repeating it may return the
// original answer.
func (c *call) isRead() bool { return c.Method == "GetRollout" || c.Method == "ListRollouts" }

func (c *call) rollouts() []*api.Rollout {
	switch answer := c.response.(type) {
	case *api.Rollout:
		return []*api.Rollout{answer}
	case *api.ListRolloutsResponse:
		return answer.Rollouts
	}
	return nil
}

func (r *record) gatherRollouts() {
	byID := map[string]*rollout{}
	for _, c := range r.calls {
		for _, m := range c.rollouts() {
			o := byID[m.Id]
			if o == nil {
				o = &rollout{Rollout: m, ordered: r.began, seen: c.returned, ended: never, withdrawn: never}
				byID[m.Id], r.rollouts = o, append(r.rollouts, o)
			}
			o.sightings = append(o.sightings, sighting{m, c})
			if m.Ending != nil {
				o.ended = min(o.ended, c.returned)
			} else if c.isRead() {
				o.running = max(o.running, c.invoked)
			}
			if m.Withdrawal.GetCommitted() != nil {
				o.withdrawn = min(o.withdrawn, c.returned)
			}
			if o.Ending == nil && len(m.Waves) >= len(o.Waves) ||
				m.Ending != nil && (o.Ending == nil || m.Withdrawal != nil) {
				o.Rollout = m
			}
		}
	}
	for _, s := range r.readings {
		if o := byID[s.Rollout]; o != nil {
			if o.seen = min(o.seen, s.at); s.Outcome != "" {
				o.ended = min(o.ended, s.at)
			}
			if s.Withdrawn {
				o.withdrawn = min(o.withdrawn, s.at)
			}
		}
	}
	slices.SortStableFunc(r.rollouts, func(a, b *rollout) int {
		return cmp.Compare(a.Accepted.GetFleetMs(), b.Accepted.GetFleetMs())
	})
	for _, o := range r.rollouts {
		if i := r.position(o.Release.GetCommit()); i >= 0 {
			o.ordered = moment(r.merges[i].Began)
		}
		for _, g := range r.goals[o.Service] {
			if g.ActiveRollout == o.Id {
				o.seen, o.running = min(o.seen, g.returned), max(o.running, g.invoked)
			}
		}
	}
	for i, o := range r.rollouts {
		o.recalled = never
		for _, same := range r.rollouts[i:] {
			if same.Service == o.Service && same.build() == o.build() && (same.hasTheReleaseOf(o) || !r.isOfSettings(same)) {
				o.recalled = min(o.recalled, same.rejected())
			}
		}
	}
	for _, order := range r.orders("StartRollout") {
		if o := byID[order.answer()]; o != nil {
			o.ordered = order.invoked
		}
	}
}

func (r *record) rolloutsOf(service string) []*rollout {
	return slices.DeleteFunc(slices.Clone(r.rollouts), func(o *rollout) bool { return o.Service != service })
}

// P1: a rollout ends in a success or in a rollback with a reason, and every client is shown the same ending.
func (r *record) endingsNeverChange() {
	for _, o := range r.rollouts {
		if o.Ending != nil && (outcome(o.Rollout) == "" || !o.succeeded() && (o.Ending.Reason == "" || o.Withdrawal != nil)) {
			r.violation("P1", "rollout %s has neither a success nor a rollback with a reason: %v", o.Id, o.Ending)
		}
		for _, s := range o.sightings {
			if s.Ending != nil && !proto.Equal(s.Ending, o.Ending) {
				r.violation("P1", "rollout %s has two endings: %s showed {%v} at %v, and another answer {%v}",
					o.Id, s.Server, s.Ending, s.returned, o.Ending)
				break
			}
		}
		if o.running > o.ended {
			r.violation("P1", "rollout %s was shown as ended at %v, and as running to a read that began at %v",
				o.Id, o.ended, o.running)
		}
		for _, s := range r.readings {
			if s.Rollout == o.Id && s.Outcome != "" && o.Ending != nil && s.Outcome != outcome(o.Rollout) {
				r.violation("P1", "%s showed %s rollout %s as %s at %v, but its ending is %s",
					s.Server, s.Client, o.Id, s.Outcome, s.at, outcome(o.Rollout))
				break
			}
		}
	}
}

// P1: a rollout ends by its deadline. Time without a majority is not counted.
func (r *record) endingsComeInTime() {
	for _, o := range r.rollouts {
		due := o.seen + millis(o.Policy.GetDeadlineMs())
		for t := o.seen; t <= min(due, o.ended, r.finished); t += tickLength {
			if !r.tickAt(t).hasQuorum {
				due = max(due+tickLength, t+2*failover)
			}
			for _, f := range r.tickAt(t).faults {
				mayDepose := f.Spec.Do == scenario.Partition || f.is(harmsNodes) && f.Spec.Target.Role == scenario.Controller
				if mayDepose && t <= f.placed+tickLength {
					due = max(due, t+2*failover)
				}
			}
		}
		if min(o.ended, r.finished) > due+observationLag {
			r.violation("P1", "rollout %s was accepted by %v and was due to end by %v, but its ending was first shown at %v",
				o.Id, o.seen, due, o.ended)
		}
	}
}

// P5: a build that a verdict or an operator rejected is in no later rollout, unless an admin lifted its bar in between.
func (r *record) rejectedBuildsStayBarred() {
	for _, o := range r.rollouts {
		since := o.Withdrawal.GetCommitted()
		if cause := o.Ending.GetCause(); cause == api.Cause_CAUSE_VERDICT || cause == api.Cause_CAUSE_OPERATOR {
			since = o.Ending.Ended
		}
		// The hosts go back to the previous build, so that one cannot be barred.
		if since == nil || o.build() == o.Previous.GetBuild() {
			continue
		}
		for _, later := range r.rolloutsOf(o.Service) {
			if later != o && later.build() == o.build() && later.Accepted.GetFleetMs() >= since.FleetMs &&
				!r.mayBeLifted(o.Service, o.build(), max(o.ordered, o.running), later.seen) {
				r.violation("P5", "build %s was rejected in rollout %s, and accepted again as rollout %s",
					short(o.build()), o.Id, later.Id)
			}
		}
	}
}

// mayBeLifted reports whether some order can have lifted a build's bar, between two moments.
func (r *record) mayBeLifted(service, build string, since, by moment) bool {
	return slices.ContainsFunc(slices.Concat(r.orders("LiftBar"), r.orders("ApplyService")), func(order *order) bool {
		if order.invoked > by || order.done != nil && order.done.returned < since {
			return false
		}
		switch request := order.attempts[0].request.(type) {
		case *api.LiftBarRequest:
			return request.Service == service && strings.HasPrefix(build, request.Build)
		case *api.ApplyServiceRequest:
			// The answer to a repeat no longer names what the first attempt lifted.
			answer := order.attempts[0]
			return request.Retry && request.Service.GetName() == service && (answer.Fate != history.OK ||
				slices.Contains(answer.response.(*api.ApplyServiceResponse).BarredBuilds, build))
		}
		return false
	})
}

// P5: a build that crashes where the previous build does not gets a prompt verdict, without waiting for the deadline.
func (r *record) crashingBuildsGetAVerdict() {
	for _, o := range r.rollouts {
		made, hosts := r.programOf(o.Release), r.hostsIn(o)
		if made == nil || !made.Behaviour.Crashes() ||
			slices.ContainsFunc(hosts, func(h *instance) bool { return badOn(r.programOf(o.Previous), h) }) {
			continue
		}
		// One crash is enough if it would crash anywhere. Otherwise it takes two hosts, and more than a success may lack.
		needed := 1
		if slices.ContainsFunc(hosts, func(h *instance) bool { return !badOn(made, h) }) {
			needed = max(2, len(hosts)-scenario.Quorum(len(hosts))+1)
		}
		crashes := firstCrashes(o, hosts)
		if len(crashes) < needed {
			continue
		}
		// A second host may have to fetch the build before it can be asked.
		fetching := 2 * r.Scenario.ShipFloor(o.Service, r.Scenario.Service(o.Service).SizeBytes())
		limit := verdictTime + moment((fetching + crashesForVerdict*(made.Behaviour.Start+made.Behaviour.S)).Duration())
		if due := r.heldFor(crashes[needed-1], o.ended, limit, func(t moment) bool {
			return r.tickAt(t).allUp && len(r.tickAt(t).faults) == 0
		}); due != never {
			r.violation("P5", "the build of rollout %s crashed at %v, and its verdict was due by %v, but the rollout ended at %v",
				o.Id, crashes[needed-1], due, o.ended)
		}
	}
}

// firstCrashes lists, in order, when each host first saw a rollout's build crash during that rollout.
func firstCrashes(o *rollout, hosts []*instance) (crashes []moment) {
	for _, h := range hosts {
		if i := slices.IndexFunc(h.processes, func(p *process) bool {
			return p.Build == o.build() && p.started > o.seen && p.failed < o.ended
		}); i >= 0 {
			crashes = append(crashes, h.processes[i].failed)
		}
	}
	slices.Sort(crashes)
	return crashes
}

// P10: a rollout, a withdrawal or a build's readiness that anyone was shown is there for every later read.
func (r *record) confirmedFactsStay() {
	for _, o := range r.rollouts {
		for _, s := range o.sightings {
			if s.Release.GetBuild() != o.build() || !proto.Equal(s.Accepted, o.Accepted) {
				r.violation("P10", "rollout %s is two different rollouts: see %s's answer at %v", o.Id, s.Server, s.returned)
			}
			if s.isRead() && s.invoked > o.withdrawn && s.Withdrawal == nil {
				r.violation("P10", "rollout %s was shown as withdrawn at %v, but %s knew nothing of that at %v",
					o.Id, o.withdrawn, s.Server, s.returned)
			}
		}
	}
	for _, c := range r.calls {
		request, _ := c.request.(*api.ListRolloutsRequest)
		listed := c.rollouts()
		if request == nil || len(listed) == 0 {
			continue
		}
		// A list holds the newest, so it must have all that were accepted after its last.
		for _, o := range r.rolloutsOf(request.Service) {
			if o.seen < c.invoked && o.Accepted.GetFleetMs() > listed[len(listed)-1].Accepted.GetFleetMs() &&
				!slices.ContainsFunc(listed, func(m *api.Rollout) bool { return m.Id == o.Id }) {
				r.violation("P10", "rollout %s was shown at %v, and is not in %s's list at %v",
					o.Id, o.seen, c.Server, c.returned)
			}
		}
	}
	if r.healed == never {
		return
	}
	// The lab asks for every rollout that it has heard of until it has been told the ending.
	for _, s := range r.readings {
		if s.Rollout != "" && s.at < r.healed && !slices.ContainsFunc(r.rollouts, func(o *rollout) bool {
			return o.Id == s.Rollout
		}) {
			r.violation("P10", "%s showed rollout %s at %v, and no controller ever knew of it", s.Server, s.Rollout, s.at)
		}
	}
}

// P10: an epoch names one goal, no read misses an epoch that anybody was shown, and no server goes back while it runs.
func (r *record) epochsNeverGoBack() {
	type shown struct {
		at    moment
		epoch uint64
	}
	for _, service := range r.Scenario.Services {
		var all []shown
		goals := map[uint64]*api.GoalView{}
		for _, g := range r.goals[service.Name] {
			epoch := g.Goal.GetEpoch()
			if other := goals[epoch]; other != nil && !proto.Equal(other, g.Goal) {
				r.violation("P10", "epoch %d of %s names two goals: see %s's answer at %v",
					epoch, service.Name, g.Server, g.returned)
			}
			goals[epoch], all = g.Goal, append(all, shown{g.returned, epoch})
		}
		last := map[[2]string]reading{}
		for _, s := range r.readings {
			if s.Service != service.Name {
				continue
			}
			all = append(all, shown{s.at, s.Epoch})
			if g := goals[s.Epoch]; g != nil && g.Stable.GetBuild() != s.StableBuild {
				r.violation("P10", "epoch %d of %s names two goals: see %s's status at %v",
					s.Epoch, service.Name, s.Server, s.at)
			}
			key := [2]string{s.Client, s.Server}
			if before, ok := last[key]; ok && s.Epoch < before.Epoch && !r.affected(s.Server, before.at, s.at, restarts...) {
				r.violation("P10", "%s went back from epoch %d of %s to %d at %v",
					s.Server, before.Epoch, service.Name, s.Epoch, s.at)
			}
			last[key] = s
		}
		slices.SortFunc(all, func(a, b shown) int { return cmp.Compare(a.at, b.at) })
		for i := 1; i < len(all); i++ {
			all[i].epoch = max(all[i].epoch, all[i-1].epoch)
		}
		for _, g := range r.goals[service.Name] {
			i, _ := slices.BinarySearchFunc(all, g.invoked, func(s shown, t moment) int { return cmp.Compare(s.at, t) })
			if i > 0 && g.Goal.GetEpoch() < all[i-1].epoch {
				r.violation("P10", "%s gave epoch %d of %s to a read that began at %v, after %d had been shown",
					g.Server, g.Goal.GetEpoch(), service.Name, g.invoked, all[i-1].epoch)
			}
		}
	}
}

// P10: no node exits by itself, unless its disk is full or corrupted.
func (r *record) nodesDoNotStopByThemselves() {
	for _, e := range r.exits {
		if x := e.Exit; r.affected(x.Node, 0, moment(e.At), scenario.Corrupt, scenario.DiskFull) {
			r.note(x.Node + " ended by itself after a fault of its disk, and was started again")
		} else {
			r.violation("P10", "%s ended by itself at %v (%s), and was started again: see its log",
				x.Node, moment(e.At), x.Status)
		}
	}
}
