package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// This file holds every accusation against the truth: each verdict on a rollout, each bar, and each commit that is named as a
// culprit or reverted.

// together is how far apart a suspect and its parent may start, for one to have failed by accident while the other did not.
const together = 10 * second

// acceptedAfter returns a moment before which the rollout had not been accepted.
func (r *record) acceptedAfter(o *rollout) moment {
	if at, trusted := r.momentOf(o.Accepted); trusted {
		return min(max(o.ordered, at-stampError), o.seen)
	}
	return o.ordered
}

// excuseVerdict returns the harms that can have brought a verdict on a sound build: to that build, during that rollout, on two of its
// hosts, or twice on its only one. An outage that lasts until the ending is none, since the stable release then fails too.
func (r *record) excuseVerdict(o *rollout) []excuse {
	hosts, from := r.hostsIn(o), r.acceptedAfter(o)
	harms := slices.Concat(r.harmsOn(hosts, o.build(), from, o.ended), r.unloggedHarms(hosts, o.build(), o.Ending.GetReason(), from, o.ended))
	harms = slices.DeleteFunc(harms, func(e excuse) bool {
		of := map[string]string{startOutage: scenario.OfStart, healthOutage: scenario.OfHealth}[e.name]
		return r.surelyDown(of, r.nodes[e.host].Region, min(e.from+second, o.ended), o.ended)
	})
	for _, h := range hosts {
		i := slices.IndexFunc(h.processes, func(p *process) bool { return p.Build == o.build() && p.started > from })
		if i < 0 {
			continue
		}
		unheard := func(t moment) bool { return !r.connected(h, t) }
		if until := r.heldFor(h.processes[i].forked, o.ended, deadSilence-failover, unheard); until != never {
			harms = append(harms, excuse{fellSilent, h.Name, o.build(), until - deadSilence + failover, until})
		}
	}
	if len(harms) < 2 || distinctHosts(harms) < min(2, len(hosts)) {
		return nil
	}
	return harms
}

// P10: no verdict rejects a sound build, unless it failed through no fault of its own.
func (r *record) onlyBadBuildsAreBlamed() {
	for _, o := range r.rollouts {
		made := r.programOf(o.Release)
		if o.Ending.GetCause() == api.Cause_CAUSE_VERDICT && made != nil && made.Behaviour.Sound() &&
			!r.pardon("rollout "+o.Id+" blamed a sound build", r.excuseVerdict(o)) {
			r.violation("P10", "rollout %s blamed a sound build at %v: %s", o.Id, o.ended, o.Ending.Reason)
		}
	}
}

// P5, P10: a sound build is barred only if a rollout of it was rejected, which other rules judge.
func (r *record) onlyBadBuildsAreBarred() {
	for _, service := range sortedKeys(r.goals) {
		seen := map[string]bool{}
		for _, g := range r.goals[service] {
			for _, bar := range g.Barred {
				if seen[bar.Build] {
					continue
				}
				seen[bar.Build] = true
				rejected := r.mayHaveRestoredBar(service, bar.Build) || slices.ContainsFunc(r.rolloutsOf(service), func(o *rollout) bool {
					return o.build() == bar.Build && (o.rejected() != never || o.rejectedInStageAt() != nil)
				})
				if made := r.programs[r.ran[bar.Build]]; !rejected && made != nil && made.Behaviour.Sound() {
					r.violation("P10", "the sound build %s was shown as barred at %v: %s", short(bar.Build), g.returned, bar.Reason)
				}
			}
		}
	}
}

// programsFor lists the programs that stand for a commit: its own, and those of its tree without some earlier changes.
func (r *record) programsFor(m merge) []string {
	programs := []string{m.Program}
	for _, aside := range r.asides {
		if aside.Of == m.Commit {
			programs = append(programs, aside.Program)
		}
	}
	return programs
}

// parentOf returns the commit before another on its branch.
func (r *record) parentOf(m merge) (parent merge, found bool) {
	dropped := m.Drops
	for _, before := range slices.Backward(r.merges[:r.position(m.Commit)]) {
		if before.Service == m.Service && !slices.Contains(dropped, before.Commit) {
			return before, true
		} else if before.Service == m.Service {
			dropped = slices.Concat(dropped, before.Drops)
		}
	}
	return merge{}, false
}

// programsBefore lists the programs that can stand for a commit's parent. If the parent is ever left out, its own parent's can.
func (r *record) programsBefore(m merge) []string {
	parent, found := r.parentOf(m)
	if !found {
		return nil
	}
	leftOut := len(parent.Removes) > 0 ||
		slices.ContainsFunc(r.merges, func(later merge) bool { return slices.Contains(later.Removes, parent.Commit) }) ||
		slices.ContainsFunc(r.asides, func(a aside) bool { return slices.Contains(a.Without, parent.Commit) })
	if leftOut {
		return append(r.programsFor(parent), r.programsBefore(parent)...)
	}
	return r.programsFor(parent)
}

