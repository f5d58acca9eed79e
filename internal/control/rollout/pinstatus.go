package rollout

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// PinStatus says how far a pin has come. The caller may keep the answer.
func (s statusReader) PinStatus(svc *state.Service, pin *api.Pin) *api.PinStatus {
	shown := fleet.ShallowCopy(pin)
	shown.Hosts, shown.SwitchedHosts, shown.FormerHosts, shown.Release, shown.Former = nil, nil, nil, nil, nil
	hosts, switched := roaring.And(state.Hosts(pin.Hosts), s.state.Members(svc)), roaring.And(state.HostsOnPin(pin), s.state.Members(svc))
	healthyOn := func(r *api.Release) *roaring.Bitmap {
		return s.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, r.GetId())
	}
	status := &api.PinStatus{
		Pin: proto.CloneOf(shown), State: stateOfPin(pin), Hosts: uint32(count(hosts)), HostNames: s.someNames(hosts),
		Switched: uint32(count(switched)), Healthy: uint32(switched.AndCardinality(roaring.Or(healthyOn(pin.Release), healthyOn(pin.Former)))),
	}
	if base := svc.CommitByID(pin.Base.GetCommit()); base != nil && pin.Kind == api.Pin_KIND_REF && pin.Ending == nil {
		for seq := base.Seq + 1; seq <= svc.ShippedSeq; seq++ {
			if c := svc.Commit(seq); c.GetShippedIn() != "" && !c.Dropped {
				status.LacksCommits++
			}
		}
	}
	live := s.service(svc.Name())
	if p := live.pins.watched[pin.Id]; p != nil && !state.PinIsOver(pin) {
		if status.WaitingFor = p.waiting.what; p.waves != nil {
			status.Findings = p.waves.findings()
		}
	}
	if r := svc.Running(); r != nil && r.Id == pin.Rollout {
		status.WaitingFor = "rollout " + r.Id + " to succeed"
	}
	return status
}

func stateOfPin(pin *api.Pin) string {
	switch {
	case state.PinIsOver(pin):
		return "ended"
	case pin.Ending != nil:
		return "leaving"
	case pin.Settled != nil:
		return "in_force"
	case pin.Build == "":
		return "building"
	}
	return "switching"
}

// currentPins describes the pins that are not over. If there is a commit, it says which of them have it.
func (s statusReader) currentPins(svc *state.Service, c *api.Commit) (all []*api.PinStatus) {
	for _, pin := range svc.CurrentPins() {
		status := s.PinStatus(svc, pin)
		status.HasCommit = c != nil && pin.Build != "" && svc.ContentsOf(svc.PinnedCode(pin)).Has(c)
		all = append(all, status)
	}
	return all
}

// mark changes when the status of a pin does, although the replicated state and the reports do not.
func (k *pins) mark(svc *state.Service) (mark string) {
	for _, pin := range svc.Pins {
		if p := k.watched[pin.Id]; p != nil {
			if mark += p.waiting.what; p.waves != nil {
				mark += fmt.Sprint(p.waves.traffic.mark(), p.waves.findings()[:len(p.waves.comparisons)])
			}
		}
	}
	return mark
}
