package state

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file derives from a service's results how each recent commit stands: which are suspects and culprits, which are built
// without others, and which should be built and tried first. Nothing here is remembered, so whatever follows from a result goes
// when the result does.

// A Status is how far a commit has come with builders and canaries.
type Status int

// The statuses. Without canaries, a commit that has been built stays Untried until it ships.
const (
	Unbuilt Status = iota
	// Conflicting means that it cannot be built without the commits that are to be left out.
	Conflicting
	BuildFailed
	Untried
	Passed
	Failed
	Barred
)

// An Urgency says how soon a commit needs whatever builder or canary it still needs. The lowest goes first.
type Urgency int

// The urgencies.
const (
	// Blocking is a suspect, or a commit that must be tried before one can be found or reverted.
	Blocking Urgency = iota
	// Newest is the commit that would carry the most others.
	Newest
	Waiting
	// OnTopOfAFault is a commit that will probably fail as an earlier one has.
	OnTopOfAFault
	// Spare is a commit that a later one carries. Its result could only name a culprit whose fault has been fixed.
	Spare
	Needless
)

// An Entry is one recent commit, as it is to be built and shipped now.
type Entry struct {
	*api.Commit
	Status  Status
	Urgency Urgency
	// Canaries is the standing of its build.
	Canaries Standing
	// Parent is the entry to compare this one with. It differs only by this commit's change and by those in Skips. It may
	// be nil.
	Parent *Entry
	// Skips are the ids of the commits in between, for which CI has published no build.
	Skips []string
	// Fault is the nearest earlier entry in which a failure began that this one has not been shown to be free of, or nil.
	Fault *Entry
	// Suspect means that it failed where its parent did not, and is to have a trial.
	Suspect bool
	// Control is set for a suspect that has failed on hosts.
	Control Control
	// Convicted means that it has failed its trial.
	Convicted bool
	// Fixed means that it failed, and that a later commit has passed the same test or shipped.
	Fixed bool
	// Ahead means that it leaves out a suspect or a culprit that has yet to be reverted, and so cannot ship yet. It can have a trial
	// of its own meanwhile, but is named only once those have been reverted.
	Ahead bool

	// needed means that the train or the search cannot go on without its build, which is therefore kept, or else made again.
	needed bool
	// lastChance is, for a culprit, the seq of the commit that was the newest at its conviction, or at a later thaw. That commit has
	// whatever fix had been merged by then, so it is tried as it is before the culprit is reverted.
	lastChance uint64
	// firstChance is the seq of the oldest of the few commits before that one which are tried as they are too. Otherwise another bad
	// commit among them would hide the fix.
	firstChance uint64
	// possibleFixes has, for a culprit, the seqs of the commits whose failure is looked into before it is reverted. If one of them has passed
	// without some later culprits, those are in fixHiddenBy. See fixes.go.
	possibleFixes []uint64
	fixHiddenBy   []*api.Commit
	// inconclusive has, for a culprit, the builds of those that need another run. They are copies, and not on the line.
	inconclusive []*Entry
	// mayBeTheFix means that it is one of a culprit's chances or possible fixes, or is older than those and conflicts with its revert.
	mayBeTheFix bool
	// probe means that it is a possible fix which is built with the culprit, and without later ones. It counts as Ahead.
	probe bool
	// pastSecond means that it is built ahead without a second culprit too, in the search for a third.
	pastSecond bool
	// skipped means that it is built ahead without having been tried as it is.
	skipped  bool
	without  []string
	attempts attempts
	bar      *api.Bar
}

// Bar returns what keeps the entry's build from shipping for good, or nil.
func (e *Entry) Bar() *api.Bar { return e.bar }

// Failing reports whether the entry has failed to build or to run.
func (e *Entry) Failing() bool { return e.Status == BuildFailed || e.Status >= Failed }

// Outdated reports whether the entry's parent has failed its trial too, while a later commit passes. Something that they need has
// then gone for good, and that commit was the cure, so there is no incident and nothing more to learn.
func (e *Entry) Outdated() bool {
	if e.Status == BuildFailed {
		return e.Fixed && e.attempts.failures[len(e.attempts.failures)-1].ControlFailed
	}
	last := e.Canaries.Last
	return e.Fixed && last.GetRound() > 0 && last.Result == api.CanaryRun_RESULT_FAILED && !last.Outlasted
}

