package explore

import (
	"errors"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A host is a world.Host, and its world.Disk. There is no swarm: a download just takes a while.
type host struct {
	*world.Host
	w    *run
	disk disk
	// pastDisks are the earlier contents of the disk, any of which a power cut may bring back.
	pastDisks []disk
	// starved is set while no download gets through to it.
	starved bool
	// orderedOut is set once an operator has tried to exclude it, or has pinned it.
	orderedOut bool
	// wantedPinned says that the last order about it was to pin it. pinnedTo is the release on which the goal does, or nil.
	wantedPinned bool
	pinnedTo     *api.Release
	// misreportedAt is when a thief last reported on it to the leader.
	misreportedAt time.Duration
	failures      []failure

	// These belong to the present agent.
	wanted   []*api.Stage
	fetching map[string]bool
	agent    *agentRecord
}

type disk struct {
	memory *api.HostMemory
	builds []copyOnDisk
	// savedAt is when the memory was written.
	savedAt time.Duration
}

type copyOnDisk struct {
	build     string
	fetchedAt time.Duration
	// damagedAt is when a bit flipped, or zero if none has.
	damagedAt time.Duration
}

func (d *disk) find(build string) *copyOnDisk {
	if i := slices.IndexFunc(d.builds, func(c copyOnDisk) bool { return c.build == build }); i >= 0 {
		return &d.builds[i]
	}
	return nil
}

func (w *run) addHost(n *api.Node) {
	h := &host{w: w}
	w.hosts, w.hostNamed[n.Name] = append(w.hosts, h), h
	h.Host = w.AddHost(w.newProcess(n), h)
}

func (h *host) serving() *api.Program { return h.Serving(serviceName) }

func (h *host) powerOff() {
	h.w.checker.nowServing(h, nil)
	h.w.checker.noteHostLoss(h)
	h.PowerOff()
	h.Programs.PowerOff()
}

func (h *host) boot() {
	h.forgetUnsavedFailures()
	h.Programs.Start()
	h.Start()
}

func (h *host) Load() []*api.HostMemory {
	h.wanted, h.fetching = nil, map[string]bool{}
	if h.disk.memory == nil {
		return nil
	}
	return []*api.HostMemory{h.disk.memory}
}

func (h *host) Save(_ string, memory *api.HostMemory) {
	h.pastDisks = append(h.pastDisks, disk{h.disk.memory, slices.Clone(h.disk.builds), h.disk.savedAt})
	h.disk.memory, h.disk.savedAt = memory, h.w.now()
}

func (h *host) VerifyTime(string) time.Duration { return h.w.between(5*ms, 300*ms) }

func (h *host) Verify(build string) error {
	if c := h.disk.find(build); c != nil && c.damagedAt == 0 {
		return nil
	}
	h.disk.builds = slices.DeleteFunc(h.disk.builds, func(c copyOnDisk) bool { return c.build == build })
	h.fetchWanted()
	return errors.New("a chunk is missing or damaged")
}

func (h *host) Holding(build string) reconcile.Holding {
	return reconcile.Holding{Whole: h.disk.find(build) != nil}
}

func (h *host) Keep(builds []string) {
	h.disk.builds = slices.DeleteFunc(h.disk.builds, func(c copyOnDisk) bool { return !slices.Contains(builds, c.build) })
}

func (h *host) Want(_ string, stages []*api.Stage) {
	h.wanted = stages
	h.fetchWanted()
}

func (h *host) fetchWanted() {
	for _, stage := range h.wanted {
		if build := stage.Build; h.disk.find(build) == nil && !h.fetching[build] {
			h.fetching[build] = true
			h.After(h.w.between(h.w.pace.leastFetch, h.w.pace.mostFetch), func() { h.finishFetch(build) })
		}
	}
}

// finishFetch succeeds if a store that the host can reach has the build, and otherwise tries again.
func (h *host) finishFetch(build string) {
	delete(h.fetching, build)
	wanted := slices.ContainsFunc(h.wanted, func(s *api.Stage) bool { return s.Build == build })
	if wanted && !h.starved && slices.ContainsFunc(h.w.stores, func(s *store) bool { return s.holds(build) && s.Talks(h.Process) }) {
		h.disk.builds = append(h.disk.builds, copyOnDisk{build: build, fetchedAt: h.w.now()})
		h.BuildsChanged()
	}
	h.fetchWanted()
}

func (h *host) Drop(service string)                 { h.Want(service, nil) }
func (h *host) Flow(string) *api.Flow               { return nil }
func (h *host) SetLimits(*api.Limits)               {}
func (h *host) SetHosts(string, *api.Selector)      {}
func (h *host) SetNeighbourhood(*api.Neighbourhood) {}

// A store is a world.Store, and its world.StoreDisk. It copies every build that the other store has.
type store struct {
	*world.Store
	builds []string
	// copied is what the other store had when this one last caught up with it.
	copied []string
	// slowdowns counts the faults that keep it from copying.
	slowdowns int
}

func (w *run) addStore(n *api.Node) {
	s := &store{}
	s.Store = w.AddStore(w.newProcess(n), s)
	w.stores = append(w.stores, s)
	w.every(700*ms, func() {
		for _, other := range w.stores {
			if other != s && s.slowdowns == 0 && s.Talks(other.Process) && !slices.Equal(other.builds, s.copied) {
				s.copied = other.builds
				s.add(other.builds...)
			}
		}
	})
}

func (s *store) Whole() []string      { return s.builds }
func (s *store) Fetch(*api.Catalogue) {}

func (s *store) holds(build string) bool { return slices.Contains(s.builds, build) }

func (s *store) add(builds ...string) {
	for _, build := range builds {
		if !s.holds(build) {
			s.builds = append(s.builds, build)
			s.BuildsChanged()
		}
	}
}
