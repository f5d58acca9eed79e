package world

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// An Outage is a failure of something outside Fleetwave. One of requests changes nothing here: the world has no clients, and a
// comparison would see the old hosts fail as often as the new.
type Outage struct {
	// Of is one of scenario.OfStart, OfHealth, OfRequests, OfBuilds and OfGit. Region is empty for the whole world.
	Of, Region string
}

// Killed is the Cause of a crash that is neither the program's own doing nor an outage's.
const Killed = "kill"

// BeginOutage takes something down, until end is called. Outages may overlap. Only the director may call either function.
func (w *World) BeginOutage(o Outage) (end func()) {
	w.outages[o]++
	for _, h := range w.hosts {
		if !h.Lacks(scenario.OfHealth) {
			continue
		}
		for _, service := range slices.Sorted(maps.Keys(h.supervisors)) {
			for _, p := range h.supervisors[service].Programs {
				h.supervisors[service].monitor(p)
			}
		}
	}
	return func() { w.outages[o]-- }
}

// Lacks reports whether an outage of one kind reaches the process now.
func (p *Process) Lacks(of string) bool {
	return p.World.outages[Outage{of, ""}]+p.World.outages[Outage{of, p.Region}] > 0
}

// KillPrograms kills every program that the host is running, as the kernel does when it runs out of memory.
func (h *Host) KillPrograms() {
	for _, service := range slices.Sorted(maps.Keys(h.supervisors)) {
		s := h.supervisors[service]
		for _, p := range s.Programs {
			if p.live() {
				s.crash(p, Killed)
			}
		}
		s.announce()
	}
}

// monitor plays a ready program's health checks, from the start of an outage until one passes again. At other times their
// results are known in advance, so they are not played.
func (s *Supervisor) monitor(p *Program) {
	if p.ReadyNs == 0 || p.monitored {
		return
	}
	p.monitored = true
	interval := fleet.Millis(p.Release.Run.Health.IntervalMs)
	var check func()
	check = func() {
		if p.monitored = p.live() && !p.sick && s.checkHealth(p); p.monitored {
			s.Host.Programs.After(interval, check)
		}
	}
	s.Host.Programs.After(interval-time.Duration(s.bootNs()-p.ReadyNs)%interval, check)
}

// checkHealth counts the result of one check, as the product's supervisor does, and reports whether it failed.
func (s *Supervisor) checkHealth(p *Program) (failed bool) {
	if s.Host.Lacks(scenario.OfHealth) {
		if p.failedChecks++; p.Healthy && p.failedChecks >= p.Release.Run.Health.Failures {
			s.observeFailure(p, TurnsUnhealthy, scenario.OfHealth)
			s.blame(p, api.Program_FAULT_UNHEALTHY, "failed its checks")
			s.announce()
		}
		return true
	}
	if !p.Healthy {
		s.observe(p, Recovers, nil)
		if p.Healthy = true; p.Phase == api.Program_PHASE_SERVING {
			p.HealthySinceNs = s.bootNs()
		}
	}
	p.failedChecks = 0
	s.announce()
	return false
}
