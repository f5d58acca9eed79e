package explore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// This file is the feature Holding: what people say about which commits may ship, and the check that trains obey them.

// declareOrder lets a new commit be under source.in_order, or have a Depends-On trailer.
func (p *people) declareOrder(c *commit) {
	c.inOrder = p.chance(0.1)
	if tree := p.source.tree(); len(tree.changes) > 0 && p.chance(0.25) {
		c.dependsOn = []*commit{pick(p.run, slices.Concat(tree.changes[max(0, len(tree.changes)-3):], tree.unfixed))}
	}
}

func (r repository) Declared(_, id string) (inOrder bool, dependsOn []string) {
	return r.source.commits[id].inOrder, idsOf(r.source.commits[id].dependsOn)
}

// hold names one of the latest commits, which may have shipped.
func (p *people) hold() {
	if branch := p.source.branch; len(branch) > 0 {
		order := &api.CommitOrder{Commit: pick(p.run, branch[max(0, len(branch)-3):]), Reason: "a doubt"}
		p.order(&api.Command{Kind: &api.Command_HoldCommit{HoldCommit: order}})
	}
}

// free names any commit that is shown as held, rightly or not.
func (p *people) free() {
	held := slices.DeleteFunc(slices.Clone(p.shownCommits()), func(c *api.Commit) bool { return c.Hold == nil })
	if len(held) > 0 {
		p.freeCommit(pick(p.run, held).Id)
	}
}

func (p *people) freeCommit(id string) {
	p.order(&api.Command{Kind: &api.Command_FreeCommit{FreeCommit: &api.CommitOrder{Commit: id}}})
}

// endHolds frees what operators have held. All other holds must end by themselves.
func (p *people) endHolds() {
	for _, c := range p.source.lookUp(p.source.branch) {
		if p.heldByOrder(c) {
			p.freeCommit(c.id)
		}
	}
}

// noteHoldOrder follows each command that has been carried out, or repeated.
func (c *checker) noteHoldOrder(cmd *api.Command) {
	order, what := cmd.GetHoldCommit(), HoldOrders
	if order == nil {
		order, what = cmd.GetFreeCommit(), FreeOrders
	}
	if repeated := c.w.Log.Truth.DecidedIndex() != c.w.Log.Truth.Index(); order != nil && !repeated {
		named := c.w.source.commits[order.Commit]
		named.holdOrders = append(named.holdOrders, cmd)
		c.w.counts[what]++
		c.w.note("an operator %s %s", what, named.id)
	}
}

// heldByOrder goes by the last order that the log still has. One that was lost had been confirmed to nobody. A hold is over while the
// commit counts as shipped, after an operator's own rollout of it.
func (w *run) heldByOrder(c *commit) bool {
	shippedByHand := slices.ContainsFunc(w.service().Rollouts, func(r *api.Rollout) bool {
		succeeded := r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
		return succeeded && r.StageIndex == 0 && r.OrderedBy != "train" && slices.Contains(w.source.buildOf[r.Release.Build].changes, c)
	})
	if shippedByHand && w.service().CommitByID(c.id).GetShippedIn() != "" {
		return false
	}
	for _, cmd := range slices.Backward(c.holdOrders) {
		if result, kept := w.Log.Truth.Answered(cmd); kept && result.Err == nil {
			return isHold(cmd)
		}
	}
	return false
}

func isHold(cmd *api.Command) bool { return cmd.GetHoldCommit() != nil }
func isFree(cmd *api.Command) bool { return cmd.GetFreeCommit() != nil }

// checkPeoplesWord requires that a train newly ships no commit that an operator holds, or without what it is declared to need, and
// that it overtakes none that must ship in order.
func (c *checker) checkPeoplesWord(r *api.Rollout, b *build, leftOut []*commit) {
	w := c.w
	for _, left := range leftOut {
		if left.inOrder && !c.wasReverted(left) {
			w.violate("P9", "rollout %s leaves out %s, which is under source.in_order", r.Id, left.id)
		}
	}
	if r.OrderedBy != "train" {
		return
	}
	for _, change := range b.changes {
		if live := w.source.buildOf[r.Previous.GetBuild()]; live != nil && slices.Contains(live.changes, change) || c.wasReverted(change) {
			continue
		}
		if w.heldByOrder(change) {
			w.violate("P9", "rollout %s ships %s, which an operator holds", r.Id, change.id)
		}
		if !slices.ContainsFunc(change.holdOrders, isFree) && len(without(change.dependsOn, leftOut)) < len(change.dependsOn) {
			w.violate("P9", "rollout %s ships %s without %v, on which it depends", r.Id, change.id, idsOf(change.dependsOn))
		}
	}
}
