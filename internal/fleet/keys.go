package fleet

import "time"

// MaxRoots bounds the keys that a fleet can have in its life, because servers show them all in each handshake.
const MaxRoots = 30

// RenewalDelay is how long a host waits, after a rotation, before it asks for a new certificate. The controllers get
// 200 calls a second.
func RenewalDelay(hostNumber uint32) time.Duration {
	return time.Duration(hostNumber) * 5 * time.Millisecond
}
