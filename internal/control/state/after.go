package state

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file is the only one in which a command about one service changes others. It passes on to the services that come after one what
// that has done: see branch/earlier.go and track/following.go. None of it takes a release from a host, so dry runs leave it out.

// ordersServicesFrom is the version of the state from which a file may have `after`. An older leader would ship in any order.
const ordersServicesFrom = 4

// EarlierThan returns all the services that one comes after, directly or not, the earliest first.
func (s *State) EarlierThan(svc *Service) []*Service {
	return s.reachable(svc, func(other *Service) []string { return other.Spec.After })
}

// LaterThan returns all the services that come after one, directly or not, the earliest first.
func (s *State) LaterThan(svc *Service) []*Service {
	later := s.reachable(svc, (*Service).GetFollowers)
	slices.Reverse(later)
	return later
}

func (s *State) reachable(svc *Service, next func(*Service) []string) (found []*Service) {
	for _, name := range fleet.Reachable(next(svc), func(name string) []string { return next(s.services[name]) }) {
		found = append(found, s.services[name])
	}
	return found
}

// changeInOrder is changeServiceAndDrains, and keeps the order between services.
func (s *State) changeInOrder(cmd *api.Command) Result {
	var before struct {
		after   []string
		outlook branch.Outlook
		live    *api.Release
		goal    *api.Goal
	}
	svc := s.services[cmd.Service]
	if svc != nil && !svc.Deleted {
		before.after, before.live, before.goal = svc.Spec.After, svc.LiveRelease(), svc.Goal
	}
	hasFollowers := svc != nil && len(svc.Followers) > 0
	if len(before.after)+len(cmd.GetApplyService().GetAfter()) == 0 && !hasFollowers {
		return s.changeServiceAndDrains(cmd)
	}
	if err := s.checkOrder(svc, cmd); err != nil {
		return Result{Err: err}
	} else if hasFollowers {
		before.outlook = svc.Outlook()
	}
	result := s.changeServiceAndDrains(cmd)
	if svc = s.services[cmd.Service]; result.Err != nil || svc == nil {
		return result
	}

	s.listAsFollower(svc, before.after)
	if !svc.Deleted && len(before.after)+len(svc.Spec.After) > 0 {
		s.noteEarlier(svc, nil, nil)
	}
	if hasFollowers && (!svc.Outlook().Equal(before.outlook) || !slices.Equal(before.after, svc.Spec.After)) {
		s.tellLater(svc, cmd, before.live, before.goal)
	}
	s.noteRevertsInChain(svc, before.after)
	return result
}

// listAsFollower makes a service a follower of those that its file names, in place of some that it named before.
func (s *State) listAsFollower(svc *Service, former []string) {
	for _, name := range slices.Concat(former, svc.Spec.After) {
		earlier, follows := s.services[name], !svc.Deleted && slices.Contains(svc.Spec.After, name)
		switch place, listed := slices.BinarySearch(earlier.Followers, svc.Name()); {
		case listed == follows:
			continue
		case listed:
			earlier.Followers = slices.Delete(earlier.Followers, place, place+1)
		default:
			earlier.Followers = slices.Insert(earlier.Followers, place, svc.Name())
		}
		s.markChanged(earlier)
	}
}

// tellLater follows a command that has changed a service's outlook.
func (s *State) tellLater(svc *Service, cmd *api.Command, wasLive *api.Release, formerGoal *api.Goal) {
	withdrawn := map[string]bool{}
	if live := svc.LiveRelease(); live != nil && live.Sequence < wasLive.GetSequence() && !cmd.GetRollback().GetAlone() {
		for _, c := range svc.LostBetween(wasLive, live) {
			withdrawn[c.Id] = true
		}
	}
	by := cmp.Or(cmd.By, orders.ByTrain)
	reason := fmt.Sprintf("it comes after %s, which was rolled back%s", svc.Name(),
		fleet.Suffix(": ", fleet.Line(cmd.GetRollback().GetReason(), rejection.MaxSentenceBytes)))
	due := &api.DueRollback{By: by, Reason: reason}
	if cmd.GetKeep() != nil { // It only finds a rollback, which the later services have followed already, or were not meant to.
		due = nil
	}
	anyFollows := false
	for _, later := range s.LaterThan(svc) {
		s.noteEarlier(later, withdrawn, due)
		anyFollows = anyFollows || len(withdrawn) > 0 && later.IsFollowingRollback()
	}
	if anyFollows && cmd.GetKeep() == nil && svc.editTrack().Linger(formerGoal) {
		s.refresh(svc)
		svc.RollbackEpoch = svc.Goal.Epoch
	}
}

