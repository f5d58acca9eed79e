package fleet

import "github.com/fleetwave/fleetwave/api"

// A goal repeats its service's settings in every release that it names, and must fit in one message to a host. The rest of
// that message is mostly sets of hosts, which take up to 16 KB each in a fleet of 120,000.
const roomForSettings = MaxRelayToHostBytes * 15 / 16

// MaxRunBytes is the most that a service's run section may have.
func MaxRunBytes(s *api.Service) int {
	if s.GetPolicy().GetCanary() != nil {
		return roomForSettings / copiesInGoal(s, 1)
	}
	return roomForSettings / copiesInGoal(s, 0)
}

// MaxRunBytesWithPins is that for a service with so many pins. Each has up to two assignments, which name its release twice.
func MaxRunBytesWithPins(s *api.Service, pins int) int {
	return roomForSettings / (roomForSettings/MaxRunBytes(s) + 4*pins)
}

// copiesInGoal is how often a goal can have the settings, with so many groups of canaries.
func copiesInGoal(s *api.Service, groups int) int {
	stages := max(1, len(s.GetStages()))
	// Every stage but the last has an assignment. So do the two sides of a group and its other hosts, and a borrowed host has two.
	// That one is borrowed only while no wave has an assignment.
	assignments := stages - 1 + 3*groups + 2
	if BoundsSwitching(s.GetPolicy()) {
		assignments += stages // for the hosts that wait for their turn
	}
	// An assignment has a release and a fallback, and in all stages but the last the two good releases too. The goal itself
	// has those of the last stage, and the upcoming secrets.
	return 2*min(stages, 2)*assignments + 3
}
