package explore

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file holds every accusation against the truth: each commit that is named as a culprit or reverted, and each build that is
// barred.

// badSettings is the cause of a failure under settings with which no program can start.
const badSettings = "bad settings"

// An attempt is one compilation of a build on a builder, or one start of it on a host.
type attempt struct {
	where string
	build *build
	// rollout is the rollout or canary run that a start belongs to.
	rollout string
	// failedAt is zero unless it has failed. cause is then empty if the build itself was at fault.
	began, failedAt time.Duration
	cause           string
	// readyAt is zero unless it has got ready.
	readyAt time.Duration
	// successorFailedAt is when a later program on the host first failed to start while this one was serving, or zero.
	successorFailedAt time.Duration
	// lostItsHost says that the host went down while the program was starting or running.
	lostItsHost bool
}

// A spell is a time in which something was so.
type spell struct{ from, to time.Duration }

// An excuse lets an accusation of something sound pass. It covers only what happened to one build, in one place, at one time.
type excuse struct {
	name, where string
	at          time.Duration
}

// The names of the excuses.
const (
	hadBadSettings   = "it was rolled out with bad settings, and failed under them"
	failedTwice      = "two hosts, or the only one, each had two separate accidents in its rollout (X5)"
	cameAfterABadOne = "it came after a build that was rejected"
	failedAlone      = "it failed three times by accident, where too few canaries were left for a trial"
	lostItsTrial     = "it failed its whole trial by accident, and its parent did not"
)

func (c *checker) use(e *excuse, b *build) {
	c.w.excuses[e.name]++
	c.w.note("excused for build %s on %s at %.3f s: %s", fleet.Short(b.id), e.where, e.at.Seconds(), e.name)
}

// noteAttempt follows a change of a program.
func (c *checker) noteAttempt(e world.ProgramEvent) {
	b := c.w.source.buildOf[e.Program.Release.Build]
	if e.Change == world.Starts {
		c.attempts[e.Program] = &attempt{where: e.Host.Name, build: b, rollout: e.Program.Release.Rollout, began: c.w.now()}
		b.starts = append(b.starts, c.attempts[e.Program])
	} else if e.Change == world.GetsReady {
		c.readyAt[e.Host.Name] = append(c.readyAt[e.Host.Name], c.w.now())
		c.attempts[e.Program].readyAt = c.w.now()
	} else if start := c.attempts[e.Program]; e.Fails() && start != nil && start.failedAt == 0 {
		if start.failedAt, start.cause = c.w.now(), e.Cause; hasBadSettings(e.Program.Release) {
			start.cause = badSettings
		}
		for _, old := range e.Supervisor.Programs {
			if old.Phase == api.Program_PHASE_SERVING && e.Program.Phase == api.Program_PHASE_STARTING {
				c.attempts[old].successorFailedAt = cmp.Or(c.attempts[old].successorFailedAt, c.w.now())
			}
		}
	}
}

// noteHostLoss marks the programs that a host is about to take down with it.
func (c *checker) noteHostLoss(h *host) {
	c.cutAt[h.Name] = append(c.cutAt[h.Name], c.w.now())
	for _, p := range h.LivePrograms(serviceName) {
		c.attempts[p].lostItsHost = true
	}
}

// hasFailedOn reports whether a host may say that the build has failed in a canary run. It may once it has gone down under the build twice in
// that run, since it cannot tell a power cut from a build that takes it down.
func (b *build) hasFailedOn(host, run string) bool {
	losses := 0
	for _, a := range b.starts {
		if a.where == host && a.rollout == run && a.lostItsHost {
			losses++
		}
	}
	return losses >= 2 || slices.ContainsFunc(b.starts, func(a *attempt) bool { return a.where == host && a.failedAt > 0 })
}

// A pair is a build that stands for a commit, and the one that stands for its parent. The parent is nil if there is none.
type pair struct{ suspect, parent *build }

// pairsOf lists the builds that stand for a commit: its own, those of its rounds, and those of its tree without some earlier changes.
func (s *source) pairsOf(c *commit) (pairs []pair) {
	pairs = slices.Clone(c.rounds)
	for _, leftOut := range c.builtWithout {
		if len(leftOut) > 0 && c.parent != nil {
			suspect, _ := s.buildWithout(c, leftOut)
			parent, _ := s.buildWithout(c.parent, leftOut)
			pairs = append(pairs, pair{suspect, parent})
		}
	}
	for _, b := range slices.Clone(s.builds) {
		switch {
		case b == c.build && c.parent != nil:
			pairs = append(pairs, pair{b, c.parent.build})
		case b == c.build:
			pairs = append(pairs, pair{b, nil})
		case b.lastChange() == c:
			pairs = append(pairs, pair{b, s.buildWith(b.changes[:len(b.changes)-1])})
		}
	}
	return pairs
}

