package check

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// refusalTime is how soon a controller without a majority must refuse, once it has had a failover's time to notice.
	refusalTime = 5 * second
)

// An order groups all the calls that have the same idempotency key.
type order struct {
	attempts []*call
	// invoked is the earliest moment at which the order can have run, or never if every attempt was refused. done is the
	// first attempt that succeeded, or nil.
	invoked moment
	done    *call
}

// answer is the rollout that the order was answered with.
func (o *order) answer() string {
	if o.done == nil {
		return ""
	}
	return o.done.response.(*api.Rollout).Id
}

func (r *record) orders(method string) (all []*order) {
	byKey := map[string]*order{}
	for _, c := range r.calls {
		if c.Method != method {
			continue
		}
		key := c.request.(interface{ GetKey() string }).GetKey()
		o := byKey[key]
		if o == nil || key == "" {
			o = &order{invoked: never}
			byKey[key], all = o, append(all, o)
		}
		if o.attempts = append(o.attempts, c); c.Fate != history.Refused {
			o.invoked = min(o.invoked, c.invoked)
		}
		if c.Fate == history.OK && o.done == nil {
			o.done = c
		}
	}
	return all
}

// P8: every change that only an operator can cause is matched by a separate order that was not refused. It follows that a
// refused order never runs, and that a repeated order runs once.
func (r *record) onlyOrdersAreCarriedOut() {
	r.explain("StartRollout", "was started",
		func(o *rollout) bool { return o.Release.GetCommit() == "" && o.StageIndex == 0 && !o.SettingsOnly },
		func(o *rollout, c *call) bool { return c.request.(*api.StartRolloutRequest).Build == o.build() })
	r.explain("Rollback", "was undone by an operator",
		func(o *rollout) bool {
			if r.undoneWithAnother(o) || r.withdrawnWithARepeat(o) {
				return false
			}
			return o.Withdrawal != nil || o.Ending.GetCause() == api.Cause_CAUSE_OPERATOR &&
				!slices.ContainsFunc(r.rollouts, o.endedWith)
		},
		func(o *rollout, c *call) bool {
			request := c.request.(*api.RollbackRequest)
			return request.Service == o.Service && (request.Rollout == "" || request.To != "" || request.Rollout == o.Id ||
				slices.ContainsFunc(r.rollouts, func(repeat *rollout) bool {
					return repeat.Id == request.Rollout && repeat.endedWith(o) && repeat.hasTheReleaseOf(o)
				}))
		})
	r.explain("Steer", "was aborted",
		func(o *rollout) bool { return o.Ending.GetCause() == api.Cause_CAUSE_ABORTED },
		func(o *rollout, c *call) bool { return c.request.(*api.SteerRequest).Rollout == o.Id })
	for _, order := range r.orders("Rollback") {
		for _, o := range r.rollouts {
			if o.Id == order.answer() && o.undone() > order.done.returned {
				r.violation("P5", "the rollback of %s was confirmed at %v, but was not shown until %v",
					o.Id, order.done.returned, o.undone())
			}
		}
	}
}

// P8: a rollout of settings keeps the build. Its variables are those of a file that was applied, and whatever it changes was ordered
// to roll out. No refused order counts for either.
func (r *record) onlyOrderedSettingsRollOut() {
	for _, o := range r.rollouts {
		if !o.SettingsOnly {
			continue
		}
		env, applied, asked := o.Release.GetRun().GetEnv(), false, false
		for _, order := range slices.Concat(r.orders("ApplyService"), r.orders("SetSecret")) {
			if order.invoked > o.seen {
				continue
			}
			switch request := order.attempts[0].request.(type) {
			case *api.ApplyServiceRequest:
				if request.Service.GetName() == o.Service && maps.Equal(request.Service.GetRun().GetEnv(), env) {
					applied, asked = true, asked || request.RollOut
				}
			case *api.SetSecretRequest:
				asked = asked || request.Service == o.Service && maps.Equal(env, o.Previous.GetRun().GetEnv())
			}
		}
		if !applied || !asked || o.bringsABuild() {
			r.violation("P8", "rollout %s was started for settings, but changes the build, or every order for those was refused or held", o.Id)
		}
	}
}

// withdrawnWithARepeat reports whether a success was withdrawn by the same entry as a later success of the same release.
func (r *record) withdrawnWithARepeat(o *rollout) bool {
	return o.Withdrawal != nil && slices.ContainsFunc(r.rollouts[slices.Index(r.rollouts, o)+1:], func(repeat *rollout) bool {
		return repeat.hasTheReleaseOf(o) && proto.Equal(repeat.Withdrawal.GetCommitted(), o.Withdrawal.Committed)
	})
}

