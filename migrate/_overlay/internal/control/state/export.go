package state

import "github.com/fleetwave/fleetwave/api"

// Data returns the state's own messages, but for the nodes.
func (s *State) Data() *api.Snapshot { return s.data }

// NodesSince returns the nodes that have changed since the state had this serial.
func (s *State) NodesSince(serial uint64) []*api.Node { return s.nodesSince(serial) }
