package builder

import (
	"bytes"
	"errors"
	"slices"
)

// A checkout in a view is a mount of its own, so no file of $HOME can be hard-linked into it. Most tools then copy, and a few fail. That is
// no fault of a commit, so such a build is repeated in a plain checkout. If it succeeds there, the service's next builds get one at once.

var errCrossedMounts = errors.New("it may have tried a hard link into its checkout, which was a mount. Set source.plain_checkout to spare that try")

// crossDevice is in the message that every C library, and Go, has for EXDEV.
var crossDevice = []byte("ross-device link")

// A crossingWatch is written a command's output, and notes whether that has crossDevice.
type crossingWatch struct {
	seen bool
	last []byte // It may be the beginning of those words.
}

func (w *crossingWatch) Write(p []byte) (int, error) {
	text := slices.Concat(w.last, p)
	w.seen = w.seen || bytes.Contains(text, crossDevice)
	w.last = text[max(0, len(text)-len(crossDevice)):]
	return len(p), nil
}
