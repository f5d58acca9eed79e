package proxy

import (
	"syscall"
	"testing"
)

func TestWithoutRootOnlyAnOperatorsRouteKeepsRemoteClientsApart(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32") {
		return
	}
	asNobody := func() (lack error) {
		if err := syscall.Seteuid(65534); err != nil {
			t.Skip("this needs root")
		}
		defer syscall.Seteuid(0)
		return CheckRemoteClients()
	}
	if root, nobody := CheckRemoteClients(), asNobody(); root != nil || nobody == nil {
		t.Fatalf("without the route, root is told %v, and another user %v", root, nobody)
	}
	if err := routeSpareSources(); err != nil || asNobody() != nil {
		t.Errorf("with the route (%v), another user is told %v", err, asNobody())
	}
}
