package state

import "github.com/fleetwave/fleetwave/api"

// OnTrackOf returns the service as the rules for rollouts see it on the track of a tryout that has started. It is good until the service's
// record next changes.
func (svc *Service) OnTrackOf(t *api.TryoutRecord) *Service { return &Service{Track: svc.TrackOf(t)} }
