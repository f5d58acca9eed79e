package supervisor

import (
	"encoding/binary"
	"fmt"
	"os"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketsOn returns a port's sockets that are in a set of states, named as in /proc/PID/fd. It asks through sock_diag(7):
// /proc/net/tcp walks the table of all the machine's connections, which doubled the time that a start takes.
func socketsOn(port int, states uint32) (map[string]bool, error) {
	sockets := map[string]bool{}
	err := socketsOf(unix.AF_INET, port, states, sockets)
	_ = socketsOf(unix.AF_INET6, port, states, sockets) // a kernel need not have IPv6
	return sockets, err
}

func socketsOf(family uint8, port int, states uint32, sockets map[string]bool) error {
	// These are struct inet_diag_req_v2, and where the inode is in struct inet_diag_msg.
	filter := struct {
		family, protocol uint8
		_                uint16
		states           uint32
		port             [2]byte
		_                [46]byte
	}{family: family, protocol: unix.IPPROTO_TCP, states: states}
	const inodeAt = 68
	binary.BigEndian.PutUint16(filter.port[:], uint16(port))
	request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.RawData, _ = binary.Append(nil, binary.NativeEndian, filter)
	answers, err := request.Execute(unix.NETLINK_SOCK_DIAG, unix.SOCK_DIAG_BY_FAMILY)
	for _, answer := range answers {
		sockets[fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(answer[inodeAt:]))] = true
	}
	return err
}

// countHeld returns how many of the sockets are open in the processes, and whether some process could not be inspected.
func countHeld(pids []int, sockets map[string]bool) (held int, hidden bool) {
	found := map[string]bool{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		hidden = hidden || os.IsPermission(err)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); sockets[target] {
				found[target] = true
			}
		}
		if len(found) == len(sockets) {
			break
		}
	}
	return len(found), hidden
}
