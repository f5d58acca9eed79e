package branch

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

const maxFreezers, maxReasonsBytes = 8, 4000

// operatorInReason finds who ordered a freeze, a rollback or an abort that 0.3.0 recorded. It named them only in the reason.
var operatorInReason = regexp.MustCompile(`^(?:rollout \S+ was (?:rolled back|aborted) by )?(\S+?)(?:: |$)`)

// WithReason adds a reason before those that still hold.
func WithReason(reasons, reason string) string {
	const separator = "; and "
	switch {
	case reasons == "":
		return reason
	case slices.Contains(strings.Split(reasons, separator), reason):
		return reasons
	}
	return reason + separator + fleet.Line(reasons, maxReasonsBytes)
}

// AddFreeze freezes the service, on an operator's order unless that is empty.
func (br Editor) AddFreeze(operator, reason string) {
	if br.FrozenBecause = br.OwnFreeze(); br.FrozenBecause == "" {
		br.FrozenBy = nil
	} else if named := operatorInReason.FindStringSubmatch(br.FrozenBecause); br.FrozenBy == nil && named != nil {
		br.FrozenBy = named[1:]
	}
	br.FrozenBecause, br.DespiteFreezeSequence = WithReason(br.FrozenBecause, reason), 0
	if br.Loss != nil {
		br.Loss.Froze = false
	}
	if operator != "" && !slices.Contains(br.FrozenBy, operator) {
		br.FrozenBy = lists.Newest(append(br.FrozenBy, operator), maxFreezers)
	}
}

func (br Editor) freeze(by, reason string) error {
	if reason == "" {
		return rejection.Invalidf("freezing a service needs a reason, for whoever wonders why nothing ships")
	}
	br.AddFreeze(by, by+": "+reason)
	br.Next, br.FreezeOrderedMs = nil, br.registry.Now().FleetMs
	br.registry.Record(by, "froze %s: %s", br.Name(), reason)
	return nil
}

// Thaw ends the freeze, unless that takes a flag that the order lacks. The order is nil if no operator has asked for this.
func (br Editor) Thaw(by string, order *api.ServiceOrder) error {
	if br.FrozenBecause == fleet.FrozenWithFleet {
		return rejection.Conflictf("%s is frozen only with the whole fleet (%s): run `fleetwave thaw --fleet`, or give one order with --despite-freeze",
			br.Name(), fleet.DescribeFleetFreezes(br.FleetFreezes()))
	}
	if br.FrozenBecause != "" && len(br.FrozenBy) > 1 && order != nil && !order.All && order.FrozenBecause == "" {
		return rejection.Conflictf("several operators have frozen %s (%s): once none of them needs that any more, run `fleetwave thaw %[1]s --all`",
			br.Name(), br.FrozenBecause)
	}
	hotfix, replacing := br.Hotfix(), ""
	switch {
	case br.FrozenBecause == "" || hotfix == nil:
	case order.GetReplaceHotfix():
		replacing = ", letting commits replace build " + fleet.Short(hotfix.Build)
		br.StartFloor() // The fix may have been merged just now, and no commit from before it may ship.
	default:
		return rejection.Conflictf("build %s of %s was shipped by hand and is no commit's, so the next commit would replace it: "+
			"once its fix is merged, or if it is not needed, run `fleetwave thaw %[2]s --replace-hotfix`", fleet.Short(hotfix.Build), br.Name())
	}
	br.endFreeze()
	br.registry.Record(by, "thawed %s%s%s", br.Name(), replacing, fleet.Suffix(": ", order.GetReason()))
	return nil
}

func (br Editor) endFreeze() {
	if br.FrozenBecause != "" {
		br.ThawedSeq = lists.At(br.Commits, len(br.Commits)-1).GetSeq()
		br.settleFloor()
	}
	br.FrozenBecause, br.FrozenBy = "", nil
}

// RolledBackCommits returns the commits that a thaw would send out again after a rollback, and when that was.
func (br *Branch) RolledBackCommits() (commits []*api.Commit, rolledBack *api.Stamp) {
	release := lists.At(br.stoppedReleases(), 0)
	if release == nil {
		return nil, nil
	}
	return br.unshippedIn(release), br.bars[release.Build].Made
}

