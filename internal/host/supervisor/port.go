package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

// A program binds its $PORT some time after the supervisor has chosen it, so another process could take it first. Three things
// deal with that:
//
//   - It is prevented. The ports are not among those that Linux gives to outgoing connections (drawPort), each supervisor holds a lock that is named after the
//     port, and the port is claimed, so that other services' programs cannot bind it (claims.go).
//   - It leaks nothing. A connection is used only if it has reached a socket of the program's own (connect).
//   - It is not held against the program (takenPort).
const (
	firstPort, lastPort = 61000, 65535
	// Any process can take all of those ports, or their locks. These are then used, without a lock.
	firstSparePort, lastSparePort = 20000, 32767

	maxPortDraws = 200
)

type port struct {
	number  int
	release func()
	// own is the cookie of the last listening socket on this port that was found to be the program's.
	own atomic.Uint64
}

// reservePort returns the fixed port or, if that is zero, a free one.
func (c *claims) reservePort(fixed uint32) (*port, error) {
	if fixed != 0 {
		return &port{number: int(fixed), release: func() {}}, nil
	}
	outgoing := outgoingPorts()
	for range maxPortDraws {
		number := drawPort(portRange{firstPort, lastPort}, outgoing)
		if lock, err := lockPort(number); err == nil {
			if p := c.tryPort(number, func() { lock.Close() }); p != nil {
				return p, nil
			}
		}
	}
	for range maxPortDraws {
		if p := c.tryPort(drawPort(portRange{firstSparePort, lastSparePort}, outgoing), func() {}); p != nil {
			return p, nil
		}
	}
	return nil, errors.New("was not started: the host has no free port")
}

type portRange struct{ first, last int }

// outgoingPorts returns the range from which the kernel takes the ports of outgoing connections. Busy servers often widen it.
func outgoingPorts() (r portRange) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &r.first, &r.last)
	return r
}

// drawPort returns a port from a range, and one above the outgoing range if there are enough of those. Within that, connect(2) takes every
// second port, beginning with the first. It takes the others only when all of those are in use for one destination, so they are nearly as safe.
func drawPort(from, outgoing portRange) int {
	const enough = 500
	if from.last-outgoing.last >= enough {
		from.first = max(from.first, outgoing.last+1)
	}
	for {
		number := from.first + rand.IntN(from.last-from.first+1)
		if number < outgoing.first || number > outgoing.last || (number-outgoing.first)%2 == 1 {
			return number
		}
	}
}

// keepPort reserves a port that an adopted program has already.
func (c *claims) keepPort(number int) *port {
	lock, err := lockPort(number)
	c.add(number)
	return &port{number: number, release: func() {
		c.remove(number)
		if err == nil {
			lock.Close()
		}
	}}
}

// lockPort uses an abstract socket. That has the same scope as the port, the network namespace, and goes when its process does.
func lockPort(number int) (net.PacketConn, error) {
	return net.ListenPacket("unixgram", "@fleetwave/port/"+strconv.Itoa(number))
}

// tryPort claims a port before it looks whether it is free, so that no program can take it in between. It returns nil if it is not.
func (c *claims) tryPort(number int, unlock func()) *port {
	c.add(number)
	p := &port{number: number, release: func() {
		c.remove(number)
		unlock()
	}}
	if probePort(number) != nil {
		p.release()
		return nil
	}
	return p
}

// probePort binds a port as the least careful program would: on every address, and without SO_REUSEADDR.
func probePort(number int) error {
	// A child that was forked while the socket is open would hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	// A socket of both address families also finds what is bound to an IPv6 address.
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: number}
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	} else {
		address = &unix.SockaddrInet4{Port: number}
		if fd, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
	}
	defer unix.Close(fd)
	return unix.Bind(fd, address)
}

// ports returns the ports that the program is to bind.
func (p *program) ports() []*port {
	ports := slices.Collect(maps.Values(p.namedPorts))
	if p.port != nil {
		ports = append(ports, p.port)
	}
	return ports
}