// A start is a process on a canary.
type start struct {
	*process
	on *instance
}

// startsOf lists the starts of some programs on a service's canaries by some moment, in order.
func (r *record) startsOf(service string, programs []string, by moment) (starts []start) {
	for _, h := range r.canariesOf(service) {
		for _, p := range h.processes {
			if p.forked <= by && slices.Contains(programs, p.Program) {
				starts = append(starts, start{p, h})
			}
		}
	}
	slices.SortFunc(starts, func(a, b start) int { return cmp.Compare(a.started, b.started) })
	return starts
}

// accidentsOnCanaries returns the harms by which a sound commit can have lost a trial by some moment, or nil. There must be a first,
// and then two more in turn on different hosts, each to a start beside one of the parent that was well at the time.
func (r *record) accidentsOnCanaries(m merge, by moment) (harms []excuse) {
	since := r.began
	for _, s := range r.startsOf(m.Service, r.programsWith(m), by) {
		found := r.harmsTo(s.on, s.process, r.began, by)
		if len(found) == 0 || s.started < since {
			continue
		}
		harm, controls := found[0], r.controlsOf(m, s, by)
		i := slices.IndexFunc(controls, func(c start) bool {
			return c.started >= since &&
				!r.surelyDown(scenario.OfHealth, c.on.Region, harm.from+second, harm.from+second+detectionTime)
		})
		if len(harms) == 0 {
			harms, since = append(harms, harm), harm.from
		} else if i >= 0 {
			harms, since = append(harms, harm), max(harm.from, controls[i].started)+1
		}
	}
	if len(harms) < 3 || distinctHosts(harms[1:]) < 2 {
		return nil
	}
	return harms
}

// accidentsOnBuilders returns the outages by which a sound commit can have lost a trial of its build by some moment, or nil. A steady
// outage fails the parent too, so it takes two, or one that flaps.
func (r *record) accidentsOnBuilders(m merge, by moment) (harms []excuse) {
	flaps := false
	for _, f := range r.faults {
		if f.Spec.Of == scenario.OfBuilds && f.during(moment(m.Began), by) {
			harms, flaps = append(harms, excuse{buildsOutage, "the builders", m.Program, f.began, f.gone}), flaps || f.Spec.Flap > 0
		}
	}
	if !r.failedToBuild(m) || !flaps && len(harms) < 2 {
		return nil
	}
	return harms
}

func (r *record) failedToBuild(m merge) bool {
	return slices.ContainsFunc(r.commits, func(c shownCommit) bool {
		return c.Id == m.Commit && (c.BuildFailure != "" || len(c.FailedOn) > 0)
	})
}

// excuseConviction returns why a commit that brought in no fault may have been convicted by some moment, or nil. It may sit on a
// fault that can have passed unseen in its parent, or uncover one, or it may have lost a trial by accident.
func (r *record) excuseConviction(m merge, by moment) []excuse {
	if unseen := r.excuseByEarlierFault(m, by); unseen != nil {
		return unseen
	}
	return slices.Concat(r.accidentsOnCanaries(m, by), r.accidentsOnBuilders(m, by))
}

func (r *record) excuseByEarlierFault(m merge, by moment) []excuse {
	mayPassUnseen := !m.Sound && !r.showsOnCanaries(r.programs[m.Program], r.Scenario.Service(m.Service))
	if (mayPassUnseen || r.uncoversAFault(m)) && !r.parentMustFail(m) {
		return []excuse{{faultUnseen, "the hosts that it is confined to", m.Program, m.at, by}}
	}
	return nil
}

// parentMustFail reports whether the canaries cannot have passed a commit's parent.
func (r *record) parentMustFail(m merge) bool {
	parent, found := r.parentOf(m)
	return found && slices.ContainsFunc(r.canariesOf(m.Service), func(h *instance) bool { return badOn(r.programs[parent.Program], h) }) &&
		r.showsOnCanaries(r.programs[parent.Program], r.Scenario.Service(m.Service))
}

// uncoversAFault reports whether a commit's program fails on a canary on which its faulty parent's does not. A program of the lab
// shows only the latest of its faults, so the commit that fixes that one brings out an earlier one, which may reach further.
func (r *record) uncoversAFault(m merge) bool {
	parent, found := r.parentOf(m)
	return found && !parent.Sound && slices.ContainsFunc(r.canariesOf(m.Service), func(h *instance) bool {
		return badOn(r.programs[m.Program], h) && !badOn(r.programs[parent.Program], h)
	})
}

