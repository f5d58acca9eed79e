package supervisor

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// maxQueuedOrders is far more than an agent sends without an answer.
	maxQueuedOrders = 256
	redialPause     = 20 * time.Millisecond
	// sweepWait is how long the agent waits for a dead supervisor's processes to end before it reports that they have not.
	sweepWait = time.Second

	successorPause = 250 * time.Millisecond
)

var errNoSupervisor = errors.New("no supervisor is running")

// A Client is the agent's end of one service's supervisor. It adopts the supervisor that is running, and starts one when there
// is a program to start. While there is none it answers as an empty supervisor would.
type Client struct {
	dir     string
	binary  string // what supervisors are started from
	kept    keptSockets
	onState func(*api.SupervisorState)
	last    *api.SupervisorState // what onState was last called with
	orders  chan *api.SupervisorOrder
	sent    uint64 // the number of the last order taken from the queue
}

// Connect returns the client of the supervisor in dir. Until the context ends, onState is called with each new state, one call
// at a time and the first as soon as it is known. The supervisor and its programs outlive the context.
func Connect(ctx context.Context, dir string, onState func(*api.SupervisorState)) *Client {
	return connect(ctx, dir, selfPath, onState)
}

func connect(ctx context.Context, dir, binary string, onState func(*api.SupervisorState)) *Client {
	c := &Client{dir: dir, binary: binary, onState: onState, orders: make(chan *api.SupervisorOrder, maxQueuedOrders)}
	go c.run(ctx)
	return c
}

// Send queues an order, and never blocks. If the queue is full the oldest order is dropped, and a later state shows
// that order as done although it had no effect.
func (c *Client) Send(order *api.SupervisorOrder) { wait.SendLatest(c.orders, order) }

func (c *Client) run(ctx context.Context) {
	defer c.kept.replace(nil)
	for ctx.Err() == nil {
		switch conn, err := dial(c.dir); {
		case err == nil:
			c.exchange(ctx, conn, nil)
		case errors.Is(err, errNoSupervisor) && !c.replace(ctx):
			c.answerWhileAbsent(ctx)
			continue
		}
		wait.Sleep(ctx, redialPause)
	}
}

// replace starts a successor at once if a supervisor that was killed has left programs, or sockets with clients. It returns when
// the connection to that ends, and reports whether there was one.
//
// Whatever killed the supervisor, such as a lack of threads, may also keep the next from starting. The program then goes on for as long as it
// would under a silent supervisor, and no longer: it may be the cause, and no rollback can reach it.
func (c *Client) replace(ctx context.Context) bool {
	for tries, began := 0, time.Now(); ctx.Err() == nil; tries++ {
		tooLong := tries > 1 && time.Since(began) > fleet.SupervisorKillAfter
		runDir := runDirOf(c.dir)
		left := readRecord(runDir)
		spared := left.spared(c.dir)
		holdsClients := tries == 0 && len(left.Fronts) > 0 && len(c.kept.fds) > 0
		if tooLong || (len(spared) == 0 && !holdsClients) {
			return false
		}
		if stopLeftPrograms(ctx, c.dir, left, spared) != nil { // Their folder may have been replaced.
			break
		}
		sweeping, cancel := context.WithTimeout(ctx, sweepWait)
		err := contain.SweepExcept(sweeping, c.dir, left.Owner, spared...)
		cancel()
		if (err != nil && len(spared) == 0) || ctx.Err() != nil {
			break
		}
		if conn, err := c.spawn(); err == nil && c.exchange(ctx, conn, nil) {
			return true
		}
		if c.last != nil && !c.last.Unresponsive {
			c.tell(unresponsive(c.last))
		}
		wait.Sleep(ctx, successorPause)
	}
	return ctx.Err() != nil
}

func (c *Client) tell(state *api.SupervisorState) {
	c.last = state
	c.onState(state)
}

// answerWhileAbsent reports an empty state for as long as no supervisor runs. It starts one when it is ordered to start
// a program, and returns when the connection to that supervisor ends.
func (c *Client) answerWhileAbsent(ctx context.Context) {
	var failed []*api.Program
	left := c.sweep(ctx)
	for {
		c.tell(&api.SupervisorState{Done: c.sent, AtNs: int64(clock.Boot()), Programs: slices.Concat(left, failed)})
		var sweepAgain <-chan time.Time
		if left != nil {
			sweepAgain = time.After(sweepWait)
		}
		select {
		case <-ctx.Done():
			return
		case <-sweepAgain:
			left = c.sweep(ctx)
		case order := <-c.orders:
			c.sent, failed = order.Number, nil
			start := order.GetStart()
			if start == nil {
				continue
			}
			conn, err := c.spawn()
			if err == nil {
				if c.exchange(ctx, conn, order) {
					return
				}
				left = c.sweep(ctx)
				err = fmt.Errorf("it exited at once; see %s", filepath.Join(cmp.Or(runDirOf(c.dir), c.dir), crashName))
			}
			failed = []*api.Program{{
				Id: start.Program, Release: start.Release, Phase: api.Program_PHASE_ENDED, Fault: api.Program_FAULT_HOST,
				Why: "was not started, because no supervisor could be started: " + err.Error(),
			}}
		}
	}
}

