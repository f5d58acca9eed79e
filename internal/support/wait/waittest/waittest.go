// Package waittest lets a test wait for a condition, instead of sleeping and hoping.
package waittest

import (
	"testing"
	"time"
)

// Poller returns a function that checks a condition at the given interval until it holds, and fails the test if that
// takes longer than timeout.
func Poller(every, timeout time.Duration) func(t testing.TB, what string, holds func() bool) {
	return func(t testing.TB, what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(every) {
			if time.Since(began) > timeout {
				t.Fatalf("gave up waiting, after %v: %s", timeout, what)
			}
		}
	}
}
