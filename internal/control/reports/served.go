package reports

import (
	"cmp"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// Every answer about what runs begins with what hosts say that they serve. The goal says only what they should.

// A ServedRelease is one that has the traffic on some host. Its Release is nil if the controllers have no record of it.
type ServedRelease struct {
	*api.Release
	Id string
}

// servedCache holds a service's served releases until its record or its reports change.
type servedCache struct {
	versions [3]uint64
	releases []ServedRelease
}

// Served returns the releases that a service's hosts serve, in order of id.
func (r *Relays) Served(svc *state.Service) []ServedRelease {
	versions := [3]uint64{svc.ChangedIndex, r.on(svc.Name()).version, r.presenceVersion}
	if cached := r.servedBy[svc.Name()]; cached.versions == versions {
		return cached.releases
	}
	ids := map[string]bool{}
	for _, report := range r.relaysOn(svc.Name()) {
		for f := range cmp.Or(report.aggregates[svc.Name()], &aggregate{}).facts {
			if f.kind == api.Fact_KIND_SERVES || f.kind == api.Fact_KIND_HEALTHY {
				ids[f.subject] = true
			}
		}
	}
	var releases []ServedRelease
	known := svc.ReleasesOnRecord(ids)
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		releases = append(releases, ServedRelease{known[id], id})
	}
	r.servedBy[svc.Name()] = servedCache{versions, releases}
	return releases
}

// HealthyOn returns the hosts that are healthy on one of the chosen releases, among those on record.
func (r *Relays) HealthyOn(svc *state.Service, chosen func(*api.Release) bool) *roaring.Bitmap {
	hosts := roaring.New()
	for _, served := range r.Served(svc) {
		if served.Release != nil && chosen(served.Release) {
			hosts.Or(r.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, served.Id))
		}
	}
	return hosts
}

// MayBeHealthy returns the hosts that are healthy or cannot tell. Neither is evidence of a failure.
func (r *Relays) MayBeHealthy(service string) *roaring.Bitmap {
	return roaring.Or(r.HostsWithAny(service, api.Fact_KIND_HEALTHY), r.HostsWithAny(service, api.Fact_KIND_UNCHECKED))
}
