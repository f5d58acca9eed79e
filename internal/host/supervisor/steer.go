package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Behind the kernel front, the router decides which program serves just as it does behind the tcp front. Steering is a
// short cut to the program that the router has chosen: it begins after a switch, and ends before the next. Clients who
// come while nothing is steered reach the front's own socket, where they are held or passed on.

// steeredClientsPoll is how often a drain looks whether a program still has clients that the kernel steered to it.
const steeredClientsPoll = 50 * time.Millisecond

func (p *program) wantsSteering() bool { return p.run.GetFront() == api.Run_FRONT_KERNEL }

// prepareSteering finds a healthy program's listening socket, and steers to it if the program is serving. It follows
// every check, because a program may close its socket and open another.
func (s *supervisor) prepareSteering(p *program) {
	if !p.wantsSteering() {
		return
	}
	s.mu.Lock()
	steered := s.serving == p && p.front.Steers()
	s.mu.Unlock()
	if steered {
		return
	}
	var listener *openSocket
	err := p.front.PrepareSteering()
	if err == nil {
		listener, err = p.findListener()
	}
	if err == nil {
		s.mu.Lock()
		p.listener = listener
		err = s.steerTo(p)
		s.mu.Unlock()
	}
	if err != nil && !p.warnedOfSteering {
		p.warnedOfSteering = true
		s.logf(p, "gets its clients through the tcp front, because the kernel cannot steer them: %v", err)
	}
}

func (p *program) findListener() (*openSocket, error) {
	sockets, err := socketsOn(p.port.number, listening)
	if err != nil {
		return nil, err
	}
	// If there are several, they are either one SO_REUSEPORT group, among which the kernel still chooses, or one for each
	// address family.
	held, _ := findHeld(p.process.container.Processes(), sockets)
	if len(held) == 0 {
		return nil, errors.New("its listening socket was not found")
	}
	return new(held[slices.Min(slices.Collect(maps.Keys(held)))]), nil
}

// steerTo does nothing unless the program is serving, and its socket is known. The caller holds mu.
func (s *supervisor) steerTo(p *program) error {
	if p == nil || p != s.serving || p.listener == nil {
		return nil
	}
	socket, err := p.listener.duplicate()
	if err != nil {
		return fmt.Errorf("copying its listening socket: %w", err)
	}
	defer unix.Close(socket)
	return p.front.Steer(socket)
}

// stopSteering leaves it to the router where new clients go. The caller holds mu.
func (s *supervisor) stopSteering() {
	if s.serving != nil && s.serving.wantsSteering() {
		s.serving.front.StopSteering()
	}
}

// awaitSteeredClients returns when the clients that the kernel gave to a program have left, or the context ends.
func (p *program) awaitSteeredClients(ctx context.Context) {
	// A connection that is in its handshake or in a backlog belongs to no process yet, and may be this program's. Those
	// that appear after the first look cannot be.
	var unaccepted map[string]bool
	for first := true; wait.Sleep(ctx, steeredClientsPoll); first = false {
		clients, err := listSockets(p.front.Addr.Port, connected|inHandshake)
		accepted, waiting := map[string]bool{}, map[string]bool{}
		for _, client := range clients {
			if client.inode != 0 {
				accepted[client.name()] = true
			} else if first || unaccepted[client.ends] {
				waiting[client.ends] = true
			}
		}
		unaccepted = waiting
		if held, hidden := countHeld(p.process.container.Processes(), accepted); err == nil && !hidden && held+len(waiting) == 0 {
			return
		}
	}
}
