package check

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// contains reports whether the tree of the merge at index j has the change that the merge at index i made.
func (r *record) contains(j, i int) bool {
	present := j >= i
	for k := i + 1; k <= j; k++ {
		id := r.merges[i].Commit
		present = present && !slices.Contains(r.merges[k].Removes, id) || slices.Contains(r.merges[k].Restores, id)
	}
	return present
}

// mayBeTakenForBad reports whether a commit that brought in no fault may fairly be blamed. That is so if it sits on a fault
// that can have passed unseen in its parent, if it uncovers one, or if canaries were made to look as if it had failed.
func (r *record) mayBeTakenForBad(m merge, at moment) bool {
	mayPassUnseen := !m.Sound && !r.showsOnCanaries(r.programs[m.Program], r.Scenario.Service(m.Service))
	return (mayPassUnseen || r.uncoversAFault(m)) && !r.parentMustFail(m) || r.canariesWereFramed(m.Service, at)
}

// parentMustFail reports whether the canaries cannot have passed a commit's parent.
func (r *record) parentMustFail(m merge) bool {
	for _, parent := range slices.Backward(r.merges[:r.position(m.Commit)]) {
		if before := r.programs[parent.Program]; parent.Service == m.Service {
			return slices.ContainsFunc(r.canariesOf(m.Service), func(h *instance) bool { return badOn(before, h) }) &&
				r.showsOnCanaries(before, r.Scenario.Service(m.Service))
		}
	}
	return false
}

// uncoversAFault reports whether a commit's program fails on a canary on which its faulty parent's does not. A program of the lab
// shows only the latest of its faults, so the commit that fixes that one brings out an earlier one, which may reach further.
func (r *record) uncoversAFault(m merge) bool {
	for _, parent := range slices.Backward(r.merges[:r.position(m.Commit)]) {
		if parent.Service == m.Service {
			before, canaries := r.programs[parent.Program], r.canariesOf(m.Service)
			return !parent.Sound && slices.ContainsFunc(canaries, func(h *instance) bool {
				return badOn(r.programs[m.Program], h) && !badOn(before, h)
			})
		}
	}
	return false
}

// P10: in a service with canaries or reverts, a commit is named as a culprit only if it brought in a fault.
func (r *record) onlyBadCommitsAreNamed() {
	reported := map[string]bool{}
	for _, c := range r.commits {
		i := r.position(c.Id)
		if c.CulpritBecause == "" || i < 0 || reported[c.Id] {
			continue
		}
		reported[c.Id] = true
		if m := r.merges[i]; !m.Bad && !r.mayBeTakenForBad(m, c.at) && !r.blamedByFramedRollout(m) {
			r.violation("P10", "commit %d of step %d brought in no fault, and was named as a culprit at %v: %s",
				m.Position, m.Step, c.at, c.CulpritBecause)
		}
	}
}

func (r *record) blamedByFramedRollout(m merge) bool {
	return slices.ContainsFunc(r.rolloutsOf(m.Service), func(o *rollout) bool {
		return o.Release.GetCommit() == m.Commit && o.rejected() != never && r.framedBySupervisors(o)
	})
}

// P9: in a run with no faults, canaries name every bad commit whose parent is sound.
func (r *record) everyCulpritIsNamed() {
	if len(r.faults) > 0 || r.healed == never {
		return
	}
	parentIsSound := map[string]bool{}
	for _, m := range r.merges {
		service := r.Scenario.Service(m.Service)
		named := slices.ContainsFunc(r.commits, func(c shownCommit) bool { return c.Id == m.Commit && c.CulpritBecause != "" })
		if m.Bad && !named && parentIsSound[m.Service] && service.Canary.HostsPerGroup >= 2 &&
			r.showsOnCanaries(r.programs[m.Program], service) {
			r.violation("P9", "commit %d of step %d is bad, and was never named as a culprit", m.Position, m.Step)
		}
		parentIsSound[m.Service] = m.Sound
	}
}

// P9: Fleetwave pushes only where a service asks for reverts. Each push takes one culprit out of the tree, with the commits
// that conflict with it and no others, and no culprit is reverted twice.
func (r *record) revertsAreExact() {
	reverted := map[string]bool{}
	for _, push := range r.merges {
		if !push.ByFleetwave {
			continue
		}
		if r.Scenario.Service(push.Service).OnCulprit != scenario.OnCulpritRevert || len(push.Removes) == 0 {
			r.violation("P9", "Fleetwave pushed %s to %s by %v, which was not asked for or reverts nothing",
				short(push.Commit), push.Service, push.at)
		}
		for _, id := range push.Removes {
			m := r.merges[r.position(id)]
			// A change goes with another commit if it conflicts with that one, or if that one had landed it again.
			goesWithAnother := slices.ContainsFunc(push.Removes, func(other string) bool {
				return slices.Contains(m.ConflictsWith, other) || slices.Contains(r.merges[r.position(other)].Restores, id)
			})
			switch {
			case goesWithAnother:
			case reverted[id]:
				r.violation("P9", "commit %d of step %d was reverted a second time by %v", m.Position, m.Step, push.at)
			case !m.Bad && !r.mayBeTakenForBad(m, push.at):
				r.violation("P9", "commit %d of step %d was reverted by %v, but is not bad and conflicts with no culprit",
					m.Position, m.Step, push.at)
			}
			reverted[id] = true
		}
	}
}
