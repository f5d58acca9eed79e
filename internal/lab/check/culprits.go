package check

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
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

// asideOf returns the commit of Fleetwave's own that a release says it was built from, or nil. P2 holds that against what hosts ran.
func (r *record) asideOf(release *api.Release) *aside {
	i := slices.IndexFunc(r.asides, func(a aside) bool { return a.Commit == cmp.Or(release.GetBuiltFrom(), release.GetCommit()) })
	if i < 0 {
		return nil
	}
	return &r.asides[i]
}

// carries reports whether a release has the change that the merge at index i made.
func (r *record) carries(release *api.Release, i int) bool {
	if a := r.asideOf(release); a != nil {
		return r.contains(r.position(a.Of), i) && !slices.Contains(a.Without, r.merges[i].Commit)
	}
	return r.contains(r.position(release.GetCommit()), i)
}

// takenBack reports whether an author has reverted a commit, or dropped it by a force push.
func (r *record) takenBack(m merge) bool {
	return slices.ContainsFunc(r.merges, func(later merge) bool {
		return !later.ByFleetwave && (slices.Contains(later.Removes, m.Commit) || slices.Contains(later.Drops, m.Commit))
	})
}

// P9: canaries name every bad commit whose parent is sound, unless something was in the way between its merge and the first success
// that has it. Where commits are held, a hold is enough: a fix frees the commit, and so ends its trial.
func (r *record) everyCulpritIsFound() {
	if r.healed == never {
		return
	}
	for i, m := range r.merges {
		service := r.Scenario.Service(m.Service)
		if !m.Bad || service.Canary.HostsPerGroup < 2 || !r.showsOnCanaries(r.programs[m.Program], service) || r.takenBack(m) ||
			slices.ContainsFunc(r.commits, func(c shownCommit) bool {
				return c.Id == m.Commit && (c.CulpritBecause != "" || service.Holds() && c.Trial.GetLosses() > 0)
			}) {
			continue
		}
		until := r.finished
		for _, o := range r.rolloutsOf(m.Service) {
			if o.succeeded() && r.carries(o.Release, i) {
				until = min(until, o.ended)
			}
		}
		if parent, found := r.parentOf(m); found && parent.Sound && !r.excuse(r.inTheWayOfBlame(m, moment(parent.Began), until)...) {
			r.violation("P9", "%v is bad, and was never held, or named as a culprit", m)
		}
	}
}

// inTheWayOfBlame lists what may have kept a commit or its parent from being built and tried in a range of time.
func (r *record) inTheWayOfBlame(m merge, from, until moment) (found []excuse) {
	for _, f := range r.faults {
		if !f.during(max(from, m.at-moment(r.Scenario.Service(m.Service).Deadline.Duration()))-canaryMemory, until) {
			continue
		}
		if f.Spec.Do == scenario.Partition || f.Spec.Do == scenario.Outage && f.Spec.Of != scenario.OfRequests {
			found = append(found, excuse{faultInTheWay, "every host", m.Program, f.began, f.gone})
		}
		for _, name := range f.Nodes {
			if n := r.nodes[name]; f.is(harmsNodes) && (n.Role != scenario.Host || n.CanaryOf == m.Service) {
				found = append(found, excuse{faultInTheWay, name, m.Program, f.began, f.gone})
			}
		}
	}
	for _, s := range r.startsOf(m.Service, append(r.programsFor(m), r.programsBefore(m)...), until) {
		found = append(found, r.harmsTo(s.on, s.process, from, until)...)
	}
	return found
}
