package restore

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The goal outlasts the loss of the controllers. So it lists a service's latest bars and successes, although hosts have no use for them.
// The stores keep all the bars of a service that has more.

const (
	// listedInGoal is how many of each it lists. A service that ships every half hour has that many rollouts in over two days.
	listedInGoal = 128
	successBytes = 6
)

// RecentBars includes the bars that keep has brought back, so that they outlast another restore. Those are among the old ones, which have
// no order, and so are listed only while all of them fit.
func (k Keeper) RecentBars() (digests []byte) {
	if len(k.OldBars) <= listedInGoal*fleet.BarDigestBytes {
		digests = slices.Clone(k.OldBars)
	}
	for _, bar := range k.Bars[max(0, len(k.Bars)-listedInGoal):] {
		digests = append(digests, fleet.BarDigest(bar.Build)...)
	}
	return digests
}

// BarsForStores returns the digests of all of a service's bars, or nil if its goal has room for them and for as many more.
func BarsForStores(record *api.ServiceRecord) []byte {
	if len(record.Bars)+len(record.OldBars)/fleet.BarDigestBytes <= listedInGoal/2 {
		return nil
	}
	digests := slices.Clone(record.OldBars)
	for _, bar := range record.Bars {
		digests = append(digests, fleet.BarDigest(bar.Build)...)
	}
	return digests
}

// WithBars returns a goal that also lists some bars which stores have kept. A store may have missed that one was lifted, so those of the
// goal's own releases are left out.
func WithBars(goal *api.Goal, digests []byte) *api.Goal {
	if len(digests) == 0 {
		return goal
	}
	leftOut := map[string]bool{}
	for _, r := range fleet.Releases(goal) {
		leftOut[string(fleet.BarDigest(r.Build))] = true
	}
	goal = fleet.ShallowCopy(goal)
	goal.RecentBars = slices.Clone(goal.RecentBars)
	for digest := range slices.Chunk(digests, fleet.BarDigestBytes) {
		if !leftOut[string(digest)] {
			goal.RecentBars, leftOut[string(digest)] = append(goal.RecentBars, digest...), true
		}
	}
	return goal
}

func successDigest(rollout string) []byte {
	sum := sha256.Sum256([]byte(rollout))
	return sum[:successBytes]
}

// RecentSuccesses returns the digests by which a goal lists the latest successes.
func (k Keeper) RecentSuccesses() (digests []byte) {
	for _, r := range k.Rollouts[max(0, len(k.Rollouts)-listedInGoal):] {
		if r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			digests = append(digests, successDigest(r.Id)...)
		}
	}
	return digests
}

func listsDigest(digests, wanted []byte) bool {
	for digest := range slices.Chunk(digests, len(wanted)) {
		if bytes.Equal(digest, wanted) {
			return true
		}
	}
	return false
}

func listsSuccess(goal *api.Goal, rollout string) bool {
	return listsDigest(goal.GetRecentSuccesses(), successDigest(rollout))
}

// barredIn reports whether a goal shows a build to be barred. One whose bar has been lifted is listed as withdrawn until it has succeeded again.
func barredIn(goal *api.Goal, build string) bool {
	if slices.ContainsFunc(goal.GetAssignments(), func(a *api.Assignment) bool { return a.Release.GetBuild() == build }) {
		return false
	}
	return slices.Contains(goal.GetWithdrawn(), build) || listsDigest(goal.GetRecentBars(), fleet.BarDigest(build))
}

// recoverBars takes over the bars that a goal lists and the record lacks.
func (k Keeper) recoverBars(goal *api.Goal) {
	k.editBranch().AddOldBars(goal.GetRecentBars())
	k.DropReleases(func(r *api.Release) bool { return barredIn(goal, r.Build) && k.Barred(r.Build) != nil })
}
