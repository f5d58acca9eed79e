package records

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fleetwave/fleetwave/api"
)

// Diff returns the change that makes one record of another, or nil if they are equal. Nil stands for a record that does not exist.
func Diff(key string, old, next *Record) *api.RecordChange {
	switch {
	case old == nil && next == nil:
		return nil
	case next == nil:
		return &api.RecordChange{Key: key, Delete: true}
	}
	change := &api.RecordChange{Key: key, Final: next.Final, Rank: next.Rank, Excludes: next.Excludes}
	if old == nil {
		change.Splices = splices(nil, next.Items)
		return change
	}
	change.Splices = splices(old.Items, next.Items)
	sameLimits := old.Final == next.Final && old.Rank == next.Rank && slices.Equal(old.Excludes, next.Excludes)
	if sameLimits && len(change.Splices) == 0 {
		return nil
	}
	return change
}

func splices(old, next [][]byte) (all []*api.Splice) {
	if len(old) == len(next) && (len(old) == 0 || &old[0] == &next[0]) {
		return nil // It is the very same list.
	}
	find := Finder(old, bytes.Equal, xxhash.Sum64)
	kept, passed := 0, 0 // the old items since the last splice, and in all
	var inserted [][]byte
	spliceUpTo := func(place int) {
		if place > passed || len(inserted) > 0 {
			all = append(all, &api.Splice{Keep: uint32(kept), Drop: uint32(place - passed), Insert: inserted})
			kept, inserted = 0, nil
		}
	}
	for _, item := range next {
		place, found := find(item)
		if !found {
			inserted = append(inserted, item)
			continue
		}
		spliceUpTo(place)
		kept, passed = kept+1, place+1
	}
	spliceUpTo(len(old))
	return all
}

// Finder returns a function that looks for elements in a list, each after the last that it has found. All its calls together
// take linear time. Equal elements must have equal keys.
func Finder[T any, K comparable](list []T, equal func(a, b T) bool, key func(T) K) func(T) (place int, found bool) {
	var places map[K]int // made only when an element is not where it is expected
	next := 0
	return func(wanted T) (int, bool) {
		// The second try is for a list that loses its oldest element as it gains a new one.
		for place := next; place < min(next+2, len(list)); place++ {
			if equal(list[place], wanted) {
				next = place + 1
				return place, true
			}
		}
		if next+2 >= len(list) {
			return 0, false
		}
		if places == nil {
			places = make(map[K]int, len(list)-next)
			for place := len(list) - 1; place >= next; place-- {
				places[key(list[place])] = place
			}
		}
		place, known := places[key(wanted)]
		if !known || place < next || !equal(list[place], wanted) {
			return 0, false
		}
		next = place + 1
		return place, true
	}
}

// Spliced returns what splices make of a list that has one element for each of a record's items. It does not change that list.
func Spliced[T any](old []T, splices []*api.Splice, element func(item []byte) T) []T {
	if len(splices) == 0 {
		return old
	}
	size := len(old)
	for _, splice := range splices {
		size += len(splice.Insert) - int(splice.Drop)
	}
	next := make([]T, 0, size)
	for _, splice := range splices {
		next = append(next, old[:splice.Keep]...)
		for _, item := range splice.Insert {
			next = append(next, element(item))
		}
		old = old[splice.Keep+splice.Drop:]
	}
	return append(next, old...)
}