// excuseLikelyCulprit returns the harms that can have made a sound commit's build fail in a wave by some moment, or nil.
func (r *record) excuseLikelyCulprit(m merge, by moment) []excuse {
	for _, o := range r.rolloutsOf(m.Service) {
		if made := r.programOf(o.Release); made != nil && slices.Contains(r.programsFor(m), made.ID) &&
			o.Ending.GetCause() == api.Cause_CAUSE_VERDICT && o.running <= by {
			return r.excuseVerdict(o)
		}
	}
	// A history without calls has no rollouts, and its builds are named like their programs.
	if harms := r.harmsOn(r.countedHostsOf(m.Service), m.Program, r.began, by); len(r.calls) == 0 && distinctHosts(harms) >= 2 {
		return harms
	}
	return nil
}

func (m merge) String() string {
	return fmt.Sprintf("commit %d of step %d", m.Position, m.Step)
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
		m := r.merges[i]
		what := fmt.Sprint(m, " was wrongly named")
		if !m.Bad && !m.HidesNeedOfAFault && !r.pardon(what, r.excuseConviction(m, c.at)) && !r.pardon(what, r.excuseLikelyCulprit(m, c.at)) {
			r.violation("P10", "%v brought in no fault, and was named as a culprit at %v: %s", m, c.at, c.CulpritBecause)
		}
	}
}

// P9: Fleetwave pushes only where a service asks for reverts. Each push takes one culprit out of the tree, with the commits
// that conflict with it and no others, and no culprit is reverted twice.
func (r *record) revertsAreExact() {
	// landedIn has the commit that last brought each reverted change back, or nil while the change is out.
	landedIn, removedBy := map[string]*merge{}, map[string]string{}
	for _, push := range r.merges {
		if push.ByFleetwave && (r.Scenario.Service(push.Service).OnCulprit != scenario.OnCulpritRevert || len(push.Removes) == 0) {
			r.violation("P9", "Fleetwave pushed %s to %s by %v, which was not asked for or reverts nothing",
				short(push.Commit), push.Service, push.at)
		}
		for _, id := range push.Removes {
			m := r.merges[r.position(id)]
			// A change goes with another commit if it conflicts with that one, or if that one had landed it again.
			goesWithAnother := slices.ContainsFunc(push.Removes, func(other string) bool {
				return slices.Contains(m.ConflictsWith, other) || slices.Contains(r.merges[r.position(other)].Restores, id)
			})
			switch again, wasOut := landedIn[id]; {
			case !push.ByFleetwave || goesWithAnother:
			case wasOut && again == nil:
				r.violation("P9", "%v was reverted a second time by %v", m, push.at)
			case wasOut && !slices.Contains(again.Drops, removedBy[id]) && (len(again.Drops) == 0 || again.Sound):
				r.checkRevert(*again, push.at)
			default: // A force push that drops a revert brings back the culprit itself.
				r.checkRevert(m, push.at)
			}
			landedIn[id], removedBy[id] = nil, push.Commit
		}
		for _, id := range push.Restores {
			landedIn[id] = &push
		}
		// A commit that has left the branch cannot be reverted. If its change is there all the same, so is the first commit to make it.
		maps.DeleteFunc(landedIn, func(_ string, again *merge) bool { return again != nil && slices.Contains(push.Drops, again.Commit) })
	}
}

// checkRevert requires that a commit which was reverted by some moment is bad, has lost a trial, and has had its time for a fix.
func (r *record) checkRevert(m merge, by moment) {
	if wait := moment(r.Scenario.Service(m.Service).RevertAfter.Duration()); by < moment(m.Began)+wait*98/100 {
		r.violation("P9", "%v was reverted by %v, less than %v after its merge", m, by, wait)
	}
	if !m.Bad {
		if !m.HidesNeedOfAFault && !r.pardon(fmt.Sprint(m, " was wrongly reverted"), r.excuseConviction(m, by)) {
			r.violation("P9", "%v was reverted by %v, but is not bad and conflicts with no culprit", m, by)
		}
		return
	}
	// The history has no record of builds, so only a trial on hosts can be seen.
	if slices.ContainsFunc(r.programsFor(m), func(id string) bool {
		return r.programs[id] == nil || r.programs[id].Behaviour.Kind == scenario.BuildFails
	}) {
		return
	}
	var starts, controls []start
	for i, s := range r.startsOf(m.Service, r.programsWith(m), by) {
		if beside := r.controlsOf(m, s, by); i == 0 || len(beside) > 0 {
			starts = append(starts, s)
			for _, c := range beside {
				if c.started >= starts[0].started && !slices.Contains(controls, c) {
					controls = append(controls, c)
				}
			}
		}
	}
	if len(starts) < 3 || len(controls) < 2 {
		r.violation("P9", "%v was reverted by %v, after %d starts on canaries and %d fresh ones of the same tree without it", m, by, len(starts), len(controls))
	} else if onOneHost(starts[1:]) || onOneHost(controls) {
		r.violation("P9", "%v was reverted by %v, after a trial in which it or its control stayed on one host", m, by)
	}
}

func onOneHost(starts []start) bool {
	return !slices.ContainsFunc(starts, func(s start) bool { return s.on != starts[0].on })
}
