package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// This file holds the releases that leave commits out against the truth.

// P9: a release lacks no commit that was live. It lacks another only if that has been reverted, is held on recorded evidence or
// by an order, or needs one that it lacks.
func (r *record) releasesLackOnlyWhatTheyMay() {
	for _, o := range r.rollouts {
		a := r.asideOf(o.Release)
		if a == nil || o.StageIndex > 0 || o.SettingsOnly {
			continue
		}
		for _, id := range a.Without {
			i := r.position(id)
			reverts := func(m merge) bool { return slices.Contains(m.Removes, id) && moment(m.Began) <= o.seen }
			lacked := func(other string) bool { return slices.Contains(a.Without, other) }
			switch m := r.merges[i]; {
			case slices.ContainsFunc(r.merges[:r.position(a.Of)+1], reverts):
			case r.carries(o.Previous, i):
				r.violation("P9", "rollout %s leaves out %v, which was live", o.Id, m)
			case slices.ContainsFunc(r.merges, reverts), slices.ContainsFunc(m.ConflictsWith, lacked):
			default:
				r.checkHold(o, m, lacked)
			}
		}
	}
}

// checkHold requires that a commit which a rollout leaves out had lost a round by then, and is bad or came to harm.
func (r *record) checkHold(o *rollout, m merge, lacked func(id string) bool) {
	var lost, inWaves, ordered bool
	for _, c := range r.commits {
		// A change that has landed again is held as the commit that brought it back.
		if i := r.position(c.Id); c.Id == m.Commit || i >= 0 && slices.Contains(r.merges[i].Restores, m.Commit) {
			lost = lost || hadLostBy(c.Trial, o.Accepted)
			inWaves = inWaves || c.Trial.GetLostInWaves()
			ordered = ordered || c.HoldOrder != nil
			if c.Id != m.Commit && c.Hold != nil && (r.merges[i].Position == 0 || lacked(c.Id)) {
				return // That commit is judged, if it is one of the scenario's.
			}
		}
	}
	switch {
	case ordered:
	case !r.Scenario.Service(m.Service).Holds():
		r.violation("P9", "rollout %s leaves out %v, although its service lets no commit be held", o.Id, m)
	case !lost && !r.unheardBefore(o):
		r.violation("P9", "rollout %s leaves out %v, which had lost no round and needs no commit that it lacks", o.Id, m)
	case !m.Bad && inWaves && r.pardon(fmt.Sprint(m, " was wrongly held"), r.excuseLikelyCulprit(m, o.seen)):
	case !m.Bad && !m.HidesNeedOfAFault && !r.pardon(fmt.Sprint(m, " was wrongly held"), r.excuseHold(m, o.seen)):
		r.violation("P9", "%v brought in no fault and came to no harm, and rollout %s leaves it out", m, o.Id)
	}
}

// hadLostBy reports whether a trial shows a hold that began by some time. If the commit has been freed since then, the hold that is shown
// may be its second, and the lab may have missed the first.
func hadLostBy(t *api.Trial, by *api.Stamp) bool {
	if t.GetHeld() == nil || t.Losses == 0 {
		return false
	}
	heldAgain := t.Losses > 1 && t.Freed != nil
	return t.Held.FleetMs <= by.GetFleetMs() || heldAgain && t.Began.GetFleetMs() <= by.GetFleetMs()
}

// unheardBefore reports whether the lab may have missed what the controllers showed about commits while a rollout ran.
func (r *record) unheardBefore(o *rollout) bool {
	return !slices.ContainsFunc(r.commits, func(c shownCommit) bool { return c.service == o.Service && c.Seq > 0 && c.at >= o.seen }) &&
		r.roleAffected(scenario.Controller, o.ordered, never, silences...)
}

// excuseHold returns why a commit that brought in no fault may have lost a round by some moment, or nil. It takes a first failure, and
// one more.
func (r *record) excuseHold(m merge, by moment) (harms []excuse) {
	if unseen := r.excuseByEarlierFault(m, by); unseen != nil {
		return unseen
	}
	for _, s := range r.startsOf(m.Service, r.programsWith(m), by) {
		if found := r.harmsTo(s.on, s.process, r.began, by); len(found) > 0 {
			harms = append(harms, found[0])
		}
	}
	if len(harms) < 2 && r.Scenario.Service(m.Service).BuildAccidentsPercent > 0 && r.failedToBuild(m) {
		return []excuse{{buildAccidents, "the builders", m.Program, m.at, by}}
	} else if len(harms) < 2 {
		return r.accidentsOnBuilders(m, by)
	}
	return harms
}

