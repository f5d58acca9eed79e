package proxy

import (
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK35WithoutRootARemoteClientSeemsToBeTheHost(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32") {
		return
	}
	if err := syscall.Setuid(65534); err != nil {
		t.Skip(err)
	}
	conn, err := backendThatTellsAddresses(t, api.Run_FRONT_TCP).Dial(withClient(t.Context(), remoteClient{}))
	if err == nil && ipOf(conn.LocalAddr()).String() == "192.0.2.1" {
		t.Error("the client comes from the host's own address")
	}
}
