package fleet

import (
	"cmp"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// MaxRoots limits how many root keys a fleet can have over its life, because servers present them all in each
// handshake.
const MaxRoots = 30

// RenewalDelay is how long a host waits after a key rotation before it asks for a new certificate. It spreads the calls
// to the controllers out to 200 a second.
func RenewalDelay(hostNumber uint32) time.Duration {
	return time.Duration(hostNumber) * 5 * time.Millisecond
}

// Outranks reports whether the next member list should replace the last. A newer generation of keys wins whatever the
// versions are, so a thief of the old keys cannot hide their retirement behind a high version. The caller must have
// checked that each list is signed by the keys that it names.
func Outranks(next, last *api.MemberList) bool {
	byKeys := cmp.Compare(next.GetKeys().GetGeneration(), last.GetKeys().GetGeneration())
	return cmp.Or(byKeys, cmp.Compare(next.GetVersion(), last.GetVersion())) > 0
}
