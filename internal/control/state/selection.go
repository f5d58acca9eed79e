package state

import "slices"

// A Selection keeps the few services that pass a test, for a caller who asks again and again. Each call costs only the services that it
// selected last, and those that have changed since. The zero value is ready for use, on one State.
type Selection struct {
	index    uint64
	selected []*Service
}

// Of returns the services that pass a test, in order of name. The caller must not change the list.
//
// A service may stop passing for any reason, but may begin to only through a change to its record.
func (sel *Selection) Of(s *State, test func(*Service) bool) []*Service {
	if sel.index != s.Index() {
		for _, svc := range s.ChangedSince(sel.index) {
			if place, listed := slices.BinarySearchFunc(sel.selected, svc, ByName); !listed && test(svc) {
				sel.selected = slices.Insert(sel.selected, place, svc)
			}
		}
		sel.index = s.Index()
	}
	sel.selected = slices.DeleteFunc(sel.selected, func(svc *Service) bool { return !test(svc) })
	return sel.selected
}