// conviction returns the last failure of a trial that some builds have lost, or nil if they have lost none. P9 asks for a failure,
// and for two more while the parent, freshly built or started, did not fail. So there must be two rounds, one after the other, and on
// hosts the second must be elsewhere. With byAccident, only failures from outside count.
func conviction(pairs []pair, byAccident bool) *attempt {
	compiles := rounds(pairs, byAccident, func(b *build) []*attempt { return b.compiles })
	starts := rounds(pairs, byAccident, func(b *build) []*attempt { return b.starts })
	for _, second := range slices.Backward(compiles) {
		if slices.ContainsFunc(compiles, second.follows) {
			return second.failure
		}
	}
	for _, second := range slices.Backward(starts) {
		if slices.ContainsFunc(starts, func(first round) bool {
			return second.follows(first) && second.failure.where != first.failure.where && second.control.where != first.control.where
		}) {
			return second.failure
		}
	}
	return nil
}

// A round is a failure of a suspect, and an attempt at its parent that had begun by that time, and had not failed.
type round struct{ failure, control *attempt }

func (r round) follows(first round) bool {
	return r.control != first.control && r.failure != first.failure &&
		min(r.failure.began, r.control.began) >= max(first.failure.failedAt, first.control.began)
}

// rounds lists all that began after the suspect's first failure, in the order of their failures.
func rounds(pairs []pair, byAccident bool, attemptsOf func(*build) []*attempt) (found []round) {
	var failures, controls []*attempt
	for _, p := range pairs {
		failures = union(failures, attemptsOf(p.suspect))
		if p.parent != nil {
			controls = union(controls, attemptsOf(p.parent))
		}
	}
	failures = slices.DeleteFunc(failures, func(a *attempt) bool { return a.failedAt == 0 || byAccident && a.cause == "" })
	slices.SortFunc(failures, func(a, b *attempt) int { return int(a.failedAt - b.failedAt) })
	for _, f := range failures {
		for _, c := range controls {
			outlasts := c.began <= f.failedAt && (c.failedAt == 0 || f.failedAt < c.failedAt)
			if outlasts && min(f.began, c.began) >= failures[0].failedAt {
				found = append(found, round{f, c})
			}
		}
	}
	return found
}

// union counts an attempt once, although its build may be in several pairs.
func union(some, more []*attempt) []*attempt {
	return append(some, slices.DeleteFunc(slices.Clone(more), func(a *attempt) bool { return slices.Contains(some, a) })...)
}

// isBad reports whether a commit brings in a defect, as it is or once some commits have been taken out that the branch has reverted.
// The revert of a fix may do harm only then, and such a tree counts only if it has really failed.
func (c *checker) isBad(culprit *commit) bool {
	bringsBack := func(p pair) bool {
		return culprit.reverts != nil && len(without(p.suspect.unfixed, p.parent.unfixed)) > 0
	}
	return culprit.isBad() || slices.ContainsFunc(culprit.rounds, bringsBack) || slices.ContainsFunc(culprit.builtWithout, func(leftOut []*commit) bool {
		if culprit.parent == nil || slices.ContainsFunc(leftOut, func(left *commit) bool { return !c.wasReverted(left) }) {
			return false
		}
		suspect, _ := c.w.source.buildWithout(culprit, leftOut)
		parent, _ := c.w.source.buildWithout(culprit.parent, leftOut)
		return len(without(suspect.unfixed, parent.unfixed)) > 0 &&
			slices.ContainsFunc(slices.Concat(suspect.compiles, suspect.starts), func(a *attempt) bool { return a.failedAt > 0 })
	})
}

// checkRevert requires that a commit is reverted once, and only when it has lost a trial.
func (c *checker) checkRevert(by *world.Process, culprit *commit) {
	w, sound := c.w, !c.isBad(culprit)
	w.counts[RevertsPushed]++
	if sound {
		w.counts[WrongReverts]++
	}
	switch lost := conviction(w.source.pairsOf(culprit), sound); {
	case w.source.isReverted(culprit):
		w.violate("P9", "%s reverted %s, which had been reverted already", by.Name, culprit.id)
	case w.now() < culprit.mergedAt+fleet.RevertAfter(w.spec.Source)*98/100:
		w.violate("P9", "%s was reverted before source.revert_after was over", culprit.id)
	case lost == nil && sound:
		w.violate("P11", "%s was reverted, although it is sound and has lost no trial", culprit.id)
	case lost == nil:
		w.violate("P9", "%s was reverted before it had failed twice more while its parent did not", culprit.id)
	case sound:
		c.use(&excuse{lostItsTrial, lost.where, lost.failedAt}, lost.build)
	}
}

// checkAccusations looks at the bars and the culprits that are new since the last entry of the log.
func (c *checker) checkAccusations() {
	standing := map[string]bool{}
	isNew := func(key string) bool {
		standing[key] = true
		return !c.accused[key]
	}
	for _, bar := range c.w.shownBars() {
		if isNew(bar.Build) && bar.Cause == api.Cause_CAUSE_VERDICT {
			c.checkBar(bar)
		}
	}
	for _, shown := range c.w.shownCommits() {
		if shown.Trial.GetLosses() > 0 {
			c.noteHeld(c.w.source.commits[shown.Id])
		}
		if shown.CulpritBecause != "" && isNew(shown.Id) {
			c.checkCulprit(c.w.source.commits[shown.Id], shown.CulpritBecause)
		}
	}
	c.accused = standing
}

