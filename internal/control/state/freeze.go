package state

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const maxFreezers, maxReasonsBytes = 8, 4000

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
	}
	svc.FrozenBecause, svc.DespiteFreezeSequence = withReason(svc.FrozenBecause, reason), 0
	if operator != "" && !slices.Contains(svc.FrozenBy, operator) {
		svc.FrozenBy = newest(append(svc.FrozenBy, operator), maxFreezers)
	}
}

func (s *State) freeze(svc *Service, by, reason string) error {
	if reason == "" {
		return reject(Invalid, "freezing a service needs a reason, for whoever wonders why nothing ships")
	}
	svc.addFreeze(by, by+": "+reason)
	svc.Next = nil
	if svc.Loss != nil {
		svc.Loss.Froze = false
	}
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

// RolledBackCommits returns the commits that a thaw would send out again after an operator's rollback, and when that was.
func (svc *Service) RolledBackCommits() (commits []*api.Commit, rolledBack *api.Stamp) {
	if svc.FrozenBecause == "" || svc.FloorSettlesMs != untilThawed {
		return nil, nil
	}
	var through uint64
	for _, r := range svc.Rollouts {
		if bar := svc.bars[r.Release.Build]; bar.GetCause() == api.Cause_CAUSE_OPERATOR {
			if seq := svc.CommitByID(r.Release.Commit).GetSeq(); seq > max(through, svc.ShippedSeq) {
				through, rolledBack = seq, bar.Made
			}
		}
	}
	for _, c := range svc.Queue() {
		if c.Seq <= through && !c.Ignored {
			commits = append(commits, c)
		}
	}
	return commits, rolledBack
}

// StaysOut reports whether somebody has reverted, removed or held a commit.
func StaysOut(c *api.Commit) bool { return c.RevertedBy != "" || c.Dropped || c.HoldOrder != nil }

// CheckMended refuses a thaw after an operator's rollback, unless something has been merged since, or one of its commits stays out.
func (svc *Service) CheckMended() error {
	commits, rolledBack := svc.RolledBackCommits()
	if len(commits) == 0 || svc.hotfix() != nil { // Whoever replaces a hotfix is asked the same already.
		return nil
	}
	newest := commits[len(commits)-1]
	dealtWith := func(c *api.Commit) bool {
		// A revert or a hold that the build had already is not the cure.
		return StaysOut(c) && !slices.Contains(svc.leftOutOf(newest), c.Id) && (c.RevertedBy == "" || svc.CommitByID(c.RevertedBy).GetSeq() > newest.Seq)
	}
	mergedSince := func(c *api.Commit) bool {
		return c.Seq > newest.Seq && !c.Ignored && c.Seen.GetFleetMs() >= rolledBack.FleetMs
	}
	if slices.ContainsFunc(commits, dealtWith) || slices.ContainsFunc(svc.Queue(), mergedSince) {
		return nil
	}
	return reject(Conflict, "nothing has been merged, held or reverted since commit %s of %s was rolled back, so its fault would ship again: "+
		"thaw once `fleetwave commits %[2]s` shows the fix or, if none is needed, run `fleetwave thaw %[2]s --ship-again`", fleet.Short(newest.Id), svc.Name())
}

// leftOutOf returns the commits that the newest release of a commit left out.
func (svc *Service) leftOutOf(c *api.Commit) []string {
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Release.Commit == c.Id {
			return r.Release.Without
		}
	}
	return nil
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
