package check

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// In the lab each stage is one region, and has that region's name.

// reaches reports whether a host is in the stage that the rollout is for. A rollout without a stage is for every host.
func (o *rollout) reaches(h *instance) bool { return o.Stage == "" || o.Stage == h.Region }

// assignsTo reports whether a host follows the stage that the rollout is for. Canaries follow the first, wherever they are.
func (o *rollout) assignsTo(h *instance) bool {
	if h.CanaryOf != "" {
		return o.StageIndex == 0
	}
	return o.reaches(h)
}

// rolloutsTo lists the rollouts that were for the stage that a host follows.
func (r *record) rolloutsTo(h *instance) []*rollout {
	return slices.DeleteFunc(r.rolloutsOf(h.service), func(o *rollout) bool { return !o.assignsTo(h) })
}

// placementTime is how long a leader may take to put a new host in its stage, and that host to act on the goal that it had before.
const placementTime = 10 * second

// mayFollowTheLastStage reports whether a host that has just joined may have activated a build as a member of the last stage. That
// stage has all the hosts that the leader has put in no other.
func (r *record) mayFollowTheLastStage(h *instance, a activation) bool {
	stages := r.Scenario.Service(h.service).Stages
	if len(stages) == 0 || !r.affected(h.Name, 0, never, scenario.Join) ||
		r.heldFor(h.booted, a.forked, placementTime, func(t moment) bool { return r.connected(h, t) }) != never {
		return false
	}
	return slices.ContainsFunc(r.rolloutsOf(h.service), func(o *rollout) bool {
		return o.build() == a.Build && (o.Stage == "" || int(o.StageIndex) == len(stages)-1) && o.ordered <= a.until &&
			a.from <= min(o.undone(), o.recalled)
	})
}

// P4: a release enters a stage only after its success in the stage before, its soak and its approval, and never after a
// newer one. Other rules see to it that hosts activate only what the rollouts of their own stage assign.
func (r *record) stagesKeepTheirOrder() {
	for _, o := range r.rollouts {
		if o.StageIndex == 0 {
			continue
		} else if o.rotatesSecrets() {
			r.secretsKeepTheirOrder(o)
			continue
		}
		stage, all := r.Scenario.Service(o.Service).Stages[o.StageIndex], r.rolloutsOf(o.Service)
		i := slices.IndexFunc(all, func(p *rollout) bool {
			return p.StageIndex == o.StageIndex-1 && p.Release.Sequence == o.Release.Sequence && p.build() == o.build() && p.succeeded()
		})
		switch {
		case i < 0:
			r.violation("P4", "rollout %s took build %s to stage %s without a success in the stage before", o.Id, short(o.build()), o.Stage)
		case millis(o.Accepted.FleetMs-all[i].Ending.Ended.FleetMs) < moment(stage.Soak.Duration()):
			r.violation("P4", "rollout %s entered stage %s before the end of the soak after rollout %s", o.Id, o.Stage, all[i].Id)
		case stage.Approval && !r.mayBeApproved(all[i], o.seen):
			r.violation("P4", "rollout %s entered stage %s, and no order can have approved rollout %s", o.Id, o.Stage, all[i].Id)
		case o.Previous.GetSequence() >= o.Release.Sequence:
			r.violation("P4", "rollout %s took build %s to stage %s after a newer one", o.Id, short(o.build()), o.Stage)
		}
	}
}

// rotatesSecrets reports whether a rollout gives its stage other secrets, with the build and variables that it has.
func (o *rollout) rotatesSecrets() bool {
	sameCode := o.build() == o.Previous.GetBuild() && maps.Equal(o.Release.GetRun().GetEnv(), o.Previous.GetRun().GetEnv())
	return sameCode && o.secret() != "" && secretIn(o.Previous) != "" && o.secret() != secretIn(o.Previous)
}

func (o *rollout) secret() string { return secretIn(o.Release) }

func secretIn(r *api.Release) string { return r.GetRun().GetSecrets()[program.EnvSecret].GetId() }

// secretsKeepTheirOrder is P4 for a secret, which waits at no gate.
func (r *record) secretsKeepTheirOrder(o *rollout) {
	if !slices.ContainsFunc(r.rolloutsOf(o.Service), func(p *rollout) bool {
		return p.StageIndex == o.StageIndex-1 && p.secret() == o.secret() && p.succeeded() && p.Ending.Ended.FleetMs <= o.Accepted.FleetMs
	}) {
		r.violation("P4", "rollout %s took a secret to stage %s without a success in the stage before", o.Id, o.Stage)
	}
}

func (r *record) mayBeApproved(success *rollout, by moment) bool {
	return slices.ContainsFunc(r.calls, func(c *call) bool {
		request, ok := c.request.(*api.ApproveRequest)
		return ok && request.Rollout == success.Id && c.Fate != history.Refused && c.invoked < by
	})
}

// P5: the entry that rejects a release in one stage withdraws its successes in all, and those of the releases after it.
func (r *record) withdrawalsReachEveryStage() {
	for _, bad := range r.rollouts {
		at := bad.rejectedInStageAt()
		if at == nil || r.healed == never {
			continue
		}
		for _, o := range r.rolloutsOf(bad.Service) {
			stood := o.succeeded() && o.Ending.Ended.FleetMs <= at.FleetMs
			hasFault := o.Release.Sequence >= bad.Release.Sequence
			if bad.rotatesSecrets() { // No code goes with a secret.
				hasFault = o.rotatesSecrets() && o.secret() == bad.secret()
			}
			if stood && hasFault && (o.Withdrawal == nil || o.Withdrawal.Committed.FleetMs > at.FleetMs) {
				r.violation("P5", "rollout %s was rejected in stage %s, and that left rollout %s in stage %s", bad.Id, bad.Stage, o.Id, o.Stage)
			}
		}
	}
}

// rejectedInStageAt returns when a verdict or an operator rejected a rollout of a service with stages, or nil.
func (o *rollout) rejectedInStageAt() *api.Stamp {
	switch cause := o.Ending.GetCause(); {
	case o.Stage == "":
		return nil
	case cause == api.Cause_CAUSE_VERDICT || cause == api.Cause_CAUSE_OPERATOR:
		return o.Ending.Ended
	}
	return o.Withdrawal.GetCommitted()
}

// withdrawnWith reports whether a success was withdrawn by the entry that rejected another rollout, in any stage.
func (o *rollout) withdrawnWith(other *rollout) bool {
	at := other.rejectedInStageAt()
	return at != nil && proto.Equal(at, o.Withdrawal.GetCommitted())
}

// undoneWithAnother reports whether the entry that undid a staged rollout is accounted for by another rollout: by a verdict,
// by the one that a rollback named, or else by the oldest that it undid.
func (r *record) undoneWithAnother(o *rollout) bool {
	at := o.rejectedInStageAt()
	together := slices.DeleteFunc(r.rolloutsOf(o.Service), func(p *rollout) bool { return !proto.Equal(p.rejectedInStageAt(), at) })
	if at == nil {
		return false
	}
	cause := slices.IndexFunc(together, func(p *rollout) bool {
		return p.Ending.Cause == api.Cause_CAUSE_VERDICT || slices.ContainsFunc(r.orders("Rollback"), func(order *order) bool {
			return order.invoked != never && order.attempts[0].request.(*api.RollbackRequest).Rollout == p.Id
		})
	})
	return together[max(cause, 0)] != o
}