// noteEarlier brings a service's notes up to date. It owes the rollback, unless that is nil, if it has any of the withdrawn commits.
func (s *State) noteEarlier(svc *Service, withdrawn map[string]bool, due *api.DueRollback) {
	var earlier, later []*branch.Branch
	if svc.HasRevertUnderWay() {
		for _, other := range s.LaterThan(svc) {
			later = append(later, other.Branch)
		}
	}
	for _, other := range s.EarlierThan(svc) {
		earlier = append(earlier, other.Branch)
	}
	waited := svc.AwaitingCommits()
	changed := svc.editBranch().NoteEarlier(earlier, later, withdrawn)
	if owes := due != nil && len(withdrawn) > 0 && svc.editTrack().OweRollback(due); changed || owes {
		s.refresh(svc)
		svc.editBranch().NoteLetThrough(waited)
	}
}

// checkOrder refuses a command that would leave some service waiting for good, or take a commit from under a later one. The service may be nil.
func (s *State) checkOrder(svc *Service, cmd *api.Command) error {
	if spec := cmd.GetApplyService(); spec != nil {
		return s.checkFileInOrder(svc, spec)
	} else if len(svc.Followers) == 0 && cmd.GetKeep() == nil {
		return nil
	}
	switch {
	case cmd.GetDeleteService() != nil, cmd.GetKeep() != nil && cmd.LastGoal.GetDeleted() && len(svc.Followers) > 0:
		return rejection.Conflictf("%s cannot be deleted while other services wait for its commits: first take it out of `after` in %s",
			svc.Name(), fleet.FirstNames(svc.Followers))
	case cmd.GetStartRollout() != nil:
		// The command itself says why there is no such release.
		if build, commit, err := svc.BuildToShip(cmd.GetStartRollout()); err == nil {
			if release, _, err := svc.ReleaseOf(build, commit); err == nil {
				return s.checkNotBehindLater(svc, release)
			}
		}
	case cmd.GetKeep() != nil:
		return s.checkKeptInOrder(svc, cmd)
	}
	return nil
}

func (s *State) checkFileInOrder(svc *Service, spec *api.Service) error {
	spec = proto.CloneOf(spec)
	fleet.FillDefaults(spec)
	if len(spec.After) > 0 && s.Version() < ordersServicesFrom {
		return rejection.Conflictf("after needs every controller to be upgraded first. If the fleet has only just been created, try again in a second")
	}
	find := func(name string) *api.Service {
		if other, err := s.Service(name); err == nil {
			return other.Spec
		}
		return nil
	}
	if err := cmp.Or(fleet.CheckService(spec), fleet.CheckEarlier(spec, find)); err != nil {
		return rejection.Invalidf("%v", err)
	}
	if svc != nil && len(svc.Followers) > 0 && (spec.Source == nil || !fleet.SameBranch(spec.Source, svc.Spec.Source)) {
		return rejection.Conflictf("%s cannot leave its branch while other services wait for its commits: first take it out of `after` in %s",
			spec.Name, fleet.FirstNames(svc.Followers))
	}
	return nil
}

// checkNotBehindLater refuses a release that lacks a live commit which a later service has. Only a rollback takes those along.
func (s *State) checkNotBehindLater(svc *Service, release *api.Release) error {
	contents := svc.ContentsOf(release)
	if len(svc.Followers) == 0 || release.Commit == "" {
		return nil
	}
	for _, c := range svc.LostBetween(svc.LiveRelease(), release) {
		if c.Dropped || contents.Has(svc.CommitByID(c.RevertedBy)) {
			continue // The branch itself has given it up.
		}
		for _, later := range s.LaterThan(svc) {
			has := func(r *api.Release) bool {
				return later.ContentsOf(later.LastFromBranch(r)).Has(later.CommitByID(c.Id))
			}
			if has(later.Stable()) || has(later.Running().GetRelease()) {
				return rejection.Conflictf("that build lacks commit %s, which %s has, and that comes after %s: "+
					"take both back with `fleetwave rollback %[3]s --to %s`", fleet.Short(c.Id), later.Name(), svc.Name(), fleet.Short(release.Commit))
			}
		}
	}
	return nil
}
