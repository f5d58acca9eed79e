package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// cachedFor is how long a build that a host has written is taken to stay in its page cache.
const cachedFor = time.Minute

// A host is a world.Host, and its world.Disk. Its builds come through the swarm.
type host struct {
	*world.Host
	w        *run
	spec     scenario.Node
	bytes    *swarmsim.Machine
	saved    map[string]*api.HostMemory
	diskRate float64 // MB a second, or zero for no limit
	// recent has the builds that arrived within cachedFor.
	recent []string
}

func (w *run) addHost(m *machine) {
	h := &host{w: w, spec: m.spec, bytes: m.bytes, saved: map[string]*api.HostMemory{}, diskRate: w.Fleet.DiskMBPerS}
	h.Host = w.world.AddHost(m.Process, h)
	m.host, w.hosts = h, append(w.hosts, h)
	m.gained = func(b *build) {
		b.gains[h.Region].add(h.Now())
		h.recent = append(h.recent, b.ID)
		h.Clock.After(cachedFor, func() { h.recent = h.recent[1:] })
		h.BuildsChanged()
	}
	for _, svc := range w.services {
		if m.spec.CanaryOf == svc.Name {
			svc.canaries = append(svc.canaries, h)
		} else if svc.Includes(m.spec) {
			svc.hosts = append(svc.hosts, h)
		}
	}
}

func (h *host) Load() (memories []*api.HostMemory) {
	for _, service := range slices.Sorted(maps.Keys(h.saved)) {
		memories = append(memories, h.saved[service])
	}
	return memories
}

func (h *host) Save(service string, memory *api.HostMemory) { h.saved[service] = memory }
func (h *host) Verify(string) error                         { return nil }
func (h *host) Want(service string, stages []*api.Stage)    { h.bytes.WantStages(service, stages) }
func (h *host) Drop(service string)                         { h.bytes.WantStages(service, nil) }
func (h *host) SetHosts(string, *api.Selector)              {}
func (h *host) SetNeighbourhood(place *api.Neighbourhood)   { h.bytes.SetNeighbourhood(place) }

// No scenario sets limits, and flows are only ever shown in a status.
func (h *host) SetLimits(*api.Limits) {}
func (h *host) Flow(string) *api.Flow { return nil }

func (h *host) Holding(build string) reconcile.Holding {
	return reconcile.Holding{Whole: h.bytes.Holds(build)}
}

// Keep spares every service that has no build in the list, since a first build is put on the disk before a goal names it.
func (h *host) Keep(builds []string) {
	h.bytes.Keep(func(b *swarmsim.Build) bool {
		sameService := func(kept string) bool { return h.w.builds[kept].service == h.w.builds[b.ID].service }
		return slices.Contains(builds, b.ID) || !slices.ContainsFunc(builds, sameService)
	})
}

func (h *host) VerifyTime(build string) time.Duration {
	if h.bytes.IsPinned(build) {
		return 0
	}
	size := h.w.builds[build].size
	took := h.bytes.Compute(swarmsim.Verifying.Of(size))
	if slices.Contains(h.recent, build) || h.bytes.InMemory(build) {
		return took
	}
	return max(took, readTime(size, h.diskRate))
}

// readTime is how long a disk takes to read so many bytes.
func readTime(bytes int64, diskMBPerS float64) time.Duration {
	if diskMBPerS == 0 {
		return 0
	}
	return transferTime(bytes, diskMBPerS*1e6)
}

func transferTime(bytes int64, bytesPerS float64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerS * float64(time.Second))
}