// endedWith reports whether o followed a success, and ended at the instant when that success was withdrawn. A single Rollback order
// causes both.
func (o *rollout) endedWith(success *rollout) bool {
	return success.Withdrawal != nil && success.Id == o.Previous.GetRollout() &&
		proto.Equal(success.Withdrawal.Committed, o.Ending.GetEnded())
}

func (r *record) explain(method, what string, needs func(*rollout) bool, fits func(*rollout, *call) bool) {
	answered := map[string]bool{}
	var inDoubt []*order
	for _, o := range r.orders(method) {
		if answered[o.answer()] = true; o.done == nil && o.invoked != never {
			inDoubt = append(inDoubt, o)
		}
		for _, c := range o.attempts {
			if c.Fate == history.OK && c.response.(*api.Rollout).Id != o.answer() {
				r.violation("P8", "one %s ran twice, on rollouts %s and %s", method, o.answer(), c.response.(*api.Rollout).Id)
			}
		}
	}
	for _, o := range r.rollouts {
		if !needs(o) || answered[o.Id] {
			continue
		}
		if i := slices.IndexFunc(inDoubt, func(order *order) bool { return fits(o, order.attempts[0]) }); i >= 0 {
			inDoubt = slices.Delete(inDoubt, i, i+1)
		} else {
			r.violation("P8", "rollout %s %s, but every %s that could have done that was refused or did something else",
				o.Id, what, method)
		}
	}
}

// P8: without a majority nothing is accepted, and a controller that is asked says no, promptly.
func (r *record) noMajorityNoChange() {
	leaderless := func(from, until moment) bool {
		return !r.ever(from-tickLength, until+tickLength, func(t moment) bool { return !r.tickAt(t).leaderless })
	}
	for _, o := range slices.Concat(r.orders("StartRollout"), r.orders("Rollback"), r.orders("ApplyService")) {
		if o.done != nil && leaderless(o.invoked, o.done.returned) {
			r.violation("P8", "%s carried out %s between %v and %v, when there was no majority",
				o.done.Server, o.done.Method, o.invoked, o.done.returned)
		}
		// A writer sits on the controller's own machine, so no fault of the network delays the answer.
		c := o.attempts[0]
		if !strings.HasPrefix(c.Client, history.WriterPrefix) ||
			c.Fate == history.Refused && c.returned <= c.invoked+refusalTime {
			continue
		}
		from, until := c.invoked-failover, min(c.returned, c.invoked+refusalTime)
		if leaderless(from, until) && c.returned < r.healed && !r.affected(c.Server, from, c.returned, restarts...) &&
			!r.affected(c.Server, from, c.returned, scenario.Pause, scenario.SlowDisk) {
			r.violation("P8", "%s had no majority when it was asked at %v, and answered at %v: %s: %s",
				c.Server, c.invoked, c.returned, c.Fate, c.Error)
		}
	}
}

// P10, P8: the reads and writes of a service, to which each write gives a unique mark, are linearizable as a register.
func (r *record) writesAreLinearizable() {
	writes := map[string]map[string]*order{}
	for _, o := range r.orders("ApplyService") {
		s := o.attempts[0].request.(*api.ApplyServiceRequest).Service
		if mark := s.GetRun().GetEnv()[history.MarkEnv]; mark != "" {
			if writes[s.Name] == nil {
				writes[s.Name] = map[string]*order{}
			}
			writes[s.Name][mark] = o
		}
	}
	for _, service := range sortedKeys(writes) {
		var operations []operation
		firstRead := map[string]moment{}
		for _, g := range r.goals[service] {
			mark := g.Service.GetRun().GetEnv()[history.MarkEnv]
			if _, seen := firstRead[mark]; !seen {
				firstRead[mark] = g.returned
			}
			operations = append(operations, operation{value: mark, invoked: g.invoked, returned: g.returned})
		}
		for _, mark := range sortedKeys(writes[service]) {
			// Marks are unique, so a write took effect no later than its first read. A write of unknown outcome that nobody
			// read can be left out.
			o := writes[service][mark]
			by, read := firstRead[mark]
			if o.done != nil && (!read || o.done.returned < by) {
				by = o.done.returned
			}
			if read && by < o.invoked {
				r.violation("P8", "the write of %s to %s was refused, but it was read at %v", mark, service, by)
			} else if read || o.done != nil {
				operations = append(operations, operation{isWrite: true, value: mark, invoked: o.invoked, returned: by})
			}
		}
		if at := notLinearizableAt(operations); at != never {
			r.violation("P10", "no order of the %d reads and writes of %s explains their answers, at about %v", len(operations), service, at)
		}
	}
}
