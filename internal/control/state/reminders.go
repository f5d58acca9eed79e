package state

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// The goal is all that outlasts the loss of the controllers. So it lists a service's latest bars and successes, although hosts have no use
// for them.

const (
	// listedInGoal is how many of each it lists. A service that ships every half hour has that many rollouts in over two days.
	listedInGoal = 128
	successBytes = 6
)

// recentBars includes the bars that keep has brought back, so that they outlast another restore. Those are among the old ones, which have
// no order, and so are listed only while all of them fit.
func (svc *Service) recentBars() (digests []byte) {
	if len(svc.OldBars) <= listedInGoal*oldBarBytes {
		digests = slices.Clone(svc.OldBars)
	}
	for _, bar := range svc.Bars[max(0, len(svc.Bars)-listedInGoal):] {
		digests = append(digests, oldBarOf(bar.Build)...)
	}
	return digests
}

func successDigest(rollout string) []byte {
	sum := sha256.Sum256([]byte(rollout))
	return sum[:successBytes]
}

func (svc *Service) recentSuccesses() (digests []byte) {
	for _, r := range svc.Rollouts[max(0, len(svc.Rollouts)-listedInGoal):] {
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
	return slices.Contains(goal.GetWithdrawn(), build) || listsDigest(goal.GetRecentBars(), oldBarOf(build))
}

// recoverBars takes over the bars that a goal lists and the record lacks.
func (svc *Service) recoverBars(goal *api.Goal) {
	known := map[string]bool{}
	for _, bar := range svc.Bars {
		known[string(oldBarOf(bar.Build))] = true
	}
	for digest := range slices.Chunk(goal.GetRecentBars(), oldBarBytes) {
		if offset, found := svc.findOldDigest(digest); !found && !known[string(digest)] && len(digest) == oldBarBytes {
			svc.OldBars = slices.Insert(svc.OldBars, offset, digest...)
		}
	}
	svc.dropReleases(func(r *api.Release) bool { return barredIn(goal, r.Build) && svc.Barred(r.Build) != nil })
}
