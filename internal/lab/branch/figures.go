package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/result"
)

// A Success says that the fleet was shown to be healthy on the build of a commit.
type Success struct {
	Commit string
	At     time.Duration
	// Program, if it is known, is the one that the hosts ran. It outranks the commit, which is only what Fleetwave says.
	Program string
	// Rollout is the one that succeeded.
	Rollout *api.Rollout
}

// built returns the commit whose tree a success really shipped, or nil if the lab knows of none.
func (b *Branch) built(s Success) *Commit {
	if c := b.Commit(s.Commit); c == nil || s.Program == "" || s.Program == c.Program {
		return c
	}
	all := slices.Concat(b.asides, b.Commits)
	if i := slices.IndexFunc(all, func(c *Commit) bool { return c.Program == s.Program }); i >= 0 {
		return all[i]
	}
	return nil
}

// An arrival is how one of a step's commits has fared.
type arrival struct {
	*Plan
	// at is when a success first contained its change, or zero. That is worked out from the trees, so that the product is
	// not trusted for it.
	at time.Duration
	// canShip is false while no sound tree has contained its change, unless the faults under it may be left out.
	canShip bool
}

func (b *Branch) arrivals(step int, successes []Success) (all []arrival) {
	first := slices.IndexFunc(b.plans, func(p *Plan) bool { return p.Step == step })
	if first < 0 {
		return nil
	}
	for _, p := range b.plans[first:] {
		if p.Step == step {
			all = append(all, arrival{Plan: p, canShip: b.Holds && !p.ChangesConduct() && len(p.waitsFor) == 0})
		}
	}
	forChangesOf := func(c *Commit, do func(*arrival)) {
		for _, change := range c.Tree {
			if change.Step == step {
				do(&all[change.Position-1])
			}
		}
	}
	for _, s := range slices.Backward(successes) {
		if c := b.built(s); c != nil {
			forChangesOf(c, func(a *arrival) { a.at = s.At })
		}
	}
	for i, c := range b.Commits {
		if c.Sound && c.Step == step && !b.nextExtends(i) {
			forChangesOf(c, func(a *arrival) { a.canShip = true })
		}
	}
	return all
}

// nextExtends reports whether the commit after the one at index i is a sound one of the same step that only adds to its tree.
// The later one can then stand for both.
func (b *Branch) nextExtends(i int) bool {
	if i+1 == len(b.Commits) {
		return false
	}
	next := b.Commits[i+1]
	return next.Sound && len(next.Removes) == 0 && next.Step == b.Commits[i].Step
}

// Unshipped lists the positions of a step's commits that could have shipped, and that no success contains.
func (b *Branch) Unshipped(step int, successes []Success) (positions []int) {
	for _, a := range b.arrivals(step, successes) {
		if a.canShip && a.at == 0 {
			positions = append(positions, a.Position)
		}
	}
	return positions
}

// Positions lists those of a step's commits that meet a condition. The list is never nil.
func (b *Branch) Positions(step int, meets func(id string) bool) []int {
	positions := []int{}
	for _, p := range b.plans {
		if p.Step == step && meets(p.commit.Commit) {
			positions = append(positions, p.Position)
		}
	}
	return positions
}

// Figures measures a step's commits. The successes are in order of time.
func (b *Branch) Figures(step int, successes []Success, shown func(id string) *api.Commit) *result.Commits {
	revertedAt := map[string]time.Duration{}
	for _, c := range slices.Backward(b.Commits) {
		for _, id := range c.Removes {
			if c.ByFleetwave {
				revertedAt[id] = c.Began
			}
		}
	}
	wasReverted := func(id string) bool {
		_, was := revertedAt[id]
		return was
	}
	out := &result.Commits{
		Culprits: b.Positions(step, func(id string) bool { return shown(id).GetCulpritBecause() != "" }), Barred: []int{},
		Held:     b.Positions(step, func(id string) bool { return shown(id).GetTrial().GetLosses() > 0 }),
		Bad:      b.Positions(step, func(id string) bool { return b.Commit(id).Bad }),
		Reverted: b.Positions(step, wasReverted), EachRevert: map[int]result.Number{},
	}
	all := b.arrivals(step, successes)
	for i, a := range all {
		c, took := a.commit, a.at-a.commit.Began
		isOvertaken := slices.ContainsFunc(all[i+1:], func(later arrival) bool { return later.at != 0 && (a.at == 0 || later.at < a.at) })
		switch {
		case c.Bad && wasReverted(c.Commit):
			out.EachRevert[a.Position] = result.Seconds(revertedAt[c.Commit] - c.Began)
		case c.Bad:
		case a.needsAFault():
			out.NeedBad = append(out.NeedBad, a.Position)
		case isOvertaken:
			out.Overtaken = append(out.Overtaken, a.Position)
		}
		if a.at == 0 {
			out.Each = append(out.Each, nil)
			if !a.canShip && !a.ChangesConduct() {
				out.NeverSound = append(out.NeverSound, a.Position)
			}
			continue
		}
		out.Each = append(out.Each, result.Seconds(took))
		if !c.Bad && took > result.CommitLimit {
			out.Late = append(out.Late, a.Position)
		}
	}
	out.SetSpreads()
	return out
}

// AwaitsVerdict reports whether Fleetwave shows a commit as one that it has yet to revert or to ship, and has not left to a person.
func AwaitsVerdict(c *api.Commit) bool {
	reason := c.Hold.GetReason()
	onItsWay := reason == api.Hold_REASON_SUSPECT || reason == api.Hold_REASON_LOST || reason == api.Hold_REASON_RETURNING
	return onItsWay && c.Revert.GetRefusal() == "" && !c.Dropped
}
