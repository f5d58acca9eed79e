package state

import "github.com/fleetwave/fleetwave/api"

// CommitsNotYetLive returns the commits that wait for the first stage, and then those that it has and the last stage lacks.
func (svc *Service) CommitsNotYetLive() (commits []*api.Commit) {
	for _, e := range svc.Line() {
		if e.Waits && e.ShippedIn == "" {
			commits = append(commits, e.Commit)
		}
	}
	if svc.lastStage() == 0 {
		return commits
	}
	first, last := svc.ContentsOf(svc.Stable()), svc.ContentsOf(svc.StableIn(svc.lastStage()))
	for _, c := range svc.Commits {
		if c.ShippedIn != "" && !Skipped(c) && first.Has(c) && !last.Has(c) {
			commits = append(commits, c)
		}
	}
	return commits
}

// OldestWaitingCommit returns the oldest of those that wait for the first stage, or nil. A gate takes as long as its stage asks for.
func (svc *Service) OldestWaitingCommit() *api.Commit {
	if oldest := at(svc.CommitsNotYetLive(), 0); oldest.GetShippedIn() == "" {
		return oldest
	}
	return nil
}