func (svc *Service) fixed(c *api.Commit) bool {
	e := svc.line.Entry(c)
	return e != nil && e.Fixed
}

// Regions returns where an earlier fault has shown, if it has more than once. The entry must pass in one of them.
func (e *Entry) Regions() []string {
	if f := e.Fault; f != nil && (len(f.Canaries.Failures) > 1 || len(f.Canaries.FailedOn()) > 1) {
		return f.Canaries.FailedIn()
	}
	return nil
}

// A Line is the recent commits of a branch, oldest first, without those that are dropped, ignored or left out of later builds.
type Line []*Entry

// Line returns the service's line. It is derived anew after each change.
func (svc *Service) Line() Line { return svc.line }

// Entry returns a commit's entry, or nil.
func (l Line) Entry(c *api.Commit) *Entry {
	i, found := slices.BinarySearchFunc(l, c.GetSeq(), func(e *Entry, seq uint64) int { return cmp.Compare(e.Seq, seq) })
	if !found {
		return nil
	}
	return l[i]
}

// Head returns the newest entry, or nil.
func (l Line) Head() *Entry { return at(l, len(l)-1) }

// Agenda returns the entries in the order in which builders, stores and canaries should serve them.
func (svc *Service) Agenda() []*Entry { return svc.agenda }

// window returns the commits that have not shipped, and the last few that have.
func (svc *Service) window() []*api.Commit {
	return svc.Commits[max(0, len(svc.Commits)-len(svc.Queue())-shippedInLine):]
}

// chances is how many of the newest commits at a conviction are tried as they are before the culprit is reverted.
const chances = 4

// A walk goes along a branch, and carries what the commits so far say about the next.
type walk struct {
	svc *Service
	// head is the seq of the newest commit that is built.
	head uint64
	// earlier is what a first walk found, if this is the second.
	earlier Line
	// reverted are the commits whose revert is still to come.
	reverted []*api.Commit
	// leftOutBefore has the ids of those whose revert was still to come at the commit before.
	leftOutBefore []string
	// faults are the entries in which a failure began that no later one has fixed.
	faults []*Entry
	// culprits are the entries that have been convicted since the first of those, with or without it.
	culprits []*Entry
	// recurred means that a later commit has failed on top of them, and conflicting are those that a revert would take with them.
	recurred    bool
	conflicting []*api.Commit
	parent      *Entry
	// aheadParent is the parent of a commit that is built without those. It is nil if the commit before is being tried with them.
	aheadParent *Entry
	// When a commit is cleared, the later ones that failed before then get another try: the cause was probably the same.
	buildClearedAt, runClearedAt int64
}

// deriveLine works out the line and the agenda from the service's record alone, and does not change the record.
func (svc *Service) deriveLine() {
	svc.next = svc.settingsWith(svc.waitingChanges())
	svc.nextDigest = settingsDigest(svc.next)
	svc.line = (&walk{svc: svc}).along()
	// A fault that has been fixed will not be reverted, so nothing is to be built without it. Only a later commit shows that.
	if slices.ContainsFunc(svc.line, func(e *Entry) bool { return e.Ahead && e.Fault.Fixed || e.fixHiddenBy != nil }) {
		svc.line = (&walk{svc: svc, earlier: svc.line}).along()
	}
	svc.agenda = svc.line.order(svc.ShippedSeq, svc.revertsCulprits())
	svc.deriveReversals()
	svc.markNeeded()
}

func (w *walk) along() (line Line) {
	first := at(w.svc.window(), 0).GetSeq()
	w.head = w.svc.newestWhere(func(*api.Commit) bool { return true })
	for _, c := range w.svc.Commits {
		if c.Dropped {
			continue // If it has been pushed again since, it is further on too.
		}
		before := slices.Clone(w.reverted)
		w.leftOutBefore = w.leftOut()
		w.reach(c)
		switch {
		case c.Ignored:
		case c.RevertedBy != "" && c.ShippedIn == "" && (c.RevertedWith != "" || c.Seq < first || w.examine(c, w.leftOut()).Failing()):
			w.reverted = append(before, c) // If it is a revert itself, what it took out must not come back by accident.
		case c.Seq >= first:
			e := w.next(c)
			if e.Convicted {
				w.culprits = append(w.culprits, e)
			}
			switch line = append(line, e); {
			case slices.Contains(w.faults, e) || slices.Contains(w.conflicting, c) || w.searchedPast(c) == e:
			case e.Ahead && !e.probe || e.Fault == nil:
				w.aheadParent = e
			default:
				w.aheadParent = nil
			}
		}
	}
	for _, seen := range w.earlier {
		if e := line.Entry(seen.Commit); e != nil && seen.fixHiddenBy != nil {
			e.Fixed = true
		}
	}
	return line
}

