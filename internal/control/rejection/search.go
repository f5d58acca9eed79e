package rejection

import "strings"

// minPrefix is the shortest abbreviation of an id that is accepted.
const minPrefix = 4

// A Search finds the one item whose id starts with a prefix. If several items have the same id, it keeps the last.
type Search[T any] struct {
	what, prefix string

	id        string
	found     T
	ambiguous bool
}

// NewSearch begins a search. what names the kind of item in its errors, as in "commit".
func NewSearch[T any](what, prefix string) *Search[T] { return &Search[T]{what: what, prefix: prefix} }

// Consider offers the search one item.
func (s *Search[T]) Consider(id string, candidate T) {
	if id != s.prefix && (len(s.prefix) < minPrefix || !strings.HasPrefix(id, s.prefix)) {
		return
	}
	s.ambiguous = s.ambiguous || s.id != "" && s.id != id
	s.id, s.found = id, candidate
}

// Result returns the item, or an Error if none or several had such an id.
func (s *Search[T]) Result() (found T, err error) {
	switch {
	case s.id == "" && len(s.prefix) < minPrefix:
		return found, New(NotFound, "no %s %q is known: give at least %d characters of its id", s.what, s.prefix, minPrefix)
	case s.id == "":
		return found, New(NotFound, "no %s %q is known", s.what, s.prefix)
	case s.ambiguous:
		return found, New(Invalid, "more than one %s starts with %q: give more characters", s.what, s.prefix)
	}
	return s.found, nil
}
