package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkKeptInOrder keeps the order between services when an operator sends hosts to something other than they run, after a loss. The
// records may then lack commits that hosts have, so a chain is sent forward from its start, and back from its end.
func (s *State) checkKeptInOrder(svc *Service, cmd *api.Command) error {
	release := svc.releaseToKeep(cmd)
	if release.GetCommit() == "" || release.Build == cmd.LastGoal.GetStable().GetBuild() {
		return nil
	}
	if err := svc.CheckOrder(release); err != nil {
		return err
	}
	kept := svc.ContentsOf(release)
	if runs := cmd.LastGoal.GetStable().GetCommit(); runs != release.Commit && kept.Has(svc.CommitByID(runs)) {
		return nil // It goes forward.
	}
	for _, later := range s.LaterThan(svc) {
		if later.Loss != nil {
			return rejection.Conflictf("that may take commits from %s, and %s comes after it: first run `fleetwave keep %[2]s`", svc.Name(), later.Name())
		}
		theirs := later.ContentsOf(later.Stable())
		isLacked := func(c *api.Commit) bool {
			own := svc.CommitByID(c.Id)
			unknownButOlder := own == nil && later.ContentsOf(&api.Release{Commit: release.Commit}).Has(c)
			return theirs.Has(c) && !c.Awaited.GetWithdrawn() && !own.GetIgnored() && !kept.Has(own) && !unknownButOlder
		}
		commit := later.Stable().GetCommit()
		if i := slices.IndexFunc(later.Commits, isLacked); i >= 0 {
			commit = later.Commits[i].Id
		} else if own := svc.CommitByID(commit); theirs.Tip() != nil || commit == "" || commit == release.Commit || kept.Has(own) {
			continue
		}
		return rejection.Conflictf("that build lacks commit %s, which %s has, and that comes after %s: "+
			"keep a build that has it, and take both back with `fleetwave rollback %[3]s`", fleet.Short(commit), later.Name(), svc.Name())
	}
	return nil
}

// releaseToKeep returns what an order to keep chooses in place of what hosts run, or nil.
func (svc *Service) releaseToKeep(cmd *api.Command) *api.Release {
	if req := cmd.GetKeep(); svc.Loss == nil || req.Build == "" && !req.Recorded {
		return nil
	} else if req.Recorded {
		return svc.LiveRelease()
	}
	build, err := branch.FindBuild(cmd.GetKeep().Build, svc.Builds)
	if err != nil {
		return nil
	}
	release := &api.Release{Build: build.Id}
	svc.NameCommitOf(release)
	for _, r := range fleet.Releases(cmd.LastGoal) { // Builders may have yet to report its commit again.
		if release.Commit == "" && r.Build == release.Build {
			return r
		}
	}
	return release
}

// checkReadersAreKept refuses to keep data before the programs that may read it. Its hosts take turns under their bounds, and until then
// the record does not say which of them read it, or with what bounds.
func (s *State) checkReadersAreKept(data *Service, last *api.Goal) error {
	for _, name := range slices.Concat(data.Spec.Run.GetReaders(), last.GetReaders()) {
		if reader := s.services[name]; reader != nil && reader != data && reader.Loss != nil && !fleet.IsDataService(reader.Spec.Run) {
			return rejection.Conflictf("%s may read %s, and could be restarted for it: first run `fleetwave keep %[1]s`", name, data.Name())
		}
	}
	return nil
}
