package state

import (
	"strings"

	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// A Rejection says why a command changed nothing, or why a name was not found.
type Rejection = rejection.Error

// The kinds of Rejection.
const (
	Invalid  = rejection.Invalid
	NotFound = rejection.NotFound
	Conflict = rejection.Conflict
	Denied   = rejection.Denied
)

func reject(kind rejection.Kind, format string, args ...any) error {
	return kind.Errorf(format, args...)
}

// minPrefix is the shortest abbreviation of an id that is accepted.
const minPrefix = 4

// A search finds the one item whose id starts with a prefix. A whole id is never ambiguous. If several items have the same id, it keeps the last.
type search[T any] struct {
	what, prefix string

	id        string
	found     T
	ambiguous bool
}

func (s *search[T]) consider(id string, candidate T) {
	switch {
	case id == s.prefix:
		s.ambiguous = false
	case s.id == s.prefix, len(s.prefix) < minPrefix, !strings.HasPrefix(id, s.prefix):
		return
	case s.id != "" && s.id != id:
		s.ambiguous = true
	}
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