// checkBar requires that a build is barred only by a verdict on a rollout, and that it is bad.
func (c *checker) checkBar(bar *api.Bar) {
	w, b := c.w, c.w.source.buildOf[bar.Build]
	var why *excuse
	switch rejected := c.verdictOn(b); {
	case bar.Inherited:
		if c.cameAfterARejectedBuild(b) {
			why = &excuse{cameAfterABadOne, "every host", w.now()}
		}
	case rejected != nil:
		if b.sound() {
			w.counts[WrongBarsByRollouts]++
			why = c.excuseVerdict(rejected)
		}
	default:
		w.violate("P5", "build %s was barred without a verdict on a rollout: %s", fleet.Short(b.id), bar.Reason)
		return
	}
	if b.sound() && why == nil {
		w.violate("P10", "the sound build %s was barred: %s", fleet.Short(b.id), bar.Reason)
	} else if b.sound() {
		c.use(why, b)
	}
}

// cameAfterARejectedBuild reports whether a verdict has just ended the rollout of another build, which had entered the fleet before this one.
func (c *checker) cameAfterARejectedBuild(b *build) bool {
	rollouts := c.w.service().Rollouts
	return slices.ContainsFunc(rollouts, func(bad *api.Rollout) bool {
		entered := bad.Release.Sequence
		for _, r := range rollouts { // The same build may have been shipped more than once.
			if r.Release.Build == bad.Release.Build && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && r.Release.Sequence > bad.Previous.GetSequence() {
				entered = min(entered, r.Release.Sequence)
			}
		}
		return bad.Ending.GetCause() == api.Cause_CAUSE_VERDICT && bad.Release.Build != b.id &&
			bad.Ending.Ended.FleetMs == c.w.service().Barred(b.id).Made.FleetMs &&
			slices.ContainsFunc(rollouts, func(r *api.Rollout) bool { return r.Release.Build == b.id && r.Release.Sequence > entered })
	})
}

// verdictOn returns the latest rollout of a build that a verdict ended, or nil.
func (c *checker) verdictOn(b *build) *api.Rollout {
	for _, r := range slices.Backward(c.w.service().Rollouts) {
		if r.Release.Build == b.id && r.Ending.GetCause() == api.Cause_CAUSE_VERDICT {
			return r
		}
	}
	return nil
}

// checkCulprit requires that a commit which is named as a culprit has brought in a defect.
func (c *checker) checkCulprit(culprit *commit, because string) {
	w := c.w
	w.note("%s is named as a culprit: %s", culprit.id, because)
	if w.counts[Culprits]++; c.isBad(culprit) {
		return
	}
	w.counts[WrongCulprits]++
	pairs := w.source.pairsOf(culprit)
	if lost := conviction(pairs, true); lost != nil {
		c.use(&excuse{lostItsTrial, lost.where, lost.failedAt}, lost.build)
		return
	}
	for _, p := range pairs {
		if rejected := c.verdictOn(p.suspect); rejected != nil {
			if why := c.excuseVerdict(rejected); why != nil && why.name != hadBadSettings {
				c.use(why, p.suspect)
				return
			}
		}
		if last := c.thirdAccident(p); last != nil && strings.Contains(because, "only one canary") {
			c.use(&excuse{failedAlone, last.where, last.failedAt}, p.suspect)
			return
		}
	}
	w.violate("P9", "%s brought in no defect, and was named as a culprit: %s", culprit.id, because)
}

// thirdAccident returns the third failure of a suspect on canaries from an outside cause, or nil. Only those count before which the same
// host has served another build through a bake, since the last. Some host must also have served the parent through a bake.
func (c *checker) thirdAccident(of pair) *attempt {
	least := min(leastProbe, fleet.Millis(c.w.spec.Policy.BakeMs)) * 98 / 100
	parentPassed := func(p period) bool { return p.build == of.parent.id && cmp.Or(p.to, c.w.now())-p.from >= least }
	if of.parent == nil || !slices.ContainsFunc(c.w.hosts, func(h *host) bool { return slices.ContainsFunc(c.periods[h], parentPassed) }) {
		return nil
	}
	var counted []*attempt
	for _, a := range of.suspect.starts {
		h := c.w.hostNamed[a.where]
		if a.cause != "" && h.isCanary() && (counted == nil || slices.ContainsFunc(c.periods[h], func(p period) bool {
			return p.build != of.suspect.id && p.from >= counted[len(counted)-1].failedAt && p.to != 0 && p.to <= a.failedAt && p.to-p.from >= least
		})) {
			counted = append(counted, a)
		}
		if len(counted) == 3 {
			return a
		}
	}
	return nil
}

// wasReverted reports whether a commit's revert has ever been on the branch. Fleetwave may not yet know of a later force push.
func (c *checker) wasReverted(change *commit) bool {
	for _, later := range c.w.source.commits {
		if slices.Contains(later.reverts, change) {
			return true
		}
	}
	return false
}
