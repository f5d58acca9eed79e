package state

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxPreviewedCommits bounds the commits that a preview names for each service.
const maxPreviewedCommits = 20

// PreviewRollback returns all that a rollback would change, in its own service and in the later ones. It carries the order out on copies,
// so it has no rule of its own. The order must have its time.
func (s *State) PreviewRollback(cmd *api.Command) (*api.RollbackPreview, error) {
	svc, err := s.Service(cmd.Service)
	if err == nil {
		err = s.checkExpected(cmd)
	}
	if err != nil {
		return nil, err
	}
	involved := append([]*Service{svc}, s.LaterThan(svc)...)
	dryRun := s.copyOfServices(involved)
	dryRun.AdvanceClock(cmd.At)
	if err := dryRun.changeInOrder(cmd).Err; err != nil {
		return nil, err
	}
	preview := &api.RollbackPreview{}
	for _, before := range involved { // The earliest go first, and each may take further commits from those after it.
		after, stays := dryRun.services[before.Name()], ""
		owes := after.DueRollback != nil
		if owes {
			follow := &api.Command{At: cmd.At, Service: before.Name(), Kind: &api.Command_FollowRollback{FollowRollback: &api.Done{}}}
			if dryRun.changeInOrder(follow).Err != nil {
				stays = "it goes back once the rollout of a secret has ended"
			}
		}
		change := changeBetween(before, after)
		if owes {
			change.StaysBecause = cmp.Or(stays, after.Stranded())
		}
		if after.RunsOnce() && after.WithdrawnIn(after.Stable()) != nil {
			change.StaysBecause = "it has run.once, and what its runs have done stays done"
		}
		if before == svc || change.EndsRollout != "" || change.CommitCount > 0 || change.StaysBecause != "" {
			preview.Services = append(preview.Services, change)
		}
	}
	return preview, nil
}

// copyOfServices returns a state in which commands may change some services without affecting the originals. It shares all others.
func (s *State) copyOfServices(services []*Service) *State {
	data := &api.Snapshot{Version: s.Version(), Now: s.Now(), MemberList: s.MemberList(), Secrets: s.Secrets()}
	dryRun := &State{Registry: s.ForDryRun(data), services: map[string]*Service{}}
	for _, svc := range services {
		for _, earlier := range s.earlierThan(svc) {
			dryRun.services[earlier.Name()] = cmp.Or(dryRun.services[earlier.Name()], earlier)
		}
		record, scratch := svc.CopyRecord(true), dryRun.newService()
		record.Goal, data.Services = svc.Goal, append(data.Services, record)
		scratch.editBranch().FollowCopy(record, svc.Branch)
		scratch.editTrack().CopyHostsOf(svc.Track)
		scratch.editTrack().Derive()
		dryRun.services[svc.Name()] = scratch
	}
	return dryRun
}

func changeBetween(before, after *Service) *api.RollbackPreview_Service {
	from, to := before.Stable(), after.Stable()
	change := &api.RollbackPreview_Service{
		Service: before.Name(), FromBuild: from.GetBuild(), FromCommit: from.GetCommit(), ToBuild: to.GetBuild(), ToCommit: to.GetCommit(),
		Freezes: before.FrozenBecause == "" && after.FrozenBecause != "",
	}
	if r := before.Running(); r != nil && after.Running() == nil {
		if change.EndsRollout = r.Id; r.StageIndex == 0 {
			from = r.Release
		}
	}
	if from != nil && to != nil {
		change.Settings = fleet.ChangedSettings(from.Run, to.Run)
	}
	if h := before.HotfixIn(from); h != nil && before.HotfixIn(to) != h {
		change.Hotfix = h.Ref
	}
	lost := before.LostBetween(from, to)
	change.CommitCount = uint32(len(lost))
	for _, c := range lost[max(0, len(lost)-maxPreviewedCommits):] {
		subject := c.Subject
		if h := before.HotfixIn(to); slices.Contains(h.GetCarriers(), c.Id) {
			subject += " (but hosts keep what it has of the hotfix " + h.Ref + ")"
		}
		change.Commits = append(change.Commits, &api.RollbackPreview_Commit{Id: c.Id, Subject: subject})
	}
	for _, bar := range slices.Backward(after.Bars) {
		if before.Barred(bar.Build) != nil {
			break
		}
		change.BarredBuilds = append(change.BarredBuilds, bar.Build)
	}
	return change
}
