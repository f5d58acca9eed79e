package state

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const maxFreezers, maxReasonsBytes = 8, 4000

// operatorInReason finds who ordered a freeze, a rollback or an abort that 0.3.0 recorded. It named them only in the reason.
var operatorInReason = regexp.MustCompile(`^(?:rollout \S+ was (?:rolled back|aborted) by )?(\S+?)(?:: |$)`)

// withReason adds a reason before those that still hold.
func withReason(reasons, reason string) string {
	const separator = "; and "
	switch {
	case reasons == "":
		return reason
	case slices.Contains(strings.Split(reasons, separator), reason):
		return reasons
	}
	return reason + separator + fleet.Line(reasons, maxReasonsBytes)
}

// addFreeze freezes the service, on an operator's order unless that is empty.
func (svc *Service) addFreeze(operator, reason string) {
	if svc.FrozenBecause == "" {
		svc.FrozenBy = nil
	} else if named := operatorInReason.FindStringSubmatch(svc.FrozenBecause); svc.FrozenBy == nil && named != nil {
		svc.FrozenBy = named[1:]
	}
	svc.FrozenBecause, svc.DespiteFreezeSequence = withReason(svc.FrozenBecause, reason), 0
	if svc.Loss != nil {
		svc.Loss.Froze = false
	}
	if operator != "" && !slices.Contains(svc.FrozenBy, operator) {
		svc.FrozenBy = newest(append(svc.FrozenBy, operator), maxFreezers)
	}
}

func (s *State) freeze(svc *Service, by, reason string) error {
	if reason == "" {
		return reject(Invalid, "freezing a service needs a reason, for whoever wonders why nothing ships")
	}
	svc.addFreeze(by, by+": "+reason)
	svc.Next, svc.FreezeOrderedMs = nil, s.data.Now.FleetMs
	s.record(by, "froze %s: %s", svc.Name(), reason)
	return nil
}

func (s *State) thaw(svc *Service, by string, order *api.ServiceOrder) error {
	if svc.FrozenBecause != "" && len(svc.FrozenBy) > 1 && order != nil && !order.All && order.FrozenBecause == "" {
		return reject(Conflict, "several operators have frozen %s (%s): once none of them needs that any more, run `fleetwave thaw %[1]s --all`",
			svc.Name(), svc.FrozenBecause)
	}
	hotfix, replacing := svc.hotfix(), ""
	switch {
	case svc.FrozenBecause == "" || hotfix == nil:
	case order.GetReplaceHotfix():
		replacing = ", letting commits replace build " + fleet.Short(hotfix.Build)
		svc.startFloor() // The fix may have been merged just now, and no commit from before it may ship.
	default:
		return reject(Conflict, "build %s of %s was shipped by hand and is no commit's, so the next commit would replace it: "+
			"once its fix is merged, or if it is not needed, run `fleetwave thaw %[2]s --replace-hotfix`", fleet.Short(hotfix.Build), svc.Name())
	}
	if svc.FrozenBecause != "" {
		svc.ThawedSeq = at(svc.Commits, len(svc.Commits)-1).GetSeq()
		s.settleFloor(svc)
	}
	svc.FrozenBecause, svc.FrozenBy = "", nil
	s.record(by, "thawed %s%s%s", svc.Name(), replacing, suffix(": ", order.GetReason()))
	return nil
}

// RolledBackCommits returns the commits that a thaw would send out again after a rollback, and when that was.
func (svc *Service) RolledBackCommits() (commits []*api.Commit, rolledBack *api.Stamp) {
	release := svc.newestStopped()
	if release == nil {
		return nil, nil
	}
	return svc.unshippedIn(release), svc.bars[release.Build].Made
}

// wasStopped reports whether an operator or a later stage has barred a rollout's build. The first checks may not see its fault.
func (svc *Service) wasStopped(r *api.Rollout) bool {
	bar := svc.bars[r.Release.Build]
	return bar.GetCause() == api.Cause_CAUSE_OPERATOR || bar.GetCause() == api.Cause_CAUSE_VERDICT && bar.Stage > 0
}

// newestStopped returns the release with the newest commit that a thaw would send out again, or nil.
func (svc *Service) newestStopped() (release *api.Release) {
	if svc.FrozenBecause == "" || svc.FloorSettlesMs != untilThawed {
		return nil
	}
	seqOf := func(release *api.Release) uint64 { return svc.CommitByID(release.GetCommit()).GetSeq() }
	for _, r := range slices.Backward(svc.Rollouts) {
		if svc.wasStopped(r) && seqOf(r.Release) > seqOf(release) && len(svc.unshippedIn(r.Release)) > 0 {
			release = r.Release
		}
	}
	return release
}

