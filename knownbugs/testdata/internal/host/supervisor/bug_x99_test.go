package supervisor

import (
	"net"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// The client connects before the switch, and sends its first request after it. The new address is the old one, spelt another way.
func TestBugX99ASwitchToAnotherAddressDropsAClientOfTheOldFront(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	old := r.serve(supervisortest.Command("v1"))
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		t.Skip(err)
	}
	defer conn.Close()
	r.expect("/", "v1") // So the client before this one has been accepted.
	host, port, _ := net.SplitHostPort(r.address)
	r.address = net.JoinHostPort("::ffff:"+host, port)
	r.serve(supervisortest.Command("v2"))
	r.await(old.Id, forgotten)
	if _, body := r.ask(conn, "/"); body != "v2" {
		t.Errorf("the client got %q", body)
	}
}
