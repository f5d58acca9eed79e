package explore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds against the truth each round's trees, each hold, and what each release leaves out.

// noteRound requires that a round's control has nothing that the suspect's side lacks, and lacks the suspect. A revert takes
// changes away, so it is only noted.
func (c *checker) noteRound(suspect *commit, p pair) {
	if c.w.service().CommitByID(suspect.id).GetTrial().GetOpen().GetWhole() {
		return // It can only free commits.
	}
	suspect.rounds = append(suspect.rounds, p)
	added := without(p.suspect.changes, p.parent.changes)
	if suspect.reverts == nil && (!slices.Contains(added, suspect) || slices.ContainsFunc(without(p.parent.changes, p.suspect.changes), c.wasNeverReverted)) {
		c.w.violate("P9", "a round of %s compares %v with %v", suspect.id, idsOf(p.suspect.changes), idsOf(p.parent.changes))
	}
}

func (c *checker) wasNeverReverted(change *commit) bool { return !c.wasReverted(change) }

// noteHeld requires that a commit which is shown to have lost a round has failed in one, beside a control that builds. The round may be
// a rollout that a verdict has ended, after the parent's had succeeded.
func (c *checker) noteHeld(held *commit) {
	if held.heldAt != 0 {
		return
	}
	held.heldAt = c.w.now()
	c.w.counts[Holds]++
	if !c.isBad(held) {
		c.w.counts[WrongHolds]++
	}
	failed := func(a *attempt) bool { return a.failedAt > 0 || a.lostItsHost }
	lostInWaves := func(p pair) bool {
		return c.verdictOn(p.suspect) != nil && p.parent != nil && slices.ContainsFunc(c.w.service().Rollouts, func(r *api.Rollout) bool {
			return r.Release.Build == p.parent.id && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
		})
	}
	if c.w.service().CommitByID(held.id).GetTrial().GetLostInWaves() && slices.ContainsFunc(c.w.source.pairsOf(held), lostInWaves) {
		return
	}
	if !slices.ContainsFunc(held.rounds, func(p pair) bool {
		return (slices.ContainsFunc(slices.Concat(p.suspect.compiles, p.suspect.starts), failed) || !p.suspect.sound()) && !p.parent.failsToCompile()
	}) {
		c.w.violate("P9", "%s is shown to have lost a round, and has failed in none", held.id)
	}
}

// checkOnBranch requires that the rollout of a commit has that commit's build, less the commits that it names, and that its tree can be
// fetched. None of those may be live, or revert a commit that is. Each must have been reverted, be held, or conflict with another.
func (c *checker) checkOnBranch(r *api.Rollout) {
	if r.Release.Commit == "" || r.StageIndex > 0 || r.SettingsOnly {
		return
	}
	w, source := c.w, c.w.source
	leftOut := source.lookUp(r.Release.Without)
	b, _ := source.buildWithout(source.commits[r.Release.Commit], leftOut)
	if b.id != r.Release.Build {
		w.violate("P9", "rollout %s has build %s, which is not that of %s without %v", r.Id, fleet.Short(r.Release.Build), r.Release.Commit, r.Release.Without)
	}
	if len(leftOut) > 0 && !b.pushed {
		w.violate("P9", "rollout %s leaves out %v, and its tree cannot be fetched", r.Id, r.Release.Without)
	}
	if goesBack(w.service().Rollouts, r) {
		return
	}
	for _, left := range leftOut {
		needsAnother := slices.ContainsFunc(left.conflicts, func(other *commit) bool { return slices.Contains(leftOut, other) })
		switch live := source.buildOf[r.Previous.GetBuild()]; {
		case c.wasReverted(left):
		case live != nil && r.Previous.Commit != "" && slices.Contains(live.changes, left):
			w.violate("P9", "rollout %s leaves out %s, which is live", r.Id, left.id)
		case !fleet.HoldsCommits(w.spec.Source):
			w.violate("P9", "rollout %s leaves out %s, although the service lets no commit be held", r.Id, left.id)
		case live != nil && slices.ContainsFunc(left.reverts, func(undone *commit) bool {
			return slices.Contains(live.changes, undone) && slices.Contains(b.changes, undone)
		}):
			w.violate("P9", "rollout %s leaves out %s, which reverts a commit that is live", r.Id, left.id)
		case left.heldAt == 0 && !needsAnother:
			w.violate("P9", "rollout %s leaves out %s, which has lost no round and needs no commit that has", r.Id, left.id)
		case !left.overtaken && left.defect == nil && left.heldAt != 0:
			left.overtaken = true
			w.counts[SoundOvertaken]++
		}
	}
}

// goesBack reports whether an operator has ordered the very release of an earlier success, whose gaps were judged then.
func goesBack(all []*api.Rollout, r *api.Rollout) bool {
	return r.OrderedBy != "train" && slices.ContainsFunc(all, func(earlier *api.Rollout) bool {
		return earlier.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && earlier.Release.Build == r.Release.Build && slices.Equal(earlier.Release.Without, r.Release.Without)
	})
}

// checkShipped requires that a success is shown to have shipped no commit that its build lacks.
func (c *checker) checkShipped(r *api.Rollout) {
	for _, id := range r.Release.Without {
		if c.w.service().CommitByID(id).GetShippedIn() == r.Id {
			c.w.violate("P9", "%s is shown as shipped in rollout %s, which leaves it out", id, r.Id)
		}
	}
}