// wasStopped reports whether an operator or a later stage has barred a rollout's build. The first checks may not see its fault.
func (br *Branch) wasStopped(r *api.Rollout) bool {
	bar := br.bars[r.Release.Build]
	return bar.GetCause() == api.Cause_CAUSE_OPERATOR || bar.GetCause() == api.Cause_CAUSE_VERDICT && bar.Stage > 0
}

// stoppedReleases returns the releases that have been rolled back, and whose commits a thaw would send out again, newest first.
func (br *Branch) stoppedReleases() (releases []*api.Release) {
	if br.FrozenBecause == "" || br.FloorSettlesMs != untilThawed {
		return nil
	}
	for _, r := range slices.Backward(br.Rollouts) {
		if stopped := br.asMerged(r.Release); br.wasStopped(r) && len(br.unshippedIn(stopped)) > 0 {
			releases = append(releases, stopped)
		}
	}
	seqOf := func(release *api.Release) uint64 { return br.CommitByID(release.Commit).GetSeq() }
	slices.SortStableFunc(releases, func(a, b *api.Release) int { return cmp.Compare(seqOf(b), seqOf(a)) })
	return releases
}

// asMerged returns the release of a hotfix as if it had been built from the last of its carriers, which have its fault. It returns any
// other release as it is.
func (br *Branch) asMerged(r *api.Release) *api.Release {
	if carriers := br.HotfixIn(r).GetCarriers(); len(carriers) > 0 {
		return &api.Release{Build: r.Build, HotfixCommit: r.HotfixCommit, Commit: carriers[len(carriers)-1]}
	}
	return r
}

// unshippedIn returns the queued commits up to a release's own, and those that it had and that have been overtaken. For a hotfix, it
// returns only the carriers among those.
func (br *Branch) unshippedIn(release *api.Release) (commits []*api.Commit) {
	through, hotfix := br.CommitByID(release.Commit).GetSeq(), br.HotfixIn(release)
	for _, c := range br.Commits {
		waits := c.Seq > br.ShippedSeq || br.overtaken(c) && !slices.Contains(release.Without, c.Id)
		if c.Seq <= through && !c.Ignored && waits && (hotfix == nil || slices.Contains(hotfix.Carriers, c.Id)) {
			commits = append(commits, c)
		}
	}
	return commits
}

// StaysOut reports whether somebody has reverted, removed or held a commit.
func StaysOut(c *api.Commit) bool { return c.RevertedBy != "" || c.Dropped || c.HoldOrder != nil }

// CheckMended refuses a thaw after a rollback, unless something has been merged since, or one of its commits stays out.
func (br *Branch) CheckMended() error {
	stopped := br.stoppedReleases()
	if stopped == nil || br.Hotfix() != nil { // Whoever replaces a hotfix is asked the same already.
		return nil
	}
	// A later rollback may have gone further back, because the fault was older. What came before that order is then no cure.
	last := slices.MaxFunc(stopped, func(a, b *api.Release) int {
		return cmp.Compare(br.bars[a.Build].Made.FleetMs, br.bars[b.Build].Made.FleetMs)
	})
	return cmp.Or(br.checkMendedSince(last), br.checkMendedSince(stopped[0]))
}

