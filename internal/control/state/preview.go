package state

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// maxPreviewedCommits bounds the commits that a preview names for each service.
	maxPreviewedCommits = 20
	// servicesPerPart is how many later services one part of a preview copies, unless those that they come after make it more.
	servicesPerPart = 4
)

// A Preview is of one rollback or abort, whose order must have its time.
// Each later service costs a copy of its record, so it is made in parts, between
// which the leader can get on with its work.
type Preview struct {
	Order *api.Command
	// changes has the services that have been looked at. The entry is nil if one stays as it is.
	changes map[string]*api.RollbackPreview_Service
}

// ContinuePreview makes the next part. After the last it returns all that the rollback would change, in its own service and in the later
// ones, and until then nil.
func (s *State) ContinuePreview(p *Preview) (*api.RollbackPreview, error) {
	svc, err := s.Service(p.Order.Service)
	if err == nil {
		err = s.checkExpected(p.Order)
	}
	if err != nil {
		return nil, err
	} else if p.changes == nil {
		p.changes = map[string]*api.RollbackPreview_Service{}
	}
	involved := append([]*Service{svc}, s.LaterThan(svc)...)
	if err := s.previewIn(p, s.nextPart(p, involved)); err != nil {
		return nil, err
	}
	preview := &api.RollbackPreview{}
	for _, other := range involved {
		if change, seen := p.changes[other.Name()]; !seen {
			return nil, nil
		} else if change != nil {
			preview.Services = append(preview.Services, change)
		}
	}
	return preview, nil
}

// nextPart returns a few of the services that a preview lacks, with all of the involved ones that they come after, the earliest first.
func (s *State) nextPart(p *Preview, involved []*Service) []*Service {
	inPart, chosen := map[*Service]bool{involved[0]: true}, 0
	for _, svc := range slices.Backward(involved) {
		if _, seen := p.changes[svc.Name()]; seen || inPart[svc] {
			continue
		}
		for _, needed := range append(s.EarlierThan(svc), svc) {
			inPart[needed] = true
		}
		if chosen++; chosen == servicesPerPart {
			break
		}
	}
	return slices.DeleteFunc(slices.Clone(involved), func(svc *Service) bool { return !inPart[svc] })
}

// previewIn carries the order out on copies of some services, so it has no rule of its own.
func (s *State) previewIn(p *Preview, part []*Service) error {
	cmd, dryRun := p.Order, s.copyOfServices(part)
	dryRun.AdvanceClock(cmd.At)
	if err := dryRun.changeInOrder(cmd).Err; err != nil {
		return err
	}
	for i, before := range part { // The earliest go first, and each may take further commits from those after it.
		after := dryRun.services[before.Name()]
		owes := after.DueRollback != nil
		if owes {
			follow := &api.Command{At: cmd.At, Service: before.Name(), Kind: &api.Command_FollowRollback{FollowRollback: &api.Done{}}}
			if err := dryRun.changeInOrder(follow).Err; err != nil {
				return err
			}
		}
		change := s.changeBetween(before, after)
		if owes {
			change.StaysBecause = after.Stranded()
		}
		if after.RunsOnce() && (i == 0 || after.WithdrawnIn(after.Stable()) != nil) {
			change.StaysBecause = "it has run.once, and what its runs have done stays done"
		}
		if i > 0 && change.EndsRollout == "" && change.CommitCount == 0 && change.StaysBecause == "" {
			change = nil
		}
		p.changes[before.Name()] = change
	}
	return nil
}

