package supervisor

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// awaitClients returns when the program has no more clients, the program is gone, or the limit is up. Those that did not come through
// the router count only if direct is set.
func (p *program) awaitClients(ctx context.Context, limit time.Duration, direct bool) {
	ctx, cancel := withRunningTimeout(ctx, limit)
	defer cancel()
	go func() {
		p.backend.AwaitClients()
		if direct {
			p.awaitSteeredClients(ctx)
		}
		cancel()
	}()
	p.process.awaitGone(ctx)
}

// awaitRequests returns when no request is known to be under way, or the limit is up.
func (p *program) awaitRequests(limit time.Duration) {
	ctx, cancel := withRunningTimeout(p.requestTime, max(limit, 0))
	defer cancel()
	for p.backend.HasRequests() && p.process.exited.Err() == nil && wait.Sleep(ctx, emptyPoll) {
	}
}

// cutOffClients waits for the connections to the program's ports to end, by whichever front they came, and resets those that outlast the limit.
// An orderly close could pass for the end of a whole answer.
func (p *program) cutOffClients(limit time.Duration) {
	ctx, cancel := withRunningTimeout(p.lastClients, limit)
	defer cancel()
	for len(p.connections()) > 0 && wait.Sleep(ctx, steeredClientsPoll) {
	}
	for _, socket := range p.connections() {
		if fd, err := socket.duplicate(); err == nil {
			// To connect a TCP socket to AF_UNSPEC aborts its connection. Package unix has no such address.
			var unspecified unix.RawSockaddr
			_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&unspecified)), unsafe.Sizeof(unspecified))
			unix.Close(fd)
		}
	}
}

// connections returns those that the program has accepted on its ports, but not from its own processes, which may be saving that way.
func (p *program) connections() map[string]openSocket {
	ports, sockets := p.fixedPorts(), map[string]bool{}
	for _, port := range p.ports() {
		ports = append(ports, port.number)
	}
	pids := p.process.container.Processes()
	for _, port := range ports {
		accepted, _ := listSockets(port, connected)
		own := p.ownCallersOf(port)
		for _, socket := range accepted {
			if !own[socket.peerPort()] {
				sockets[socket.name()] = true
			}
		}
	}
	held, _ := findHeld(pids, sockets)
	return held
}

// ownCallersOf returns the ports from which the program's processes have connected to a port.
func (p *program) ownCallersOf(port int) map[int]bool {
	callers, own := socketsTo(port), map[int]bool{}
	held, _ := findHeld(p.process.container.Processes(), namesOf(callers))
	for _, caller := range callers {
		if _, isOwn := held[caller.name()]; isOwn {
			own[caller.port] = true
		}
	}
	return own
}
