package state

import (
	"fmt"
	"strings"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A RejectionKind classifies a rejection. The values are stored in snapshots, and must not change.
type RejectionKind uint32

const (
	// Invalid means that the request is malformed.
	Invalid RejectionKind = iota + 1
	// NotFound means that it names something unknown.
	NotFound
	// Conflict means that the present state does not allow it.
	Conflict
	// Denied means that the token or key does not allow it.
	Denied
)

// A Rejection says why a command changed nothing, or why a name was not found.
type Rejection struct {
	Kind    RejectionKind
	Message string
}

func (r *Rejection) Error() string { return r.Message }

func reject(kind RejectionKind, format string, args ...any) error {
	return &Rejection{Kind: kind, Message: fleet.Clip(fmt.Sprintf(format, args...), maxSentenceBytes)}
}

// minPrefix is the shortest abbreviation of an id that is accepted.
const minPrefix = 4

// A search finds the one item whose id starts with a prefix. If several items have the same id, it keeps the last.
type search[T any] struct {
	what, prefix string

	id        string
	found     T
	ambiguous bool
}

func (s *search[T]) consider(id string, candidate T) {
	if id != s.prefix && (len(s.prefix) < minPrefix || !strings.HasPrefix(id, s.prefix)) {
		return
	}
	s.ambiguous = s.ambiguous || s.id != "" && s.id != id
	s.id, s.found = id, candidate
}

func (s *search[T]) result() (found T, err error) {
	switch {
	case s.id == "" && len(s.prefix) < minPrefix:
		return found, reject(NotFound, "no %s %q is known: give at least %d characters of its id", s.what, s.prefix, minPrefix)
	case s.id == "":
		return found, reject(NotFound, "no %s %q is known", s.what, s.prefix)
	case s.ambiguous:
		return found, reject(Invalid, "more than one %s starts with %q: give more characters", s.what, s.prefix)
	}
	return s.found, nil
}