// copyOfServices returns a state in which commands may change some services without affecting the originals. It shares the earlier
// ones, and lacks all others.
func (s *State) copyOfServices(services []*Service) *State {
	data := &api.Snapshot{Version: s.Version(), Now: s.Now(), MemberList: s.MemberList(), Secrets: s.Secrets()}
	dryRun := &State{Registry: s.ForDryRun(data), services: map[string]*Service{}}
	for _, svc := range services {
		for _, earlier := range s.EarlierThan(svc) {
			dryRun.services[earlier.Name()] = cmp.Or(dryRun.services[earlier.Name()], earlier)
		}
		record, scratch := svc.CopyRecord(true), dryRun.newService()
		record.Goal, data.Services = svc.Goal, append(data.Services, record)
		scratch.editBranch().FollowCopy(record, svc.Branch)
		scratch.editTrack().CopyHostsOf(svc.Track)
		scratch.editTrack().Derive()
		dryRun.services[svc.Name()] = scratch
	}
	for _, record := range data.Services {
		record.Followers = slices.DeleteFunc(record.Followers, func(name string) bool { return dryRun.services[name] == nil })
	}
	return dryRun
}

func (s *State) changeBetween(before, after *Service) *api.RollbackPreview_Service {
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
	if from != nil && to != nil && !before.RunsOnce() && !fleet.IsDataService(to.Run) {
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
	addWhoGoesBack(change, before, after)
	s.addWhatEnds(change, before, after)
	return change
}

// addWhoGoesBack counts the hosts that an order has recalled.
func addWhoGoesBack(change *api.RollbackPreview_Service, before, after *Service) {
	recalled := roaring.New()
	for _, recall := range after.Recalls {
		if !slices.ContainsFunc(before.Recalls, func(old *api.Recall) bool {
			return old.Rollout == recall.Rollout && old.DueFleetMs == recall.DueFleetMs
		}) {
			recalled.Or(fleet.Hosts(recall.Hosts))
		}
	}
	recalled.And(before.Members())
	recalled.AndNot(before.Drained())
	change.Canaries = uint32(recalled.AndCardinality(before.Canaries()))
	change.Hosts, change.Pace = uint32(fleet.Count(recalled))-change.Canaries, fleet.DescribePace(before.Spec.Policy)
	for i, stage := range before.Spec.Stages {
		if recalled.Intersects(before.HostsPlacedIn(i)) {
			change.Stages = append(change.Stages, stage.Name)
		}
	}
}

// addWhatEnds notes the other orders that an order has undone.
func (s *State) addWhatEnds(change *api.RollbackPreview_Service, before, after *Service) {
	moved := roaring.New()
	for _, pin := range before.Pins {
		stays := func(now *api.Pin) bool { return now.Id == pin.Id && now.Release.GetId() == pin.Release.Id }
		if pin.Release != nil && !track.IsTryoutPin(pin) && !slices.ContainsFunc(after.Pins, stays) {
			moved.Or(before.HostsOfPin(pin))
		}
	}
	change.MovedPins = fleet.FirstNames(s.HostNames(moved))
	for _, record := range before.Tryouts {
		if goesOn(record) && !goesOn(after.Tryout(record.Tryout.Id)) {
			change.EndedTryouts = append(change.EndedTryouts, record.Tryout.Ref)
		}
	}
	change.RejectedSecrets = map[string]uint32{}
	for _, c := range after.Changes {
		wasRejected := func(old *api.SettingsChange) bool {
			return old.Revision == c.Revision && old.Secret.GetId() == c.Secret.GetId() && old.State == api.SettingsChange_STATE_REJECTED
		}
		switch {
		case c.State != api.SettingsChange_STATE_REJECTED || slices.ContainsFunc(before.Changes, wasRejected):
		case c.Secret != nil:
			change.RejectedSecrets[c.Secret.Name] = c.Secret.Version
		default:
			change.RejectsSettings = !fleet.IsDataService(after.Spec.Run) // Its readers stay as they are.
		}
	}
	if run := before.PermittedRun(); run != nil && after.PermittedRun() == nil {
		change.StopsRunOn = run.Host
	}
}

// goesOn reports whether a tryout, which may be nil, has not been ended. Its state shows an ending only once that has been confirmed.
func goesOn(t *api.TryoutRecord) bool {
	return t != nil && !fleet.TryoutHasEnded(t.Tryout) && !slices.ContainsFunc(t.Track.GetRollouts(), func(r *api.Rollout) bool { return r.Ending != nil })
}
