//go:build long

package model

import "testing"

var (
	fiveLonger  = []string{"guard.pml", "N=5", "CAMPAIGNS=4", "CANDIDATES=2", "NO_WITNESSES"}
	threeLonger = []string{"guard.pml", "CAMPAIGNS=3", "STORES=2", "STORE_WIPES=1", "WIPES=2"}
)

// This takes minutes and gigabytes: go test -tags long ./test/model
func TestLargerBounds(t *testing.T) {
	holds(t, threeLonger)
	holds(t, fiveLonger)
	holds(t, []string{"deadline.pml", "LAST_TERM=4"})
	holds(t, []string{"bare.pml", "RESTARTS=2"})
	holds(t, []string{"bare.pml", "MEMBERS"})
	refuted(t, fiveLonger, "PREVOTE_KEEPS_TERM")
}