// checkMendedSince is that for the rollback of one release.
func (br *Branch) checkMendedSince(release *api.Release) error {
	commits, newest := br.unshippedIn(release), br.CommitByID(release.Commit)
	// original returns the commit after the release's that one is, or is a rebase of. It is nil if that may repeat one of the release's.
	original := func(c *api.Commit) *api.Commit {
		return lists.At(br.Queue(), slices.IndexFunc(br.Queue(), func(o *api.Commit) bool {
			return o.Seq > newest.Seq && !o.Repeats && (o == c || c.Repeats && o.Dropped && sameTitle(o, c))
		}))
	}
	removed := 0 // by force pushes, apart from those that have only been reworded or rebased
	for _, c := range br.Queue() {
		if c.Dropped && br.ContentsOf(release).mayHave(c) {
			removed++
		} else if c.Repeats && !c.Dropped && c.Seq > newest.Seq && original(c) == nil {
			removed--
		}
	}
	dealtWith := func(c *api.Commit) bool {
		// A revert or a hold that the build had already is not the cure.
		isNew := !slices.Contains(release.Without, c.Id) && (c.RevertedBy == "" || br.CommitByID(c.RevertedBy).GetSeq() > newest.Seq)
		return StaysOut(c) && isNew && (!c.Dropped || removed > 0)
	}
	mergedSince := func(c *api.Commit) bool {
		if c.Seq <= newest.Seq || c.Ignored || c.Dropped {
			return false
		} else if first := original(c); first != nil {
			return first.Seen.GetFleetMs() >= br.bars[release.Build].Made.FleetMs
		}
		return StaysOut(c)
	}
	if slices.ContainsFunc(commits, dealtWith) || slices.ContainsFunc(br.Queue(), mergedSince) || br.hasRewordedMerge(newest, br.bars[release.Build].Made) {
		return nil
	}
	return rejection.Conflictf("nothing has been merged, held or reverted since commit %s of %s was rolled back, so its fault would ship again: "+
		"thaw once `fleetwave commits %[2]s` shows the fix or, if none is needed, run `fleetwave thaw %[2]s --ship-again`", fleet.Short(newest.Id), br.Name())
}

// hasRewordedMerge reports whether a commit that was merged after a rollback is still on the branch under another title. Nothing records
// which commit each repeats, so that is certain only if there are more repeats than earlier commits for them to stand for.
func (br *Branch) hasRewordedMerge(rolledBack *api.Commit, at *api.Stamp) bool {
	var repeats, droppedEarlier, droppedLater int
	for _, c := range br.Commits {
		switch {
		case c.Seq <= rolledBack.Seq && !rolledBack.Dropped: // No force push has reached back so far since.
		case !c.Dropped && c.Repeats && !c.Ignored && c.Seq > rolledBack.Seq:
			repeats++
		case !c.Dropped || c.Repeats && c.Seq > rolledBack.Seq:
		case c.Seq > rolledBack.Seq && c.Seen.GetFleetMs() >= at.FleetMs:
			droppedLater++
		default:
			droppedEarlier++
		}
	}
	return droppedLater > 0 && repeats > droppedEarlier
}

// Hotfix returns the release that hosts run or are getting, if the service ships from a branch and that has no commit with these bytes.
// One that the train has set out to replace before does not count, and nor does one that an order for a hotfix protects.
// It is nil otherwise.
func (br *Branch) Hotfix() *api.Release {
	if br.Spec.Source == nil {
		return nil
	}
	for _, release := range []*api.Release{br.hosts.Running().GetRelease(), br.hosts.Stable()} {
		if release == nil || release.Commit != "" || br.HotfixIn(release) != nil || br.ContentsOf(release).tip != nil {
			continue
		}
		replaced := slices.ContainsFunc(br.Rollouts, func(r *api.Rollout) bool {
			return r.ChosenBecause != "" && r.Release.Commit != "" && r.Release.Sequence > release.Sequence
		})
		if !replaced {
			return release
		}
	}
	return nil
}

// PassesFreeze reports whether a release was shipped despite every reason for the present freeze, and so may go on through the stages.
func (br *Branch) PassesFreeze(r *api.Release) bool {
	return r != nil && br.DespiteFreezeSequence != 0 && (r.Sequence == br.DespiteFreezeSequence || slices.Contains(br.EarlierDespiteFreeze, r.Sequence))
}

// LetPassFreeze gives a release that right. No other release loses it, until the next freeze takes it from all.
func (br Editor) LetPassFreeze(r *api.Release) {
	const mostRemembered = 64
	if br.DespiteFreezeSequence == 0 {
		br.EarlierDespiteFreeze = nil
	} else {
		br.EarlierDespiteFreeze = lists.Newest(append(slices.Clone(br.EarlierDespiteFreeze), br.DespiteFreezeSequence), mostRemembered)
	}
	br.DespiteFreezeSequence = r.Sequence
}

// FreezeID names the service's freeze, or is empty. Every further freeze changes it, even one in the same words.
func (br *Branch) FreezeID() string {
	if br.FrozenBecause == "" {
		return ""
	}
	return IdOf(br.FrozenBecause, br.FreezeOrderedMs)
}
