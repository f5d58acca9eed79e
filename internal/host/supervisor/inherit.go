package supervisor

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// With the inherit front each program has a listening socket of its own, which gets clients only from its switch to the next. So
// nothing that a program does can bring it a client before that, or answer another program's check, or harm another's socket.
//
// The socket is on the front's address, as a proxy.Member. A host that cannot do that does not start the program, which expects its
// clients' true addresses.

// These are replaced by tests.
var newMember, adoptMember = (*proxy.Front).NewMember, (*proxy.Front).AdoptMember

// openOwnSocket returns the socket that the program is to inherit. The caller closes it once the program has it.
func (s *supervisor) openOwnSocket(p *program) (socket *os.File, err error) {
	s.mu.Lock()
	sockets, fronts := s.filteredSockets(p.order.GetListen()), slices.Collect(maps.Values(s.fronts))
	s.mu.Unlock()
	p.member, socket, err = newMember(p.front, sockets, fronts...)
	if errors.Is(err, proxy.ErrNoGroups) {
		return nil, fmt.Errorf("was not started: it cannot inherit a socket on this host: %w; set run.front to tcp, with run.proxy_protocol", err)
	}
	if err != nil {
		return nil, fmt.Errorf("was not started: opening its socket: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.favourServingMember()
	p.socketName, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", numbersOf([]*os.File{socket})[0]))
	return socket, nil
}

// favour lets a program's fronts choose who gets the clients of their addresses. Two spellings of one address, such as localhost:80 and
// 127.0.0.1:80, have a front each. But the kernel has one group for both, and obeys the front that has prepared that last, even after
// it has closed. The program may be nil. The caller holds mu.
func (s *supervisor) favour(p *program) {
	for _, own := range s.fronts {
		for _, other := range s.fronts {
			if p != nil && p.uses(own) && own.Overlaps(other) && own.Addr.IP.Equal(other.Addr.IP) {
				own.Regroup()
			}
		}
	}
}

// favourServingMember is favour for a serving program that no other front can pass clients to.
func (s *supervisor) favourServingMember() {
	if p := s.serving; p != nil && p.member != nil {
		s.favour(p)
	}
}

// adoptOwnSocket is openOwnSocket for a program that has its socket. If that cannot be reached, the program is to be replaced.
func (s *supervisor) adoptOwnSocket(p *program) {
	err := p.withOwnSocket(func(socket int) (err error) {
		p.member, err = adoptMember(p.front, socket)
		return err
	})
	if p.member == nil {
		p.member, _ = p.front.AdoptMember(-1)
	}
	if err != nil {
		s.recordFault(p, api.Program_FAULT_HOST, fmt.Sprint("could not be given clients by its new supervisor: ", err))
	}
}

// awaitArrivals returns once the program has accepted the clients that were on their way to its socket at the switch. If it were
// signalled first, and kept that open, they would have to wait until it exits.
func (p *program) awaitArrivals(limit time.Duration) {
	ctx, cancel := withRunningTimeout(p.grace, limit)
	defer cancel()
	shaking, _ := listSockets(p.front.Addr.Port, inHandshake)
	for {
		if len(shaking) > 0 {
			still, _ := listSockets(p.front.Addr.Port, inHandshake)
			shaking = slices.DeleteFunc(shaking, func(s tcpSocket) bool {
				return !slices.ContainsFunc(still, func(other tcpSocket) bool { return other.ends == s.ends })
			})
		}
		waiting := len(shaking) > 0 || hasBacklog(p.front.Addr.Port, p.socketName)
		if !waiting || !wait.Sleep(ctx, emptyPoll) {
			return
		}
	}
}

// withOwnSocket calls use with a copy of the socket that a program has inherited, if it still has that.
func (p *program) withOwnSocket(use func(socket int) error) error {
	held, _ := findHeld(p.process.container.Processes(), map[string]bool{p.socketName: true})
	found, ok := held[p.socketName]
	if !ok {
		return errors.New("it has closed the socket that it inherited")
	}
	socket, err := found.duplicate()
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return use(socket)
}

// admit is the part of a switch that the router has no hand in. It takes new clients from the serving program's own socket, and gives them
// to the next one's. Either may have none, and next may be nil. The caller holds mu.
func (s *supervisor) admit(next *program) {
	old := s.serving
	if next != nil && next.member != nil {
		err := next.member.Admit()
		if err != nil {
			s.recordFault(next, api.Program_FAULT_HOST, fmt.Sprint("could not be given its clients: ", err))
		} else if old != nil && old.front == next.front {
			return
		}
	}
	if old != nil && old.member != nil {
		old.front.AdmitNobody()
	}
}

// setBackend finds the way to a program that serves clients.
func (p *program) setBackend() {
	switch {
	case p.port != nil:
		p.backend = p.backendOn(p.port, p.run)
		p.backend.Meter = p.meter
	case p.member != nil:
		p.backend = proxy.NewBackend(p.front.Addr.String(), p.run)
		p.backend.Connect = p.member.Dial
	}
}

// frontKind is how the program's clients reach it. An adopted program may have inherited a socket on a private port.
func (p *program) frontKind() api.Run_Front {
	if p.inherits() && p.port != nil {
		return api.Run_FRONT_TCP
	}
	return p.run.GetFront()
}
