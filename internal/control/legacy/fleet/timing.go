// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package fleet

import "time"

// This file holds the durations that depend on each other across packages. The relations between them are asserted at
// the end, so a change that breaks one does not compile. A duration that matters to one package only stays there.

// The bounds that the product promises. A service may set shorter deadlines.
const (
	// MaxDeadline is the longest that a rollout may take to end.
	MaxDeadline = 45 * time.Minute
	// MaxRollbackDeadline is the longest that a rollback may take to reach every reachable host.
	MaxRollbackDeadline = 10 * time.Minute
	// cutOffRecovery is how soon a host that is cut off, and has nothing healthy, serves its last good build.
	cutOffRecovery = 30 * time.Second
)

// Permits.
const (
	// PermitLife is how long a permit lasts on the host's boot clock, counted from just before the host asked for it. The
	// leader grants it later than that, so it knows that the permit has expired PermitLife after the grant.
	PermitLife = 2 * time.Second
	// PermitMargin is the least that must be left of a permit for it to be worth using.
	PermitMargin = 100 * time.Millisecond
	// PermitDrain is how long the leader waits for a permit to expire. It allows for clock rates that differ by 2%.
	PermitDrain = PermitLife + PermitLife/50
	// ExtendedPermitLife is the life of a permit for a host whose link is too slow for an ordinary one. It is never
	// granted for a candidate, so it does not slow the rollback of a candidate.
	ExtendedPermitLife  = 5 * time.Second
	ExtendedPermitDrain = ExtendedPermitLife + ExtendedPermitLife/50
	// ExtendPermitsAfter is how slow the answers to a host's asks must be for it to ask for extended permits.
	ExtendPermitsAfter = PermitLife * 3 / 4
)