// unshippedIn returns the queued commits up to a release's own, and those that it had and that have been overtaken.
func (svc *Service) unshippedIn(release *api.Release) (commits []*api.Commit) {
	through := svc.CommitByID(release.Commit).GetSeq()
	for _, c := range svc.Commits {
		waits := c.Seq > svc.ShippedSeq || svc.overtaken(c) && !slices.Contains(release.Without, c.Id)
		if c.Seq <= through && !c.Ignored && waits {
			commits = append(commits, c)
		}
	}
	return commits
}

// StaysOut reports whether somebody has reverted, removed or held a commit.
func StaysOut(c *api.Commit) bool { return c.RevertedBy != "" || c.Dropped || c.HoldOrder != nil }

// CheckMended refuses a thaw after a rollback, unless something has been merged since, or one of its commits stays out.
func (svc *Service) CheckMended() error {
	release := svc.newestStopped()
	if release == nil || svc.hotfix() != nil { // Whoever replaces a hotfix is asked the same already.
		return nil
	}
	commits, newest := svc.unshippedIn(release), svc.CommitByID(release.Commit)
	// original returns the commit after the release's that one is, or is a rebase of. It is nil if that may repeat one of the release's.
	original := func(c *api.Commit) *api.Commit {
		return at(svc.Queue(), slices.IndexFunc(svc.Queue(), func(o *api.Commit) bool {
			return o.Seq > newest.Seq && !o.Repeats && (o == c || c.Repeats && o.Dropped && sameTitle(o, c))
		}))
	}
	removed := 0 // by force pushes, apart from those that have only been reworded or rebased
	for _, c := range svc.Queue() {
		if c.Dropped && svc.ContentsOf(release).mayHave(c) {
			removed++
		} else if c.Repeats && !c.Dropped && c.Seq > newest.Seq && original(c) == nil {
			removed--
		}
	}
	dealtWith := func(c *api.Commit) bool {
		// A revert or a hold that the build had already is not the cure.
		isNew := !slices.Contains(release.Without, c.Id) && (c.RevertedBy == "" || svc.CommitByID(c.RevertedBy).GetSeq() > newest.Seq)
		return StaysOut(c) && isNew && (!c.Dropped || removed > 0)
	}
	mergedSince := func(c *api.Commit) bool {
		if c.Seq <= newest.Seq || c.Ignored || c.Dropped {
			return false
		} else if first := original(c); first != nil {
			return first.Seen.GetFleetMs() >= svc.bars[release.Build].Made.FleetMs
		}
		return StaysOut(c)
	}
	if slices.ContainsFunc(commits, dealtWith) || slices.ContainsFunc(svc.Queue(), mergedSince) || svc.hasRewordedMerge(newest, svc.bars[release.Build].Made) {
		return nil
	}
	return reject(Conflict, "nothing has been merged, held or reverted since commit %s of %s was rolled back, so its fault would ship again: "+
		"thaw once `fleetwave commits %[2]s` shows the fix or, if none is needed, run `fleetwave thaw %[2]s --ship-again`", fleet.Short(newest.Id), svc.Name())
}

// hasRewordedMerge reports whether a commit that was merged after a rollback is still on the branch under another title. Nothing records
// which commit each repeats, so that is certain only if there are more repeats than earlier commits for them to stand for.
func (svc *Service) hasRewordedMerge(rolledBack *api.Commit, at *api.Stamp) bool {
	var repeats, droppedEarlier, droppedLater int
	for _, c := range svc.Commits {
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

// hotfix returns the release that hosts run or are getting, if the service ships from a branch and that has no commit with these bytes.
// One that the train has set out to replace before does not count. It is nil otherwise.
func (svc *Service) hotfix() *api.Release {
	if svc.Spec.Source == nil {
		return nil
	}
	for _, release := range []*api.Release{svc.Running().GetRelease(), svc.Stable()} {
		if release == nil || release.Commit != "" || svc.ContentsOf(release).tip != nil {
			continue
		}
		replaced := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return r.ChosenBecause != "" && r.Release.Commit != "" && r.Release.Sequence > release.Sequence
		})
		if !replaced {
			return release
		}
	}
	return nil
}
