package supervisor

import (
	"context"
	"maps"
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

// connections returns those that the program has accepted on its ports.
func (p *program) connections() map[string]openSocket {
	ports, sockets := p.fixedPorts(), map[string]bool{}
	for _, port := range p.ports() {
		ports = append(ports, port.number)
	}
	for _, port := range ports {
		names, _ := socketsOn(port, connected)
		maps.Copy(sockets, names)
	}
	held, _ := findHeld(p.process.container.Processes(), sockets)
	return held
}
