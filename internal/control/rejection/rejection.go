// Package rejection has the error with which the controllers refuse a command, or say that they do not know a name.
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

// An Error says why a command changed nothing, or why a name was not found.
type Error struct {
	Kind    Kind
	Message string
}

func (r *Error) Error() string { return r.Message }

// New returns an Error of some kind. Its message is cut to MaxSentenceBytes.
func New(kind Kind, format string, args ...any) error {
	return &Error{Kind: kind, Message: fleet.Clip(fmt.Sprintf(format, args...), MaxSentenceBytes)}
}

// MaxSentenceBytes limits the text of a receipt or an audit record, since both quote what an operator sent.
const MaxSentenceBytes = 2000

// Invalidf returns an Error of the kind Invalid.
func Invalidf(format string, args ...any) error { return New(Invalid, format, args...) }

// NotFoundf returns an Error of the kind NotFound.
func NotFoundf(format string, args ...any) error { return New(NotFound, format, args...) }

// Conflictf returns an Error of the kind Conflict.
func Conflictf(format string, args ...any) error { return New(Conflict, format, args...) }

// Deniedf returns an Error of the kind Denied.
func Deniedf(format string, args ...any) error { return New(Denied, format, args...) }
