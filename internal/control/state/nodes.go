package state

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file carries a change to a node over to every service. Package members calls it, and says what each method is for.

// nodeEffects implements members.Services.
type nodeEffects struct{ *State }

func (s nodeEffects) CheckLabels(host *api.Node) error {
	for _, svc := range s.Services() {
		if err := cmp.Or(svc.CheckLabels(host), s.checkLabelsKeepData(svc, host)); err != nil {
			return err
		}
	}
	return nil
}

func (s nodeEffects) GivesMoreSecrets(host, than *api.Node) bool {
	for _, svc := range s.Services() {
		meant := svc.SecretsOn(than)
		for _, ref := range svc.SecretsOn(host) {
			if !slices.ContainsFunc(meant, track.RefersTo(ref.Id)) {
				return true
			}
		}
	}
	return false
}

func (s nodeEffects) CheckNoLastCopy(n *api.Node) error {
	if n.Role != api.Role_ROLE_STORE || s.Revoked(n.PublicKey) { // The leader names a revoked one until it has hung up on it.
		return nil
	}
	for _, svc := range s.Services() {
		for _, b := range svc.Builds {
			elsewhere := slices.ContainsFunc(b.Stores, func(store string) bool { return store != n.Name })
			if !elsewhere && slices.Contains(slices.Concat(b.Stores, b.AbsentStores), n.Name) {
				return rejection.Conflictf("%[1]s may have the only copy of build %[2]s of %[3]s: let another store fetch it first or, "+
					"if its builds are gone for good, give them up with `fleetwave hosts revoke %[1]s`, and then retire it", n.Name, fleet.Short(b.Id), svc.Name())
			}
		}
	}
	return nil
}

func (s nodeEffects) LosingMostTo(hosts *roaring.Bitmap) (names []string) {
	for _, svc := range s.Services() {
		if svc.BreaksFloor(hosts) {
			names = append(names, svc.Name())
		}
	}
	return names
}

func (s nodeEffects) WaiveFloor(hosts *roaring.Bitmap) {
	s.changeEach(func(svc *Service) bool { return svc.editTrack().WaiveFloor(hosts) })
}

func (s nodeEffects) Uncount(hosts *roaring.Bitmap) {
	s.changeEach(func(svc *Service) bool {
		inTryouts := svc.editTrack().UncountInTryouts(hosts)
		return svc.editTrack().Uncount(hosts) || inTryouts
	})
}

func (s nodeEffects) ForgetEndedWaivers() {
	s.changeEach(func(svc *Service) bool { return svc.editTrack().ForgetEndedWaivers() })
}

func (s nodeEffects) Recount(hosts *roaring.Bitmap) {
	s.changeEach(func(svc *Service) bool { return svc.editTrack().Recount(hosts) })
}

func (s nodeEffects) Relabelled(former *api.Node) {
	number := former.Number
	host := roaring.BitmapOf(number)
	s.changeEach(func(svc *Service) bool { return svc.followLabels(former, s.Host(number)) })
	s.changeEach(func(svc *Service) bool {
		inTryouts := len(svc.Tryouts) > 0 && !svc.Members().Contains(number) && svc.editTrack().UncountInTryouts(host)
		return svc.Running() != nil && !svc.Countable().Contains(number) && svc.editTrack().Uncount(host) || inTryouts
	})
	s.Recount(host)
}

func (s nodeEffects) ForgetStore(name string) {
	for _, svc := range s.Services() {
		svc.editBranch().ForgetStore(name)
		s.refresh(svc)
	}
}

func (s nodeEffects) ReissueGoals() {
	for _, svc := range s.Services() {
		s.reissueGoal(svc)
	}
}

func (s nodeEffects) RelayRetired() {
	s.changeEach(func(svc *Service) bool { return s.keeper(svc).DoubtLastGoal() })
}

// changeEach refreshes the services that a function says it has changed.
func (s *State) changeEach(change func(*Service) bool) {
	for _, svc := range s.Services() {
		if change(svc) {
			s.refresh(svc)
		}
	}
}
