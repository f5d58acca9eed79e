package state_test

import "testing"

func TestBugLC1AnAbortTakesAVersionThatWasStoredAsHeldBack(t *testing.T) {
	l := withPasswords(t)
	holdSecret(l, "held")
	l.Must(abortOrder(baking(l, "v2")))
	wantRunning(l, "v1/held")
}
