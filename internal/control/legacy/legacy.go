// Package legacy applies the log entries that version 0.1.0 wrote, by the rules of that version.
//
// A controller rebuilds its state by replaying its log, and a follower may be newer than its leader. Later versions apply
// some commands differently, so by their rules an old entry could give another result than the one that was shown, and that
// the other controllers have. The folders here are therefore a copy of 0.1.0's packages state and fleet, less what applying an entry
// does not need. They have that version's bugs, and must never be changed.
//
// The state passes to the present rules, as a snapshot, at the first entry that a newer leader wrote: see Command.rules.
package legacy

import "github.com/fleetwave/fleetwave/internal/control/legacy/state"

// State is the replicated state as version 0.1.0 kept it.
type State = state.State

// New returns the state before any command.
func New() *State { return state.New() }

// Restore reads a snapshot that has only ever been changed by 0.1.0's rules.
func Restore(snapshot []byte) (*State, error) { return state.Restore(snapshot) }
