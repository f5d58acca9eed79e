package wire

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyControlConnectionsRetransmitSooner(t *testing.T) {
	for protocol, want := range map[string]int{Guard: 1, Raft: 1, LeaderLink: 1, HostLink: 1, Swarm: 0, Upload: 0} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		retransmitSooner(conn, protocol)
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); got != want || err != nil {
				t.Errorf("for %s the option is %d, with the error %v", protocol, got, err)
			}
		})
	}
}
