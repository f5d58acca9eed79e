package leader

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// addTurns adds to a status the hosts that are drained, and those that wait for a turn which may be long in coming.
func (s statusReader) addTurns(status *api.ServiceStatus, svc *state.Service) {
	tracker := s.Tracker(svc.Name())
	stopped := tracker.Stopped(svc)
	status.Drained, status.AwaitingDrain = s.SomeHosts(stopped), s.SomeHosts(roaring.AndNot(svc.ToDrain(), stopped))
	status.NeededReplicas, status.DrainWaitsFor = s.SomeHosts(tracker.NeededReplicas(svc)), s.SomeHosts(tracker.DrainWaitsFor(svc))
}

// addTurnOfHost does the same for one host.
func (s statusReader) addTurnOfHost(status *api.HostService, svc *state.Service, host uint32) {
	tracker := s.Tracker(svc.Name())
	status.Drained, status.Stopping = svc.Drained().Contains(host), tracker.IsStopping(svc, host)
	if tracker.IsNeeded(svc, host) {
		status.NeededBy = tracker.ShardThatNeeds(svc, host)
	}
}

// addLeftoverProgram adds a service that a draining host has left, as long as its program is still there. A host reports on no other.
func (s statusReader) addLeftoverProgram(status *api.HostStatus, svc *state.Service) {
	host := status.Node
	if host.Drain != nil && s.Reports.ReportingOn(svc.Name()).Contains(host.Number) {
		status.Services = append(status.Services, &api.HostService{Service: svc.Name(), Drained: true, Stopping: true})
	}
}
