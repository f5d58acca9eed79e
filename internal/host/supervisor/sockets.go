package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// connected is the set of states in which a client may still be waiting for an answer.
const connected = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT

// A tcpSocket is the kernel's description of one socket.
type tcpSocket struct {
	inode uint32 // zero until a process has accepted the connection
	ends  string // both ports and both addresses, as the kernel encodes them
}

// name is what the socket is called in /proc/PID/fd.
func (s tcpSocket) name() string { return fmt.Sprintf("socket:[%d]", s.inode) }

// socketsOn returns the names of a port's sockets that are in a set of states.
func socketsOn(port int, states uint32) (map[string]bool, error) {
	sockets, err := listSockets(port, states)
	names := map[string]bool{}
	for _, socket := range sockets {
		names[socket.name()] = true
	}
	return names, err
}

// listSockets asks through sock_diag(7): /proc/net/tcp walks the table of all the machine's connections, which doubled
// the time that a start takes.
func listSockets(port int, states uint32) ([]tcpSocket, error) {
	ip4, err := socketsOf(unix.AF_INET, port, states)
	ip6, _ := socketsOf(unix.AF_INET6, port, states) // a kernel need not have IPv6
	return append(ip4, ip6...), err
}

func socketsOf(family uint8, port int, states uint32) (sockets []tcpSocket, err error) {
	// These are struct inet_diag_req_v2, and where the fields are in struct inet_diag_msg.
	filter := struct {
		family, protocol uint8
		_                uint16
		states           uint32
		port             [2]byte
		_                [46]byte
	}{family: family, protocol: unix.IPPROTO_TCP, states: states}
	const endsAt, endsBytes, inodeAt = 4, 36, 68
	binary.BigEndian.PutUint16(filter.port[:], uint16(port))
	request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.RawData, _ = binary.Append(nil, binary.NativeEndian, filter)
	answers, err := request.Execute(unix.NETLINK_SOCK_DIAG, unix.SOCK_DIAG_BY_FAMILY)
	for _, answer := range answers {
		sockets = append(sockets, tcpSocket{
			inode: binary.NativeEndian.Uint32(answer[inodeAt:]), ends: string(answer[endsAt : endsAt+endsBytes]),
		})
	}
	return sockets, err
}

// An openSocket is a socket that some process has open.
type openSocket struct {
	name    string
	pid, fd int
}

// findHeld returns those of the named sockets that are open in the processes, and whether some process could not be
// inspected.
func findHeld(pids []int, sockets map[string]bool) (held map[string]openSocket, hidden bool) {
	held = map[string]openSocket{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		hidden = hidden || os.IsPermission(err)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); sockets[target] {
				fd, _ := strconv.Atoi(entry.Name())
				held[target] = openSocket{name: target, pid: pid, fd: fd}
			}
		}
		if len(held) == len(sockets) {
			break
		}
	}
	return held, hidden
}

func countHeld(pids []int, sockets map[string]bool) (count int, hidden bool) {
	held, hidden := findHeld(pids, sockets)
	return len(held), hidden
}

// duplicate returns a file descriptor of this process for the socket, which the caller closes.
func (s openSocket) duplicate() (int, error) {
	process, err := unix.PidfdOpen(s.pid, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, s.fd, 0)
	if err != nil {
		return 0, err
	}
	if name, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", fd)); name != s.name {
		unix.Close(fd)
		return 0, errors.New("the program has closed it")
	}
	return fd, nil
}
