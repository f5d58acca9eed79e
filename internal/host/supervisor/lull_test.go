package supervisor

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramThatGoesOnAcceptingIsKilledBetweenClients(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = 2
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))

	// This client is in the middle of a request when the drain ends.
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	in := bufio.NewReader(conn)
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	if _, err := http.ReadResponse(in, nil); err != nil {
		t.Fatal(err)
	}
	r.serve(supervisortest.Command("v2"))
	time.Sleep(maxLullWait / 10)
	fmt.Fprint(conn, "!")
	if rest, _ := in.ReadString('!'); !strings.HasSuffix(rest, "v1!") {
		t.Errorf("the old program's last client got %q", rest)
	}
	r.awaitDeath(int(old.Pid))
}