// reach stops leaving out the commits that c reverts, and those that they had reverted in turn.
func (w *walk) reach(c *api.Commit) {
	by := func(reverted *api.Commit) bool { return reverted.RevertedBy == c.Id }
	for i := slices.IndexFunc(w.reverted, by); i >= 0; i = slices.IndexFunc(w.reverted, by) {
		reverted := w.reverted[i]
		w.reverted = slices.Delete(w.reverted, i, i+1)
		w.reach(reverted)
	}
}

// next returns the entry for the next commit.
func (w *walk) next(c *api.Commit) *Entry {
	e := w.examine(c, w.leftOut())
	for _, r := range c.Results {
		// A conviction stands although a revert has since added to what the commit would be built without.
		if !e.Convicted && !slices.Equal(r.Without, e.without) && includes(e.without, r.Without) {
			if earlier := w.examine(c, r.Without); earlier.Convicted {
				e = earlier
			}
		}
	}
	if seen := w.hidesAFix(c); seen != nil {
		e = w.examine(c, seen.without) // Its conviction stands, although the commit that it was built without is to stay.
	}
	w.buildClearedAt, w.runClearedAt = max(w.buildClearedAt, e.attempts.clearedAt), max(w.runClearedAt, e.Canaries.clearedAt)
	w.faults = slices.DeleteFunc(w.faults, func(f *Entry) bool {
		f.Fixed = f.Fixed || e.fixes(f)
		return e.fixes(f) || f.Fixed && c.Seq > w.svc.ShippedSeq
	})
	if len(w.faults) == 0 {
		w.recurred, w.conflicting, w.culprits = false, nil, nil
	}
	e.Parent, e.Fault, w.parent = w.parent, at(w.faults, len(w.faults)-1), e
	if w.svc.BuildsElsewhere() {
		e.skipUnbuilt()
	}

	e.mayBeTheFix = slices.ContainsFunc(w.faults, func(f *Entry) bool {
		return f.firstChance <= c.Seq && c.Seq <= f.lastChance || slices.Contains(f.possibleFixes, c.Seq)
	})

	sameTest := func(f *Entry) bool { return (f.Status == BuildFailed) == (e.Status == BuildFailed) }
	switch {
	case w.boundToFail(e):
		return w.ahead(e)
	case !e.Failing():
	case e.Convicted || !slices.ContainsFunc(w.faults, sameTest):
		e.Suspect = !e.Convicted && e.failedWhereItsParentDidNot() && !(w.svc.BuildsElsewhere() && e.Status == BuildFailed) && !e.lostToEarlierBuild()
		e.Suspect = e.Suspect && !(e.Status == Failed && w.svc.belowFloor(e.Parent.Commit)) // A trial would run the parent.
		e.Fixed = c.Seq <= w.svc.ShippedSeq
		if e.Suspect && e.Status == Failed {
			e.Control = w.controlFor(e, w.leftOutBefore)
		}
		if e.Convicted {
			e.lastChance = w.svc.newestWhere(func(c *api.Commit) bool { return c.Seen.FleetMs <= e.convictedAt() || c.Seq <= w.svc.ThawedSeq })
			for _, id := range e.without { // If it was convicted ahead of their reverts, nobody was told until those had come.
				e.lastChance = max(e.lastChance, w.svc.newestWhere(func(c *api.Commit) bool { return c.Seq <= w.svc.seqOf[w.svc.CommitByID(id).RevertedBy] }))
			}
			e.firstChance = e.lastChance
			for range chances - 1 {
				e.firstChance = w.svc.newestWhere(func(c *api.Commit) bool { return c.Seq < e.firstChance })
			}
			e.possibleFixes = w.svc.possibleFixesOf(e)
		}
		w.faults = append(w.faults, e)
	default:
		w.recurred = true
		if probe := w.withoutLaterCulprits(e); probe != nil {
			return probe
		}
		return w.ahead(e)
	}
	return e
}

