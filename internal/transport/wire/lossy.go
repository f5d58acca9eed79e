package wire

import (
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastRetransmitAfter is added to the round trip before a packet is sent again. It is just above the 40 ms for which Linux may
// delay an acknowledgement, where the default is 200 ms.
const leastRetransmitAfter = 50 * time.Millisecond

// retransmitSooner prepares a connection that carries heartbeats, goals or permits for links that the swarm has filled. Their queues
// drop packets, and by default each loss in a row doubles the wait, so that a few of them look like a dead peer. These connections carry
// little, so they need not back off as bulk transfers must. See journal/full-links.md.
//
// No option needs privileges. The second needs Linux 6.15, and one that the kernel refuses only costs time.
func retransmitSooner(conn net.Conn, protocol string) {
	tcp, ok := conn.(syscall.Conn)
	if !ok || !slices.Contains([]string{HostLink, LeaderLink, Raft, Guard}, protocol) {
		return
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRetransmitAfter.Microseconds()))
	})
}
