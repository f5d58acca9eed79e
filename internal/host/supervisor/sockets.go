package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// These are sets of a socket's states.
const (
	listening = 1 << unix.BPF_TCP_LISTEN
	// connected has the states in which a client may still be waiting for an answer.
	connected   = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT
	inHandshake = 1 << unix.BPF_TCP_SYN_RECV
	anyState    = math.MaxUint32
)

var loopback = [4]byte{127, 0, 0, 1}

// nowhere is an address from which no connection comes.
var nowhere = netip.AddrPortFrom(netip.AddrFrom4(loopback), 0)

// A tcpSocket is the kernel's description of one socket.
type tcpSocket struct {
	port   int
	ends   string // both ports and both addresses, as the kernel encodes them
	cookie uint64 // a number that no other socket ever has
	uid    uint32
	inode  uint32 // zero while no process has it open, as before a connection is accepted
}

// name is what the socket is called in /proc/PID/fd.
func (s tcpSocket) name() string { return fmt.Sprintf("socket:[%d]", s.inode) }

func (s tcpSocket) peerPort() int { return int(binary.BigEndian.Uint16([]byte(s.ends[2:]))) }

func namesOf(sockets []tcpSocket) map[string]bool {
	names := map[string]bool{}
	for _, socket := range sockets {
		names[socket.name()] = true
	}
	return names
}

// socketsOn returns the names of a port's sockets that are in a set of states.
func socketsOn(port int, states uint32) (map[string]bool, error) {
	sockets, err := listSockets(port, states)
	return namesOf(sockets), err
}

// hasBacklog reports whether connections wait to be accepted from the named socket.
func hasBacklog(port int, name string) bool {
	const backlogAt = 56
	answers, _ := describeSockets(unix.AF_INET, port, listening)
	ip6, _ := describeSockets(unix.AF_INET6, port, listening)
	return slices.ContainsFunc(append(answers, ip6...), func(answer []byte) bool {
		return parseSocket(answer).name() == name && binary.NativeEndian.Uint32(answer[backlogAt:]) > 0
	})
}

var kernelListsSockets = sync.OnceValue(func() bool {
	_, err := socketsOf(unix.AF_INET, firstPort, listening)
	return err == nil
})

// listSockets asks through sock_diag(7): /proc/net/tcp walks the table of all the machine's connections, which doubled
// the time that a start takes.
func listSockets(port int, states uint32) ([]tcpSocket, error) {
	ip4, err := socketsOf(unix.AF_INET, port, states)
	ip6, _ := socketsOf(unix.AF_INET6, port, states) // a kernel need not have IPv6
	return append(ip4, ip6...), err
}

func describeSockets(family uint8, port int, states uint32) ([][]byte, error) {
	return dumpSockets(socketQuery(family, states, port, nowhere))
}

// socketsTo returns this host's sockets whose peer has a port.
func socketsTo(port int) (sockets []tcpSocket) {
	const open = anyState &^ listening &^ (1 << unix.BPF_TCP_TIME_WAIT)
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		answers, _ := dumpSockets(socketQuery(family, open, 0, netip.AddrPortFrom(nowhere.Addr(), uint16(port))))
		for _, answer := range answers {
			if socket := parseSocket(answer); socket.peerPort() == port {
				sockets = append(sockets, socket)
			}
		}
	}
	return sockets
}

func dumpSockets(query []byte) ([][]byte, error) {
	request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.RawData = query
	return request.Execute(unix.NETLINK_SOCK_DIAG, unix.SOCK_DIAG_BY_FAMILY)
}

func socketsOf(family uint8, port int, states uint32) (sockets []tcpSocket, err error) {
	answers, err := describeSockets(family, port, states)
	for _, answer := range answers {
		// The kernel does not select by port among the sockets that are only bound.
		if socket := parseSocket(answer); socket.port == port {
			sockets = append(sockets, socket)
		}
	}
	return sockets, err
}

// finder is the netlink socket of findSocket, which runs twice for each connection to a program, and so keeps it open.
var finder struct {
	sync.Mutex
	fd int
}

// findSocket returns the socket to which the kernel would give a packet for a port of 127.0.0.1, from another loopback address. If that
// has no connection to it, this is the listening socket.
func findSocket(port int, from netip.AddrPort) (_ tcpSocket, err error) {
	request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, 0)
	request.RawData = socketQuery(unix.AF_INET, anyState, port, from)
	finder.Lock()
	defer finder.Unlock()
	if finder.fd <= 0 {
		if finder.fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG); err != nil {
			return tcpSocket{}, err
		}
	}
	// The kernel has answered by the time that the write returns.
	if _, err := unix.Write(finder.fd, request.Serialize()); err != nil {
		return tcpSocket{}, err
	}
	var answer [256]byte
	if _, err := unix.Read(finder.fd, answer[:]); err != nil {
		return tcpSocket{}, err
	}
	const typeAt = 4
	if binary.NativeEndian.Uint16(answer[typeAt:]) != unix.SOCK_DIAG_BY_FAMILY {
		return tcpSocket{}, unix.ECONNREFUSED
	}
	return parseSocket(answer[unix.NLMSG_HDRLEN:]), nil
}

// socketQuery returns a struct inet_diag_req_v2. A request for a list looks only at its family, states and ports.
func socketQuery(family uint8, states uint32, port int, from netip.AddrPort) []byte {
	const loopbackDevice, anyCookie = 1, math.MaxUint64
	var local, remote [16]byte
	copy(local[:], loopback[:])
	copy(remote[:], from.Addr().Unmap().AsSlice())
	query := binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, 0, 0}, states)
	query = binary.BigEndian.AppendUint16(query, uint16(port))
	query = binary.BigEndian.AppendUint16(query, from.Port())
	query = append(append(query, local[:]...), remote[:]...)
	query = binary.NativeEndian.AppendUint32(query, loopbackDevice)
	return binary.NativeEndian.AppendUint64(query, anyCookie)
}

// parseSocket reads a struct inet_diag_msg.
func parseSocket(answer []byte) tcpSocket {
	const endsAt, endsBytes, cookieAt, uidAt, inodeAt = 4, 36, 44, 64, 68
	return tcpSocket{
		port:   int(binary.BigEndian.Uint16(answer[endsAt:])),
		ends:   string(answer[endsAt : endsAt+endsBytes]),
		cookie: binary.NativeEndian.Uint64(answer[cookieAt:]),
		uid:    binary.NativeEndian.Uint32(answer[uidAt:]),
		inode:  binary.NativeEndian.Uint32(answer[inodeAt:]),
	}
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
	if s.pid == os.Getpid() {
		return unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	}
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