// examine sums up the results of a commit without some others.
func (w *walk) examine(c *api.Commit, without []string) *Entry {
	e := &Entry{Commit: c, without: without, attempts: w.svc.attemptsAt(c, without, w.buildClearedAt)}
	build := e.attempts.settled.GetBuild()
	if build != "" || c.Storing != "" {
		e.Canaries, e.bar = w.svc.standing(cmp.Or(build, c.Storing), w.svc.nextDigest, w.runClearedAt), w.svc.barOn(c, build)
	}
	if last := at(e.Canaries.Failures, len(e.Canaries.Failures)-1); e.bar == nil && len(last.GetConvictedBy()) > 0 && last.Commit == c.Id {
		e.bar = conviction(last) // A later stage runs the same build, which therefore cannot be barred.
	}
	switch {
	case len(e.attempts.failures) > 0:
		e.Status, e.Convicted = BuildFailed, e.attempts.convictedBy() != nil
	case e.attempts.settled == nil:
		e.Status = Unbuilt
	case build == "":
		e.Status = Conflicting
	case e.bar != nil:
		e.Status, e.Convicted = Barred, e.bar.Convicted == c.Id
	case len(e.Canaries.Failures) > 0:
		e.Status = Failed
	case e.Canaries.PassedIn():
		e.Status = Passed
	default:
		e.Status = Untried
	}
	return e
}

