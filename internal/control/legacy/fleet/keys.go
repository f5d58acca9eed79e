// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package fleet

import (
	"time"
)

// MaxRoots limits how many root keys a fleet can have over its life, because servers present them all in each
// handshake.
const MaxRoots = 30

// RenewalDelay is how long a host waits after a key rotation before it asks for a new certificate. It spreads the calls
// to the controllers out to 200 a second.
func RenewalDelay(hostNumber uint32) time.Duration {
	return time.Duration(hostNumber) * 5 * time.Millisecond
}
