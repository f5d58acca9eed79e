package proxy

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

// TCP_DEFER_ACCEPT stands for a slow network: the socket sees the end of the handshake only with the request.
func TestBugX111AWiderAddressResetsAClientThatIsConnecting(t *testing.T) {
	var old, wider *Front
	// Somebody else may have the port on another address.
	err := error(unix.EADDRINUSE)
	for errors.Is(err, unix.EADDRINUSE) {
		old, _ = frontOfAProgram(t, api.Run_FRONT_HTTP)
		wider, err = Listen(fmt.Sprint(":", old.Addr.Port), old.router.For("wider", false), old)
	}
	if err != nil {
		t.Skip(err)
	}
	defer wider.Close()
	wider.SetKind(api.Run_FRONT_HTTP)
	if err := unix.SetsockoptInt(old.socket, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 60); err != nil {
		t.Skip(err)
	}
	conn := connectTo(t, old)
	old.Drain(time.Minute)
	mustPost(t, conn)
}
