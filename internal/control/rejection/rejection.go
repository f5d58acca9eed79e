// Package rejection says why a command changed nothing.
package rejection

import (
	"fmt"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Kind classifies a rejection. The values are stored in snapshots, and must not change.
type Kind uint32

const (
	// Invalid means that the request is malformed.
	Invalid Kind = iota + 1
	// NotFound means that it names something unknown.
	NotFound
	// Conflict means that the present state does not allow it.
	Conflict
	// Denied means that the token or key does not allow it.
	Denied
)

// MaxSentenceBytes limits any stored sentence that quotes what an operator sent.
const MaxSentenceBytes = 2000

// An Error says why a command changed nothing, or why a name was not found.
type Error struct {
	Kind    Kind
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error of this kind.
func (k Kind) Errorf(format string, args ...any) error {
	return &Error{Kind: k, Message: fleet.Clip(fmt.Sprintf(format, args...), MaxSentenceBytes)}
}
