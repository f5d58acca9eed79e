package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// What a supervisor inherits from the agent that starts it. The socket already listens, so the agent need not wait for it.
const (
	socketFD = 3
	lockFD   = 4
)

const (
	orphanCheckEvery = 5 * time.Second
	acceptPause      = 20 * time.Millisecond
)

// openRuntime is where tests choose how programs are contained.
var openRuntime = contain.Open

// Main runs the hidden subcommand "fleetwave supervisor", given the arguments that follow it, and returns the exit code.
func Main(args []string) int {
	var err error
	switch {
	case len(args) == 2 && args[0] == "serve":
		err = serve(args[1])
	case len(args) == 1 && args[0] == "launch":
		return launcherMain()
	default:
		err = errors.New(`this command is the agent's own: run "fleetwave agent" instead`)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleetwave supervisor:", err)
		return 1
	}
	return 0
}

// serve is the supervisor process.
func serve(dir string) error {
	syscall.CloseOnExec(lockFD)
	inherited := os.NewFile(socketFD, socketName)
	listener, err := net.FileListener(inherited)
	inherited.Close()
	if err != nil {
		return fmt.Errorf("no socket was inherited; only an agent can start a supervisor: %w", err)
	}
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM, syscall.SIGINT)

	k := newSupervisor(dir)
	k.containers = openRuntime(dir)
	go k.acceptAgents(listener.(*net.UnixListener))

	orphanCheck := time.NewTicker(orphanCheckEvery)
	defer orphanCheck.Stop()
	for {
		select {
		case <-k.finished.Done():
			return nil
		case <-terminated:
			k.update(k.shutDown)
		case <-orphanCheck.C:
			// With its folder gone no agent can ever reach this supervisor, and it would hold the service's port for good.
			if _, err := os.Lstat(filepath.Join(dir, socketName)); os.IsNotExist(err) {
				k.update(k.shutDown)
			}
		}
	}
}

// A session is one agent's connection. Only the newest counts.
type session struct {
	conn    net.Conn
	done    uint64 // guarded by supervisor.mu
	changed chan struct{}
}

func (k *supervisor) acceptAgents(listener *net.UnixListener) {
	for {
		conn, err := listener.AcceptUnix()
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		if peer, err := peerOf(conn); err != nil || (peer.Uid != 0 && int(peer.Uid) != os.Geteuid()) {
			conn.Close()
			continue
		}
		s := &session{conn: conn, changed: make(chan struct{}, 1)}
		k.mu.Lock()
		if old := k.agent; old != nil {
			old.conn.Close()
			close(old.changed)
		}
		k.agent = s
		k.announce()
		k.mu.Unlock()
		go k.readOrders(s)
		go k.writeStates(s)
	}
}

func (k *supervisor) readOrders(s *session) {
	defer s.conn.Close()
	in := bufio.NewReader(s.conn)
	for {
		order := new(api.SupervisorOrder)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(in, order); err != nil {
			return
		}
		k.mu.Lock()
		// An order that a dead agent left in the socket must not change the state that its successor has been told.
		if k.agent == s {
			k.obey(order)
			s.done = order.Number
			k.announce()
		}
		k.mu.Unlock()
	}
}

// writeStates sends the newest state only, so an agent that does not read holds up nothing.
func (k *supervisor) writeStates(s *session) {
	for range s.changed {
		k.mu.Lock()
		state := k.state()
		state.Done = s.done
		k.mu.Unlock()
		if _, err := protodelim.MarshalTo(s.conn, state); err != nil {
			return
		}
	}
}

func peerOf(conn *net.UnixConn) (peer *unix.Ucred, err error) {
	err = withFD(conn, func(fd int) (err error) {
		peer, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	return peer, err
}

func withFD(conn syscall.Conn, use func(fd int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
