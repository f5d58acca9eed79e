package supervisor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// A program binds its $PORT some time after the supervisor chose it, and three things keep it free meanwhile. The ports lie
// above those that Linux hands out by default. Supervisors keep clear of each other's by holding a lock named after the
// port. And before a program counts as ready, the socket that answered must belong to it.
//
// Any process can take those ports or their locks, so a start depends on neither. Only the last check is needed for safety.
const (
	firstPort    = 61000
	lastPort     = 65535
	maxPortDraws = 200
)

type port struct {
	number int
	lock   net.PacketConn // nil if the kernel chose the port
}

func reservePort() (*port, error) {
	for range maxPortDraws {
		number := firstPort + rand.IntN(lastPort-firstPort+1)
		// An abstract socket has the same scope as the port, the network namespace, and goes when its process does.
		lock, err := net.ListenPacket("unixgram", "@fleetwave/port/"+strconv.Itoa(number))
		if err != nil {
			continue
		}
		if _, err = probePort(number); err == nil {
			return &port{number: number, lock: lock}, nil
		}
		lock.Close()
	}
	number, err := probePort(0)
	if err != nil {
		return nil, fmt.Errorf("was not started: the host has no free port: %w", err)
	}
	return &port{number: number}, nil
}

// probePort binds a port as the least careful program would: on every address, and without SO_REUSEADDR. It returns the
// port's number, which the kernel chooses if it is given zero.
func probePort(number int) (int, error) {
	// A child that was forked while the socket is open would hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if err := unix.Bind(fd, &unix.SockaddrInet4{Port: number}); err != nil {
		return 0, err
	}
	bound, err := unix.Getsockname(fd)
	if err != nil {
		return 0, err
	}
	return bound.(*unix.SockaddrInet4).Port, nil
}

func (p *port) address() string { return "127.0.0.1:" + strconv.Itoa(p.number) }

func (p *port) release() {
	if p.lock != nil {
		p.lock.Close()
	}
}

// heldBy reports whether the port has listeners, all of them in the container. Under a kernel that cannot list them, the
// lock has to do.
func (p *port) heldBy(c contain.Container) bool {
	sockets, err := p.listeners()
	return err != nil || len(sockets) > 0 && holdsAll(c, sockets)
}

// heldByOther reports whether something outside the container listens on the port. It looks twice, because the
// container's own sockets seem to be nobody's while its processes die.
func (p *port) heldByOther(c contain.Container) bool {
	sockets, _ := p.listeners()
	if len(sockets) == 0 || holdsAll(c, sockets) {
		return false
	}
	still, _ := p.listeners()
	for socket := range still {
		if sockets[socket] {
			return true
		}
	}
	return false
}

func (p *port) listeners() (map[string]bool, error) {
	return socketsOn(p.number, 1<<unix.BPF_TCP_LISTEN)
}

// socketsOn returns a port's sockets that are in a set of states, named as in /proc/PID/fd. It asks through sock_diag(7):
// /proc/net/tcp walks the table of all the machine's connections, which doubled the time that a start takes.
func socketsOn(port int, states uint32) (map[string]bool, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	sockets := map[string]bool{}
	err = socketsOf(fd, unix.AF_INET, port, states, sockets)
	_ = socketsOf(fd, unix.AF_INET6, port, states, sockets) // a kernel need not have IPv6
	return sockets, err
}

func socketsOf(fd int, family uint8, port int, states uint32, sockets map[string]bool) error {
	// These are struct inet_diag_req_v2, and where the inode is in struct inet_diag_msg.
	request := struct {
		header           unix.NlMsghdr
		family, protocol uint8
		_                uint16
		states           uint32
		port             [2]byte
		_                [46]byte
	}{family: family, protocol: unix.IPPROTO_TCP, states: states}
	const inodeAt = 68
	request.header = unix.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
	}
	binary.BigEndian.PutUint16(request.port[:], uint16(port))
	buffer, _ := binary.Append(make([]byte, 0, 32<<10), binary.NativeEndian, request)
	if _, err := unix.Write(fd, buffer); err != nil {
		return err
	}
	for {
		size, err := unix.Read(fd, buffer[:cap(buffer)])
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:size])
		if err != nil {
			return err
		}
		for _, m := range messages {
			switch {
			case m.Header.Type == unix.SOCK_DIAG_BY_FAMILY && len(m.Data) >= inodeAt+4:
				sockets[fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(m.Data[inodeAt:]))] = true
			case m.Header.Type == unix.NLMSG_DONE && bytes.Equal(m.Data, make([]byte, 4)):
				return nil
			default:
				return errors.ErrUnsupported
			}
		}
	}
}

// holdsAll reports whether each of the sockets is open in some process of the container.
func holdsAll(c contain.Container, sockets map[string]bool) bool {
	found := map[string]bool{}
	search := func(pid int) bool {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); sockets[target] {
				found[target] = true
			}
		}
		// A program can hide its files from a supervisor that is not root. It must still be able to run.
		return len(found) == len(sockets) || os.IsPermission(err)
	}
	return slices.ContainsFunc(c.Processes(), search)
}
