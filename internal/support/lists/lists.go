// Package lists has the few operations on slices that the standard library lacks.
package lists

import "slices"

// Includes reports whether all has every one of some.
func Includes(all, some []string) bool {
	return !slices.ContainsFunc(some, func(s string) bool { return !slices.Contains(all, s) })
}

// At returns an entry of a list, or nil if there is none there.
func At[T any](list []*T, i int) *T {
	if i < 0 || i >= len(list) {
		return nil
	}
	return list[i]
}

// Newest returns the last n entries of a list.
func Newest[T any](list []T, n int) []T {
	if len(list) <= n {
		return list
	}
	return slices.Delete(list, 0, len(list)-n)
}
