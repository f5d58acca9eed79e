package reports

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has what the stores have kept through a restore, and the state has no place for yet.

// ForgottenEntries returns the builds that some store keeps for a service which is not on record. Every store is to have those.
func (s *Stores) ForgottenEntries() (entries []*api.CatalogueEntry) {
	listed := map[[2]string]bool{}
	for _, store := range slices.Sorted(maps.Keys(s.forgotten)) {
		for _, b := range s.forgotten[store] {
			key := [2]string{b.Service, b.Id}
			if _, absent := s.replicated.Service(b.Service); absent == nil || listed[key] || fleet.CheckName("service", b.Service) != nil {
				continue
			}
			stage := track.NewPrefetch(b.Id, b.SizeBytes, "")
			stage.Stored, stage.Priority = true, api.Stage_PRIORITY_SPARE
			entries, listed[key] = append(entries, &api.CatalogueEntry{Service: b.Service, Stage: stage, Held: true}), true
		}
	}
	return entries
}

// ForgottenBars returns the digests of a service's bars that the stores have from before a loss, end to end.
func (s *Stores) ForgottenBars(service string) (digests []byte) {
	for _, store := range slices.Sorted(maps.Keys(s.forgottenBars)) {
		for _, bars := range s.forgottenBars[store] {
			if bars.Service == service && len(bars.Digests)%fleet.BarDigestBytes == 0 {
				digests = append(digests, bars.Digests...)
			}
		}
	}
	return digests
}
