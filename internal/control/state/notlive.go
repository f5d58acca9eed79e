package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// CommitsNotYetLive returns the commits that wait for the first stage, and then those that it has and the last stage lacks.
func (svc *Service) CommitsNotYetLive() (commits []*api.Commit) {
	for _, e := range svc.Line() {
		if e.Waits && e.ShippedIn == "" {
			commits = append(commits, e.Commit)
		}
	}
	if svc.LastStage() == 0 {
		return commits
	}
	first, last := svc.ContentsOf(svc.Stable()), svc.ContentsOf(svc.StableIn(svc.LastStage()))
	for _, c := range svc.Commits {
		if c.ShippedIn != "" && !branch.Skipped(c) && first.Has(c) && !last.Has(c) {
			commits = append(commits, c)
		}
	}
	return commits
}

// OldestWaitingCommit returns the oldest of those that wait for the first stage, or nil. A gate takes as long as its stage asks for,
// and a wait for an earlier service counts only there.
func (svc *Service) OldestWaitingCommit() *api.Commit {
	if oldest := lists.At(svc.CommitsNotYetLive(), 0); oldest.GetShippedIn() == "" && svc.AwaitedBy(svc.Line().Entry(oldest)) == nil {
		return oldest
	}
	return nil
}