// backendOn returns the way to one of the program's ports.
func (p *program) backendOn(port *port, settings *api.Run) *proxy.Backend {
	backend := proxy.NewBackend("127.0.0.1:"+strconv.Itoa(port.number), settings)
	dial := backend.Connect
	if kernelListsSockets() {
		backend.Connect = func(ctx context.Context) (net.Conn, error) { return p.connect(ctx, port, dial) }
	}
	return backend
}

var errNotItsListener = errors.New("its port is not held by its own processes")

// connect returns a connection to the program, and never one to another process that has its port. That can happen at any
// time, since a program may close its socket or die. Only one socket listens on an address, so if the program's is there both
// before and after the dial, the connection has reached it.
func (p *program) connect(ctx context.Context, port *port, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	refused := func(why error) error {
		return &net.OpError{Op: "dial", Net: "tcp", Addr: &net.TCPAddr{IP: loopback[:], Port: port.number}, Err: why}
	}
	before, err := findSocket(port.number, nowhere)
	if err != nil {
		return nil, refused(err)
	}
	if port.own.Load() != before.cookie {
		// Without a file descriptor, every process seems to have no sockets.
		if lack := lacksDescriptors(); len(p.notItsOwn([]tcpSocket{before})) > 0 {
			return nil, refused(cmp.Or(lack, lacksDescriptors(), errNotItsListener))
		}
	}
	port.own.Store(before.cookie)
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	if after, _ := findSocket(port.number, nowhere); after.cookie == before.cookie {
		return conn, nil
	}
	// A program may close its listening socket as soon as it has accepted a client.
	if accepted, _ := findSocket(port.number, conn.LocalAddr().(*net.TCPAddr).AddrPort()); accepted.inode != 0 && accepted.uid == before.uid {
		return conn, nil
	}
	conn.Close()
	return nil, refused(unix.ECONNREFUSED)
}

func lacksDescriptors() error {
	file, err := os.Open("/proc/self")
	if err == nil {
		file.Close()
	}
	return err
}

// notItsOwn returns those of the sockets that are open, but not in any of the program's processes or the further ones.
func (p *program) notItsOwn(sockets []tcpSocket, further ...int) []tcpSocket {
	held, hidden := findHeld(append(p.process.container.Processes(), further...), namesOf(sockets))
	return slices.DeleteFunc(sockets, func(s tcpSocket) bool {
		_, isHeld := held[s.name()]
		// A program can hide its open files from a supervisor that is not root, and must still be able to run.
		return s.inode == 0 || isHeld || hidden && (s.uid == 0 || p.hasUser(s.uid))
	})
}

// hasUser reports whether the program's processes may run as the user.
func (p *program) hasUser(uid uint32) bool {
	return uid == p.template.uid() || volume.SameBlock(uid, p.template.uid())
}

// takenPort returns an error if a process that is not the program's holds one of its ports, whether or not it listens there. If that
// is another user's, the program cannot have arranged it, and the error is a hostError.
func (p *program) takenPort() (err error) {
	for _, port := range p.ports() {
		sockets, _ := listSockets(port.number, anyState)
		// Before Linux 6.8 a socket that is only bound is not listed.
		if len(sockets) == 0 && len(p.process.container.Processes()) == 0 && probePort(port.number) == unix.EADDRINUSE {
			return hostError{fmt.Errorf("could not have its port, %d, which another process has bound", port.number)}
		}
		others := p.notItsOwn(sockets, os.Getpid())
		if len(others) == 0 {
			continue
		}
		// The program's own sockets seem to have no owner while its processes are exiting, but they are soon gone.
		still, _ := listSockets(port.number, anyState)
		for _, s := range others {
			switch {
			case !slices.Contains(still, s):
			case !p.hasUser(s.uid):
				return hostError{fmt.Errorf("could not have its port, %d, which a process of user %d holds", port.number, s.uid)}
			default:
				err = fmt.Errorf("another process took its port, %d", port.number)
			}
		}
	}
	return err
}
