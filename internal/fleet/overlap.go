package fleet

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// CheckMoveOfAddress reports why a switch between two settings would hold or reset clients. The kernel moves waiting clients only between
// sockets of the very same address, and no proxy may stand in front of a program that inherits its socket.
func CheckMoveOfAddress(from, to *api.Run) error {
	for _, old := range listens(from) {
		for _, next := range listens(to) {
			if (inheritsOn(from, old) || inheritsOn(to, next)) && partlyOverlap(old, next) {
				return fmt.Errorf("with front: inherit, a change of listen from %q to %q would fail clients, since the two overlap: "+
					"roll out front: tcp first, then the new address, and then front: inherit again", old, next)
			}
		}
	}
	return nil
}

func listens(run *api.Run) []string {
	addresses := []string{run.GetListen()}
	for _, name := range slices.Sorted(maps.Keys(run.GetPorts())) {
		addresses = append(addresses, run.Ports[name].GetListen())
	}
	return addresses
}

func inheritsOn(run *api.Run, address string) bool {
	return run.GetFront() == api.Run_FRONT_INHERIT && run.Listen == address
}

// partlyOverlap reports whether two addresses have the same port, and just one of them stands for all of the host's addresses.
func partlyOverlap(a, b string) bool {
	hostA, portA, errA := net.SplitHostPort(a)
	hostB, portB, errB := net.SplitHostPort(b)
	isAll := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	return errA == nil && errB == nil && portA == portB && isAll(hostA) != isAll(hostB)
}
