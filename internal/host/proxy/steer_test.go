package proxy

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASteeredConnectionThatHasEndedLeavesTheAddressFree(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the kernel front needs root")
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var socket int
	withoutReuse := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			socket = int(fd)
			_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)
		})
	}}
	withoutReuse.SetMultipathTCP(false)
	program, err := withoutReuse.Listen(context.Background(), "tcp", "127.0.0.1:0")
	check(err)
	defer program.Close()
	front, err := Listen("127.42.0.1:0", NewRouter()) // No client's port is on this address.
	check(err)
	check(front.PrepareSteering())
	check(front.Steer(socket))

	client, err := net.Dial("tcp", front.Addr.String())
	check(err)
	check(program.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := program.Accept()
	check(err)
	accepted.Close()
	_, _ = io.ReadAll(client)
	client.Close()

	front.Close()
	front, err = Listen(front.Addr.String(), NewRouter())
	check(err)
	front.Close()
}
