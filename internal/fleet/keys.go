package fleet

import (
	"cmp"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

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

// KeySerial returns the number by which a member list revokes a node's key, or 0 if the key must be listed by value. A host's
// first key goes by the host's number. All other serials are above MaxHostNumber.
func KeySerial(n *api.Node) uint64 {
	if n.GetKeySerial() == 0 && n.GetRole() == api.Role_ROLE_HOST {
		return uint64(n.Number)
	}
	return n.GetKeySerial()
}

// RevokedSerials returns the serials of the keys that a member list revokes.
func RevokedSerials(list *api.MemberList) (*roaring64.Bitmap, error) {
	serials := roaring64.New()
	if len(list.GetRevokedSerials()) == 0 {
		return serials, nil
	}
	return serials, serials.UnmarshalBinary(list.RevokedSerials)
}
