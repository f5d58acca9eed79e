package rollout

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// decideAfterLoss is for a service that waits for an operator to say what its hosts are to keep. Their reports may be about releases that
// the record lacks, so nothing is decided from those. A rollout still ends at its deadline, and builds are taken back from the stores.
func (s *service) decideAfterLoss(svc *state.Service) decision {
	d := decision{wait: waitf("an operator to say what its hosts are to run, with `fleetwave keep %s`", svc.Name())}
	if s.lostNoGoal(svc) {
		d.command = &api.Command{Kind: &api.Command_Keep{Keep: &api.KeepRequest{Recorded: true, Thaw: true, Reason: "no relay has a newer goal"}}}
	} else if r := svc.Running(); r != nil && s.now() >= state.GiveUpAt(r) {
		d.command = &api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{
			Rollout: r.Id, Cause: api.Cause_CAUSE_DEADLINE, Repeatable: !s.durability.mayDecide(),
			Reason: fmt.Sprintf("out of time after %v, while waiting for %s", fleet.TimeAllowed(r.Policy), d.wait.what),
		}}}
	} else if update := s.stores.nextUpdate(svc); s.rejections.holdsBack(s.now(), svc, update).what == "" {
		d.command = update
	}
	return d
}

// lostNoGoal reports whether the controllers' own log has been vouched for, and every relay has shown that it has no newer goal than that.
// Some must have one, since a relay that has restarted knows nothing.
func (s *service) lostNoGoal(svc *state.Service) bool {
	var newest uint64
	for _, server := range s.state.MemberList().GetServers() {
		if server.Role != api.Role_ROLE_RELAY {
			continue
		}
		i := slices.IndexFunc(s.reports.relays, func(report *relayReport) bool { return report.name == server.Name })
		if i < 0 {
			return false
		}
		if said := s.reports.relays[i].aggregates[svc.Name()]; said != nil {
			newest = max(newest, said.goalEpoch)
		}
	}
	return !svc.Loss.FromBackup && newest > 0 && newest <= svc.Loss.KnownEpoch
}

// mayYetShowNoLoss reports whether orders should wait for the relays to connect, rather than be refused.
func (s *service) mayYetShowNoLoss(svc *state.Service) bool {
	return svc.Loss != nil && !svc.Loss.FromBackup && (!s.reports.knowsAbsence() || s.lostNoGoal(svc))
}

// mayHaveForgotten reports whether some store keeps builds for a service that the controllers have forgotten, or none is there to say.
func (s *stores) mayHaveForgotten(service string) bool {
	for _, builds := range s.forgotten {
		if slices.ContainsFunc(builds, func(b *api.Build) bool { return b.Service == service }) {
			return true
		}
	}
	return !s.AnyStoreConnected()
}
