package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
)

// A front's socket may be handed to a program, now or under later settings. The kernel filters a socket by the cgroup in which it was
// made, and this process's cgroup has no filter. So a short-lived helper makes the socket in a cgroup of its own, whose filter the kernel
// keeps for as long as the socket, or any connection from it, exists.

// helperTimeoutSeconds bounds the wait for the helper's socket.
const helperTimeoutSeconds = 20

// filteredSockets returns where the sockets for an address come from. That is nil on a host that does not filter ports.
func (s *supervisor) filteredSockets(address string) proxy.SocketMaker {
	if !s.filtersPorts {
		return nil
	}
	return func(family int) (int, error) {
		filter, err := portguard.ListenerFilter(append(portguard.PortsOf(address), 0))
		if err != nil {
			return 0, hostError{fmt.Errorf("keeping the socket of %s from other services' ports: %w", address, err)}
		}
		defer filter.Close()
		socket, err := s.socketFromHelper(family, filter)
		if err != nil {
			return 0, hostError{fmt.Errorf("making a socket for %s: %w", address, err)}
		}
		return socket, nil
	}
}

func newSocket(family int) (int, error) {
	return unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
}

func (s *supervisor) socketFromHelper(family int, filter portguard.Filter) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "control")
	helper := starterCommand(os.Stderr, nil, theirs)
	helper.Args = []string{"fleetwave", "supervisor", "socket", strconv.Itoa(family)}
	container, err := s.containers.Start(helper)
	theirs.Close()
	if err != nil {
		return 0, err
	}
	defer func() {
		_ = helper.Process.Kill()
		_ = helper.Wait()
		_ = container.Stop(context.Background())
	}()
	if err := applyFilter(filter, helper.Process.Pid); err != nil {
		return 0, err
	}

	_ = unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: helperTimeoutSeconds})
	control, size := make([]byte, unix.CmsgSpace(4)), 0
	for err = unix.EINTR; err == unix.EINTR; {
		_, size, _, _, err = unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	}
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) == 1 {
		if sockets, _ := unix.ParseUnixRights(&messages[0]); len(sockets) == 1 {
			return sockets[0], nil
		}
	}
	return 0, errors.New("the helper process has ended")
}

// makeSocket is the helper. It stays until it is killed, since its cgroup is found by its process id.
func makeSocket(family string) error {
	number, _ := strconv.Atoi(family)
	socket, err := newSocket(number)
	if err == nil {
		err = unix.Sendmsg(controlFD, []byte{0}, unix.UnixRights(socket), nil, 0)
	}
	if err == nil {
		_, _ = os.NewFile(controlFD, "control").Read(make([]byte, 1))
	}
	return err
}