// P9: a commit is shown as shipped only by a rollout whose release has it.
func (r *record) onlyShippedCommitsAreLive() {
	reported := map[string]bool{}
	for _, c := range r.commits {
		i := slices.IndexFunc(r.rollouts, func(o *rollout) bool { return o.Id == c.ShippedIn })
		if i < 0 || reported[c.Id] {
			continue
		}
		if a := r.asideOf(r.rollouts[i].Release); a != nil && slices.Contains(a.Without, c.Id) && c.RevertedBy == "" && !r.wasTakenOut(c.Id, c.at) {
			reported[c.Id] = true
			r.violation("P9", "%v was shown as shipped in rollout %s, which leaves it out", r.merges[r.position(c.Id)], c.ShippedIn)
		}
	}
}

func (r *record) wasTakenOut(id string, by moment) bool {
	return slices.ContainsFunc(r.merges, func(m merge) bool { return slices.Contains(m.Removes, id) && moment(m.Began) <= by })
}

// P9: the tree of a release that leaves commits out is in the repository.
func (r *record) shippedTreesCanBeFetched() {
	for _, o := range r.rollouts {
		if len(o.Release.GetWithout()) > 0 && r.asideOf(o.Release) == nil {
			r.violation("P9", "rollout %s leaves out %d commits, and the repository has no ref to its tree", o.Id, len(o.Release.Without))
		}
	}
}

// changesIn returns the positions, among the merges, of the scenario's changes that a program's tree has. It is nil for a program
// that comes from no tree.
func (r *record) changesIn(program string) map[int]bool {
	if changes, known := r.changes[program]; known {
		return changes
	}
	tip, without := slices.IndexFunc(r.merges, func(m merge) bool { return m.Program == program }), []string(nil)
	if i := slices.IndexFunc(r.asides, func(a aside) bool { return a.Program == program }); i >= 0 && tip < 0 {
		tip, without = r.position(r.asides[i].Of), r.asides[i].Without
	}
	var changes map[int]bool
	if tip >= 0 {
		changes = map[int]bool{}
		for i, m := range r.merges[:tip+1] {
			if m.Service == r.merges[tip].Service && m.Position > 0 && r.contains(tip, i) && !slices.Contains(without, m.Commit) {
				changes[i] = true
			}
		}
	}
	if r.changes == nil {
		r.changes = map[string]map[int]bool{}
	}
	r.changes[program] = changes
	return changes
}

// programsWith lists the programs that stand for a commit, and the later ones that have its change.
func (r *record) programsWith(m merge) []string {
	programs, i := r.programsFor(m), r.position(m.Commit)
	for _, id := range sortedKeys(r.programs) {
		if r.changesIn(id)[i] {
			programs = append(programs, id)
		}
	}
	return programs
}

// isControl reports whether one program is a control for another in a commit's trial. That is so of the programs of the commit and
// its parent, and of two trees that differ only by the commit and those that conflict with it.
func (r *record) isControl(m merge, suspect, control string) bool {
	if slices.Contains(r.programsFor(m), suspect) && slices.Contains(r.programsBefore(m), control) {
		return true
	}
	with, without, own := r.changesIn(suspect), r.changesIn(control), r.position(m.Commit)
	for i := range without {
		if !with[i] {
			return false
		}
	}
	for i := range with {
		if !without[i] && i != own && len(r.merges[i].ConflictsWith) == 0 {
			return false
		}
	}
	return without != nil && with[own] && !without[own]
}

// controlsOf returns the starts on canaries of the controls for a suspect's start, that began beside it and became ready.
func (r *record) controlsOf(m merge, s start, by moment) (controls []start) {
	for _, h := range r.canariesOf(m.Service) {
		for _, p := range h.processes {
			beside := p.forked <= by && p.ready != never && max(p.started-s.started, s.started-p.started) <= together
			if beside && r.programs[p.Program] != nil && r.isControl(m, s.Program, p.Program) {
				controls = append(controls, start{p, h})
			}
		}
	}
	slices.SortFunc(controls, func(a, b start) int { return cmp.Compare(a.started, b.started) })
	return controls
}

// shipsAroundItsFault reports whether a commit is on top of a fault that is sure to be found and left out, and does not need it.
func (r *record) shipsAroundItsFault(m merge) bool {
	service, made := r.Scenario.Service(m.Service), r.programs[m.Program]
	isFound := made != nil && (made.Behaviour.Kind == scenario.BuildFails || service.Canary.Groups > 0 && r.showsOnCanaries(made, service))
	return service.Holds() && isFound && m.Position > 0 && !m.Bad && !m.HidesNeedOfAFault && len(m.ConflictsWith) == 0
}
