package publish

import (
	"errors"
	"time"
)

// ErrTooLarge ends an upload for which the stores have no room, although they have room for the service's usual builds.
var ErrTooLarge = errors.New("it is too large for the stores")

// tooLargeAfter is how long stores get to delete what they no longer need.
const tooLargeAfter = 10 * time.Second

// A lackOfRoom is a store's refusal of a build, with the bytes that it has free.
type lackOfRoom struct {
	error
	free int64
}

// CompareWith gives the size of the service's usual builds, or zero if that is unknown. Upload then returns ErrTooLarge, and does not wait
// for room, if this one is what the stores' disks are too small for.
func (p *Publication) CompareWith(usualBytes int64) { p.usualBytes = &usualBytes }

// isTooLarge takes each store's last failure. One store may have failed in another way, since it could not make the build ready alone.
// Both margins keep stores that are nearly full from being held against a build that has merely grown.
func (p *Publication) isTooLarge(failures map[string]error) bool {
	if p.usualBytes == nil || p.source.Manifest.Size() < 2**p.usualBytes {
		return false
	}
	refusals, usualFits := 0, false
	for _, failure := range failures {
		if lack, is := errors.AsType[lackOfRoom](failure); is {
			refusals, usualFits = refusals+1, usualFits || lack.free >= 2**p.usualBytes
		}
	}
	return usualFits && refusals >= len(p.choice.stores)-1
}
