package supervisor

import (
	"net"
	"net/netip"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAClientOfAFixedPortWaitsForTheNextProgram(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Skip(err)
	}
	address := free.Addr().String()
	free.Close()
	r.run.Port, r.run.Replace = uint32(netip.MustParseAddrPort(address).Port()), api.Run_REPLACE_STOP_FIRST
	p := r.serve(supervisortest.Command("v1"))
	supervisortest.Eventually(r, "it serves", func() bool { return supervisortest.Get(address, "/") == "v1" })
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: p.Id}, MakeWay: &api.MakeWay{ByNs: int64(longPermit()), HoldClientsMs: 60_000}})
	r.await(p.Id, forgotten)
	client, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal("between two programs:", err)
	}
	client.Close()
}
