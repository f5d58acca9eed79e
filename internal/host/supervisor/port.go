package supervisor

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// A program binds its $PORT some time after the supervisor has chosen it, so another process could take it first. To
// make that rare, the ports lie above the range that Linux hands out, and each supervisor holds a lock that is named
// after the port. To make it harmless, a program is ready only if the socket that listens on the port is its own.
//
// Any process can take these ports or their locks. If none is free, the kernel chooses the port.
const (
	firstPort    = 61000
	lastPort     = 65535
	maxPortDraws = 200
)

type port struct {
	number int
	lock   net.PacketConn // nil if the port is fixed, or the kernel chose it
}

// reservePort returns the fixed port or, if that is zero, a free one.
func reservePort(fixed uint32) (*port, error) {
	if fixed != 0 {
		return &port{number: int(fixed)}, nil
	}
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

// heldBy reports whether the port has listeners, and all of them are in the container. It returns true if the kernel
// cannot list sockets, which leaves the lock as the only protection.
func (p *port) heldBy(c contain.Container) bool {
	sockets, err := p.listeners()
	return err != nil || len(sockets) > 0 && holdsAll(c, sockets)
}

// heldByOther reports whether something outside the container listens on the port. It lists the sockets twice, because
// the container's own sockets seem to have no owner while its processes are exiting.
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

// holdsAll reports whether each of the sockets is open in some process of the container.
func holdsAll(c contain.Container, sockets map[string]bool) bool {
	held, hidden := countHeld(c.Processes(), sockets)
	// A program can hide its open files from a supervisor that is not root, and must still be able to run.
	return held == len(sockets) || hidden
}