// leftOut returns the ids of the commits whose revert is still to come, and of some more, oldest first.
func (w *walk) leftOut(more ...*api.Commit) (ids []string) {
	commits := slices.Concat(w.reverted, more)
	slices.SortFunc(commits, func(a, b *api.Commit) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, c := range commits {
		ids = append(ids, c.Id)
	}
	return ids
}

// newestWhere returns the seq of the newest commit that is not skipped, among the oldest ones, of which early is true.
func (svc *Service) newestWhere(early func(*api.Commit) bool) uint64 {
	i := sort.Search(len(svc.Commits), func(i int) bool { return !early(svc.Commits[i]) }) - 1
	for Skipped(at(svc.Commits, i)) {
		i--
	}
	return at(svc.Commits, i).GetSeq()
}

// convictedAt returns the fleet time at which a culprit's trial ended.
func (e *Entry) convictedAt() int64 {
	return cmp.Or(e.bar.GetMade(), at(e.attempts.failures, len(e.attempts.failures)-1).GetEnded()).GetFleetMs()
}

// boundToFail reports whether an entry is not worth building or trying as it is, since it will probably only show the same fault
// again. Any commit may be the fix, though, so the newest is always tried. So are a culprit's chances, and a commit that was merged
// after the trial should have ended.
func (w *walk) boundToFail(e *Entry) bool {
	if e.Status != Unbuilt && e.Status != Untried || !w.recurred || e.Seq == w.head || e.mayBeTheFix {
		return false
	}
	failed := cmp.Or(at(e.Fault.attempts.failures, 0).GetEnded(), at(e.Fault.Canaries.Failures, 0).GetEnded()).GetFleetMs()
	return e.Seen.FleetMs < failed+failuresToConvict*(failed-e.Fault.Seen.FleetMs)
}

// ahead takes an entry on top of earlier faults. If those are likely to be reverted, it returns the same commit without them, so
// that there is something to ship as soon as they are.
func (w *walk) ahead(e *Entry) *Entry {
	accused := slices.Clone(w.conflicting)
	for _, f := range w.faults {
		if !w.likelyToBeReverted(f) || e.Seq <= w.svc.ShippedSeq {
			return e
		}
		accused = append(accused, f.Commit)
	}
	second := w.searchedPast(e.Commit)
	if second != nil {
		accused = append(accused, second.Commit)
	}
	ahead := w.examine(e.Commit, w.leftOut(accused...))
	if ahead.Status == Conflicting {
		w.conflicting = append(w.conflicting, e.Commit)
		e.mayBeTheFix = slices.ContainsFunc(w.faults, func(f *Entry) bool { return e.Seq <= f.lastChance })
		return e
	}
	ahead.Ahead, ahead.Fault, ahead.skipped = true, e.Fault, !e.Failing()
	ahead.pastSecond = second != nil
	if w.addsOnlyItself(ahead, w.aheadParent) {
		ahead.Parent = w.aheadParent
	}
	// A second culprit would be reverted late if its trial had to wait for the revert of the first.
	if ahead.Suspect = !ahead.Convicted && ahead.failedWhereItsParentDidNot(); ahead.Suspect && ahead.Status == Failed {
		ahead.Control = w.controlFor(ahead, ahead.without)
	}
	return ahead
}

// addsOnlyItself reports whether an entry's build differs from an earlier entry's by its own commit alone. That is not so if it is a revert of
// something that the other leaves out, or if it has a commit in between, such as a fault that it has fixed.
func (w *walk) addsOnlyItself(e, earlier *Entry) bool {
	if earlier == nil {
		return false
	}
	lacks := slices.Clone(earlier.without)
	for seq := earlier.Seq + 1; seq < e.Seq; seq++ {
		if c := w.svc.Commit(seq); !c.Dropped && !c.Ignored {
			lacks = append(lacks, c.Id)
		}
	}
	return slices.Equal(lacks, e.without)
}

// likelyToBeReverted is true of a fault even before it is a suspect, while its parent has yet to finish the same test.
func (w *walk) likelyToBeReverted(f *Entry) bool {
	switch seen := w.earlier.Entry(f.Commit); {
	case !w.svc.revertsCulprits() || w.svc.BuildsElsewhere() || w.svc.IncidentBehind(f) != nil || seen != nil && seen.Fixed:
		return false
	case f.Convicted:
		return len(f.Revert.GetRefusedOn()) == 0
	}
	return f.Suspect || f.Status != Barred && f.Parent != nil && (f.Parent.Status == Unbuilt || f.Parent.Status == Untried)
}

// test says which kind of test a failing entry has failed.
func (e *Entry) test() api.Incident_Kind {
	if e.Status == BuildFailed {
		return api.Incident_KIND_BUILDS
	}
	return api.Incident_KIND_PROGRAMS
}

// fixes reports whether the entry has passed the test that an earlier one failed. Canaries cannot make up for a failed
// rollout.
func (e *Entry) fixes(fault *Entry) bool {
	switch {
	case fault.Status == BuildFailed:
		return e.Status >= Untried
	case fault.Status == Barred && fault.bar.Convicted == "":
		return false
	}
	return e.Status == Passed && e.Canaries.PassedIn(fault.Canaries.FailedIn()...)
}

// failedWhereItsParentDidNot reports whether a trial could convict a failing entry.
func (e *Entry) failedWhereItsParentDidNot() bool {
	switch parent := e.Parent; {
	case parent == nil:
		return false
	case e.Status == BuildFailed:
		// The two are built without the same commits, and the parent of a revert would then have the culprit again.
		return parent.Status >= Untried && includes(e.without, parent.without)
	case e.Status == Failed:
		return parent.Status == Passed
	}
	return false
}

// order gives each entry its urgency, and returns the agenda. Among equals the newest goes first.
func (l Line) order(shippedSeq uint64, reverts bool) []*Entry {
	// These say what is true of the entries after the present one.
	var passed, passedAhead, leavesOut bool
	for _, e := range slices.Backward(l) {
		carried, variant := passed || e.Seq <= shippedSeq, len(e.without) > 0
		switch {
		case variant && (carried || passedAhead && e.Ahead):
			e.Urgency = Needless
		case carried:
			e.Urgency = Spare
		case variant && !leavesOut, e == l.Head() && e.Fault == nil:
			e.Urgency = Newest
		case e.Fault == nil || e.Ahead || e == l.Head():
			e.Urgency = Waiting
		default:
			e.Urgency = OnTopOfAFault
		}
		passed = passed || e.Status == Passed && !e.Ahead
		passedAhead = passedAhead || e.Status == Passed && e.Ahead
		leavesOut = leavesOut || variant && e.Status <= Untried
	}

	var blocking []*Entry
	for _, e := range l {
		if e.Failing() && !e.Fixed && !e.Ahead && (e.Fault == nil || e.Suspect) {
			blocking = append(blocking, e.suspicion(shippedSeq)...)
		}
		if reverts && e.mayBeTheFix && !e.Fault.Fixed && (e.Status == Unbuilt || e.Status == Untried) {
			blocking = append(blocking, e)
		}
	}
	if i := slices.IndexFunc(l, func(e *Entry) bool { return e.Ahead && e.Failing() }); i >= 0 && l[i].Urgency != Needless {
		blocking = append(blocking, l[i].suspicion(shippedSeq)...)
	}
	blocking = append(blocking, l.thirdSuspicion(shippedSeq)...)
	// A parent that is being built ahead cannot be tried as it is.
	blocking = slices.DeleteFunc(blocking, func(e *Entry) bool { return l.Entry(e.Commit) != e })
	for _, e := range blocking {
		e.Urgency = Blocking
	}
	rest := slices.DeleteFunc(slices.Clone(l), func(e *Entry) bool { return e.Urgency == Blocking || e.Urgency == Needless })
	slices.Reverse(rest)
	slices.SortStableFunc(rest, func(a, b *Entry) int { return cmp.Compare(a.Urgency, b.Urgency) })
	return append(blocking, rest...)
}

// markNeeded says which builds the train and the search are waiting for.
func (svc *Service) markNeeded() {
	newest := true
	for _, e := range slices.Backward(svc.line) {
		couldShip := e.Seq > svc.ShippedSeq && !e.Ahead && !e.Failing()
		e.needed = e.needed || e.Urgency == Blocking || newest && couldShip || svc.WorthRetrying(e)
		newest = newest && !couldShip
		switch {
		case e.Suspect && e.Status == Failed:
			e.needed, e.Parent.needed = true, true
		case e.Status == Barred && e.Fault == nil && !e.Convicted:
			// It has failed in a rollout, so the train halves the commits before it.
			var gap []*Entry
			for p := e.Parent; p != nil && p.Status == Untried && p.Seq > svc.ShippedSeq && p.Seq >= svc.Floor(); p = p.Parent {
				gap = append(gap, p)
			}
			if len(gap) > 0 {
				gap[len(gap)/2].needed = true
			}
		}
	}
}

// suspicion returns the entries whose results would show where a failing entry's fault began. That is the entry itself if it is
// a suspect. Otherwise it is those before it that have yet to take the same test, in the order of a bisection.
func (e *Entry) suspicion(shippedSeq uint64) (untested []*Entry) {
	if e.Suspect {
		return []*Entry{e}
	}
	for p := e.Parent; p != nil && (p.Status == Unbuilt || p.Status == Untried && e.Status == Failed); p = p.Parent {
		if untested = append(untested, p); p.Seq <= shippedSeq && e.Status == Failed {
			break
		}
	}
	return halves(untested)
}

// halves returns the middle entry, then the middle of each half, and so on. However many are tried at once, they are spread evenly.
func halves(entries []*Entry) (ordered []*Entry) {
	for parts := [][]*Entry{entries}; len(parts) > 0; parts = parts[1:] {
		if part, middle := parts[0], len(parts[0])/2; len(part) > 0 {
			ordered, parts = append(ordered, part[middle]), append(parts, part[middle+1:], part[:middle])
		}
	}
	return ordered
}

// showLine copies what has been derived into the commits, where the API shows it, and announces each new culprit.
func (svc *Service) showLine() {
	for _, e := range svc.line {
		c := e.Commit
		if !slices.Equal(c.Without, e.without) {
			c.Without = e.without
			svc.requeue(c)
		}
		failures := e.attempts.failures
		latest := cmp.Or(e.attempts.settled, at(failures, len(failures)-1))
		if c.Build, c.BuildFailure = latest.GetBuild(), ""; len(failures) > 1 {
			c.BuildFailure = latest.GetFailure()
		}
		c.Builder, c.BuildTookMs, c.Built = latest.GetBuilder(), latest.GetTookMs(), latest.GetEnded()
		c.FailedOn, c.FirstFailure, c.FirstFailed = nil, at(failures, 0).GetFailure(), at(failures, 0).GetEnded()
		for _, failure := range failures {
			c.FailedOn = append(c.FailedOn, failure.Builder)
		}
		c.Canary = cmp.Or(e.Canaries.Running, svc.runToShow(e))

		named := c.CulpritBecause != ""
		c.CulpritBecause, c.CulpritProvedBy = svc.accusation(e)
		if c.OtherCandidates = nil; c.CulpritBecause != "" && e.Status != BuildFailed && len(e.Skips) > 0 {
			c.OtherCandidates = e.Skips[max(0, len(e.Skips)-maxNamedCommits):]
			c.CulpritBecause += fmt.Sprintf(". The fault may instead have begun in a commit that has no build: %s", shortIDs(c.OtherCandidates))
		}
		if c.CulpritBecause != "" && !named {
			svc.announce(fmt.Sprintf("%s-blamed-%d", fleet.Short(c.Id), svc.ChangedIndex), &api.Notice{Type: "commit.blamed", Commit: c.Id})
		}
	}
}

func shortIDs(ids []string) string {
	short := make([]string, len(ids))
	for i, id := range ids {
		short[i] = fleet.Short(id)
	}
	return strings.Join(short, ", ")
}

// runToShow returns the latest run that was about an entry's build, or nil. A run of the stable release is about the hosts.
func (svc *Service) runToShow(e *Entry) *api.CanaryRun {
	if e.Canaries.Last.GetCommit() != "" {
		return e.Canaries.Last
	}
	for _, run := range slices.Backward(svc.runsOf[buildOf(e.Commit)]) {
		if run.Commit != "" && !run.Control {
			return run
		}
	}
	return nil
}

// likelyAfter is how many runs a suspect must fail to be named, where too few canaries are left for a trial.
const likelyAfter = 3

// accusation says why an entry is a culprit, and who proved it in a trial. Both are empty if it is none. A commit that can
// have no trial is at most the likely culprit.
func (svc *Service) accusation(e *Entry) (because string, provedBy []string) {
	parent := ""
	if e.Parent != nil {
		parent = fleet.Short(e.Parent.Id)
	}
	alone := slices.DeleteFunc(slices.Clone(e.Canaries.Failures), func(run *api.CanaryRun) bool {
		return run.Round > 0 || run.Commit != e.Id || e.Parent != nil && run.Ended.FleetMs <= e.Parent.Canaries.firstPassedAt
	})
	switch {
	case e.Ahead:
	case e.Convicted && e.Status == BuildFailed:
		builders := e.attempts.convictedBy()
		return fmt.Sprintf("it broke the build: it failed twice more on %s, where its parent built at the same time",
			strings.Join(builders, " and ")), builders
	case e.Convicted:
		return e.bar.Reason, e.bar.ProvedBy
	case e.Status == BuildFailed && svc.BuildsElsewhere() && (e.Fault == nil || e.Fault.Status != BuildFailed):
		return e.attempts.failures[0].Builder + " reported that its build failed", nil
	case e.Parent == nil || svc.Incident(api.Incident_KIND_PROGRAMS) != nil && e.CulpritBecause == "":
	case e.Status == Barred && e.Shipped != nil && e.Shipped.FleetMs < e.bar.Made.FleetMs: // The bar is about a later commit with its bytes.
	case e.Status == Barred && e.bar.Convicted != "" && e.Parent.Status == Passed:
		return fmt.Sprintf("its build is the same as that of the culprit %s", fleet.Short(e.bar.Convicted)), nil
	case e.lostToEarlierBuild():
		return fmt.Sprintf("it is the likely culprit: it failed both rounds of a trial beside the earlier commit %s: %s", parent, e.Canaries.Last.Reason), nil
	case svc.lacksControl(e):
		return fmt.Sprintf("it is the likely culprit: it failed both rounds of a trial beside an old build of its parent %s, of which no new one could be made: %s",
			parent, e.Canaries.Last.Reason), nil
	case e.Status == Barred && svc.parentOutdid(e.Parent, e.bar):
		return fmt.Sprintf("it is the likely culprit: its parent %s succeeded, and %s", parent, e.bar.Reason), nil
	case e.Suspect && len(alone) >= likelyAfter:
		return fmt.Sprintf("it is the likely culprit, though too few canaries are left for a trial: its parent %s passed, and %s",
			parent, alone[len(alone)-1].Reason), nil
	}
	return "", nil
}

// parentOutdid reports whether an entry has succeeded in the stage, and under the settings, in which a verdict barred its child.
func (svc *Service) parentOutdid(parent *Entry, bar *api.Bar) bool {
	if bar.Cause != api.Cause_CAUSE_VERDICT || bar.Inherited || parent.Failing() ||
		slices.ContainsFunc(svc.Incidents, func(i *api.Incident) bool {
			return i.Kind == api.Incident_KIND_PROGRAMS && covers(i, bar.Made.FleetMs, bar.Made.FleetMs)
		}) {
		return false
	}
	return slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
		return r.Release.Build == parent.attempts.settled.GetBuild() && r.StageIndex == bar.Stage &&
			r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && settingsDigest(r.Release.Run) == bar.Settings
	})
}