// sweep kills the processes that a dead supervisor has left. If some do not end, as happens on a disk that hangs, it returns
// one draining program that stands for them, so that the agent does not take them to be gone.
func (c *Client) sweep(ctx context.Context) []*api.Program {
	c.kept.replace(nil)
	if err := stopLeftPrograms(ctx, c.dir, readRecord(runDirOf(c.dir)), nil); err != nil {
		return standInFor(err)
	}
	ctx, cancel := context.WithTimeout(ctx, sweepWait)
	defer cancel()
	if err := sweepLeft(ctx, c.dir, runDirOf(c.dir)); errors.Is(err, context.DeadlineExceeded) {
		return standInFor(err)
	}
	return nil
}

func standInFor(whyLeft error) []*api.Program {
	return []*api.Program{{Release: &api.Release{}, Phase: api.Program_PHASE_DRAINING, Why: whyLeft.Error()}}
}

// stopLeftPrograms drains the programs in a dead supervisor's record, but for those that are spared. It fails if the context ends
// first, and nothing may then be killed.
func stopLeftPrograms(ctx context.Context, dir string, left *record, spared []*contain.Description) error {
	var draining sync.WaitGroup
	var saving sync.Mutex
	for _, p := range append(slices.Clone(left.Stopping), left.Serving) {
		if p == nil || slices.Contains(spared, p.Container) {
			continue
		}
		save := func(status *api.Program) {
			saving.Lock()
			defer saving.Unlock()
			p.Status, _ = proto.Marshal(status)
			_ = left.write(runDirOf(dir))
		}
		draining.Go(func() {
			if !p.drain(ctx, save) && ctx.Err() == nil {
				writeKill(dir)
			}
		})
	}
	draining.Wait()
	return ctx.Err()
}

// sweepLeft kills all that a dead supervisor has left, and then deletes its record.
func sweepLeft(ctx context.Context, dir, runDir string) error {
	err := contain.SweepExcept(ctx, dir, readRecord(runDir).Owner)
	if err == nil && runDir != "" {
		_ = os.Remove(filepath.Join(runDir, recordName))
	}
	return err
}

// exchange passes orders and states until the connection or the context ends. It reports whether any state arrived.
func (c *Client) exchange(ctx context.Context, conn *net.UnixConn, first *api.SupervisorOrder) (answered bool) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// Whatever was sent on an earlier connection has taken effect by now, or never will.
	done := c.sent
	if first != nil {
		done--
	}
	states, ping, ended := make(chan *api.SupervisorState), make(chan struct{}, 1), make(chan struct{})
	heard := &answers{handOver: make(chan struct{}, 1)}
	go func() {
		defer close(ended)
		c.watch(states, ping)
	}()
	go func() {
		defer close(states)
		defer answering.CompareAndDelete(filepath.Clean(c.dir), heard)
		for in := bufio.NewReader(socketKeeper{conn, &c.kept}); ; answered = true {
			state := new(api.SupervisorState)
			if readMessage(in, state) != nil {
				return
			}
			if heard.note(state); !answered {
				answering.Store(filepath.Clean(c.dir), heard)
			}
			state.Done = max(state.Done, done)
			states <- state
		}
	}()
	for order := first; ; {
		if order != nil {
			c.sent = order.Number
			if _, err := protodelim.MarshalTo(conn, order); err != nil {
				conn.Close()
			}
		}
		select {
		case order = <-c.orders:
		case <-ping:
			order = &api.SupervisorOrder{Number: c.sent}
		case <-heard.handOver:
			order = &api.SupervisorOrder{Number: c.sent, Order: &api.SupervisorOrder_HandOver{HandOver: Origin}}
		case <-ended:
			// Nobody watches the programs now, and the next state may be long in coming.
			if ctx.Err() == nil && slices.ContainsFunc(c.last.GetPrograms(), (*api.Program).GetHealthy) {
				c.tell(unresponsive(c.last))
			}
			return answered
		}
	}
}

// socketPath reaches the socket through the open folder, since a socket's path may have only 108 bytes.
func socketPath(dir *os.File) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketName)}
}

