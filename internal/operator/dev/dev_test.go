package dev

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Programs outlive their agents, so a fleet that was killed leaves its addresses unclaimed, and yet in use.
func TestAFleetAvoidsTheAddressesAtWhichAnEarlierOneHasLeftPrograms(t *testing.T) {
	block := maxFleets - 2 - rand.IntN(64) // Other tests' fleets use the first blocks.
	program, err := net.Listen("tcp", fmt.Sprintf("127.74.%d.11:0", block))
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	claim, err := claimAddresses(block)
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	if got := claim.Addr().(*net.TCPAddr); int(got.IP.To4()[2]) == block {
		t.Errorf("the fleet begins at %v, beside a program at %v", got, program.Addr())
	}
}
