package fleet

import (
	"cmp"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// MaxRoots bounds the keys that a fleet can have in its life, because servers show them all in each handshake.
const MaxRoots = 30

// RenewalDelay is how long a host waits, after a rotation, before it asks for a new certificate. The controllers get
// 200 calls a second.
func RenewalDelay(hostNumber uint32) time.Duration {
	return time.Duration(hostNumber) * 5 * time.Millisecond
}

// Outranks reports whether one member list replaces another. Newer keys outrank any version, so that whoever has the old ones
// cannot keep a node from hearing of their end. Each must be known to bear the signature of the keys that it names.
func Outranks(next, last *api.MemberList) bool {
	byKeys := cmp.Compare(next.GetKeys().GetGeneration(), last.GetKeys().GetGeneration())
	return cmp.Or(byKeys, cmp.Compare(next.GetVersion(), last.GetVersion())) > 0
}