// dial connects to the supervisor of a service's folder. It may listen there, in its run folder, or in both.
func dial(dir string) (*net.UnixConn, error) {
	if conn, err := dialIn(runDirOf(dir)); !errors.Is(err, errNoSupervisor) {
		return conn, err
	}
	return dialIn(dir)
}

func dialIn(path string) (*net.UnixConn, error) {
	dir, err := os.Open(path)
	if os.IsNotExist(err) {
		return nil, errNoSupervisor
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	conn, err := net.DialUnix("unix", nil, socketPath(dir))
	// A supervisor holds a lock on its folder for as long as it lives.
	if err != nil && filelock.TryLock(dir) == nil {
		_ = filelock.Unlock(dir)
		return nil, errNoSupervisor
	}
	return conn, err
}

// lockFolder makes a folder, and takes the lock that a supervisor holds on it.
func lockFolder(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := filelock.TryLock(dir); err != nil {
		dir.Close()
		return nil, fmt.Errorf("another supervisor has locked %s: %w", path, err)
	}
	return dir, nil
}

func listenIn(dir *os.File) (*net.UnixListener, error) {
	_ = os.Remove(socketPath(dir).Name)
	listener, err := net.ListenUnix("unix", socketPath(dir))
	if err == nil {
		listener.SetUnlinkOnClose(false)
	}
	return listener, err
}

// spawn starts a supervisor, and gives it the sockets that have been kept.
func (c *Client) spawn() (*net.UnixConn, error) {
	dir, err := lockFolder(c.dir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	runDir, home := runDirOf(c.dir), dir
	if locked, err := lockFolder(runDir); err == nil {
		defer locked.Close()
		home = locked
	} else if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, err
	} else {
		runDir = ""
	}
	listener, err := listenIn(home)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	var fronts []*os.File
	for _, fd := range c.kept.fds {
		if fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			fronts = append(fronts, os.NewFile(uintptr(fd), "front"))
		}
	}
	defer closeAll(fronts)

	supervisor := supervisorCommand(c.binary, c.dir, runDir, Origin, socket, dir, home, fronts)
	supervisor.Env = append(supervisor.Env, idleEnv()...)
	// What the last supervisor wrote as it crashed is kept under another name.
	crashPath := filepath.Join(home.Name(), crashName)
	if info, err := os.Stat(crashPath); err == nil && info.Size() > 0 {
		_ = os.Rename(crashPath, crashPath+olderSuffix)
	}
	if crashes, err := os.OpenFile(crashPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		defer crashes.Close()
		supervisor.Stderr = crashes
	}
	if err := supervisor.Start(); err != nil {
		return nil, err
	}
	go supervisor.Wait()
	return net.DialUnix("unix", nil, socketPath(home))
}

// supervisorCommand is how a supervisor is started. It inherits its socket, the locks on its folder and its run folder, and the fronts' sockets.
func supervisorCommand(binary, dir, runDir, origin string, socket, lock, runLock *os.File, fronts []*os.File) *exec.Cmd {
	return &exec.Cmd{
		Path: binary,
		Args: []string{"fleetwave", "supervisor", "serve", dir},
		Dir:  "/",
		// The agent's environment may hold a token.
		Env: []string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + os.Getenv("HOME"),
			runDirEnv + "=" + runDir, fmt.Sprint(frontsEnv, "=", len(fronts)), originEnv + "=" + origin,
		},
		ExtraFiles:  append([]*os.File{socketFD - 3: socket, lockFD - 3: lock, runLockFD - 3: runLock}, fronts...),
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
}

// Stop drains and stops the programs of the supervisor in dir, if there is one, and returns once it and all their processes
// have exited. No agent may be running.
func Stop(ctx context.Context, dir string) error {
	for {
		conn, err := dial(dir)
		if errors.Is(err, errNoSupervisor) {
			runDir := runDirOf(dir)
			if err := stopLeftPrograms(ctx, dir, readRecord(runDir), nil); err != nil {
				return fmt.Errorf("the programs in %s have not stopped: %w", dir, err)
			}
			if err = sweepLeft(ctx, dir, runDir); err == nil {
				_ = os.RemoveAll(runDir)
				removeLeftSecretFiles(dir)
			}
			return err
		} else if err == nil {
			err = orderExit(ctx, conn)
		}
		if !wait.Sleep(ctx, redialPause) {
			return fmt.Errorf("the supervisor in %s has not stopped: %w", dir, errors.Join(err, ctx.Err()))
		}
	}
}

func orderExit(ctx context.Context, conn *net.UnixConn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := protodelim.MarshalTo(conn, &api.SupervisorOrder{Order: &api.SupervisorOrder_Exit{Exit: true}}); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, conn)
	return err
}
