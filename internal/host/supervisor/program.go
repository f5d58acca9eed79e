package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// unreadyGrace is the time that a program which shares the socket gets if it is stopped before it was ready. It may
// have accepted a client already.
const unreadyGrace = 500 * time.Millisecond

// A program is one start of one release.
type program struct {
	order *api.StartProgram
	run   *api.Run
	front *front // nil if it serves no clients

	wanted   context.Context
	retire   context.CancelFunc
	grace    context.Context
	endGrace context.CancelFunc

	// Fixed before it is ready.
	address   string // where the supervisor reaches it
	port      *port
	notifier  *notifier
	process   *process
	transport *http.Transport
	template  spec // how its command and its health command are run

	// clients counts the requests or connections that it is serving through the front.
	clients sync.WaitGroup

	// Guarded by supervisor.mu.
	status       *api.Program
	failures     uint32 // checks in a row
	passedAt     time.Duration
	healthySince time.Duration
}

func newProgram(order *api.StartProgram, now time.Duration) *program {
	p := &program{
		order: order,
		run:   order.GetRelease().GetRun(),
		status: &api.Program{
			Id: order.GetProgram(), Release: order.GetRelease(), Phase: api.Program_PHASE_STARTING, StartedNs: int64(now),
		},
	}
	p.transport = p.newTransport()
	p.wanted, p.retire = context.WithCancel(context.Background())
	p.grace, p.endGrace = context.WithCancel(context.Background())
	return p
}

func (p *program) draining() bool { return p.status.Phase == api.Program_PHASE_DRAINING }
func (p *program) inherits() bool { return p.run.GetFront() == api.Run_FRONT_INHERIT }

// run is a program's whole life.
func (k *supervisor) run(p *program) {
	defer k.end(p)
	if err := k.launch(p); err != nil {
		k.update(func() { k.blame(p, api.Program_FAULT_HOST, err.Error()) })
		return
	}
	k.note(p, "started as process %d", p.process.pid)

	ctx, cancel := context.WithCancel(p.wanted)
	defer cancel()
	defer context.AfterFunc(p.process.exited, cancel)()
	notReady := k.awaitReady(ctx, p)
	if notReady == nil {
		k.monitor(ctx, p)
	}

	switch {
	case p.wanted.Err() != nil:
		p.drain(notReady == nil)
	case p.process.exited.Err() != nil:
		k.fail(p, api.Program_FAULT_CRASHED, p.obituary())
	default:
		k.fail(p, api.Program_FAULT_NEVER_READY, notReady)
	}
}

func (k *supervisor) launch(p *program) (err error) {
	env := map[string]string{"PATH": os.Getenv("PATH")}
	p.template.Dir = p.order.GetDir()
	if err := p.template.runAs(p.run.GetUser(), env); err != nil {
		return err
	}
	maps.Copy(env, p.run.GetEnv())
	maps.Copy(env, p.order.GetEnv())

	var socket *os.File
	switch p.run.GetFront() {
	case api.Run_FRONT_TCP, api.Run_FRONT_HTTP:
		if p.port, err = reservePort(); err != nil {
			return err
		}
		p.address, env["PORT"] = p.port.address(), strconv.Itoa(p.port.number)
	case api.Run_FRONT_INHERIT:
		if p.notifier, err = newNotifier(); err != nil {
			return err
		}
		if socket, err = p.front.file(); err != nil {
			return err
		}
		defer socket.Close()
		p.address, env["PORT"] = p.front.local.String(), strconv.Itoa(p.front.local.Port)
		env["NOTIFY_SOCKET"] = p.notifier.name
	}
	p.template.Port = env["PORT"]
	for _, name := range slices.Sorted(maps.Keys(env)) {
		p.template.Env = append(p.template.Env, name+"="+expandPort(env[name], p.template.Port))
	}

	s := p.template.command(p.run.GetCommand())
	s.PermitEnds = time.Duration(p.order.GetByNs())
	if p.process, err = startProcess(k.containers, s, socket, k.log); err != nil {
		return err
	}
	k.update(func() { p.status.Pid = int32(p.process.pid) })
	return nil
}

var portVariable = regexp.MustCompile(`\$PORT\b|\$\{PORT\}`)

// expandPort leaves every other $ alone: it may be meant for a shell.
func expandPort(text, port string) string {
	if port == "" {
		return text
	}
	return portVariable.ReplaceAllLiteralString(text, port)
}

// fail takes a program out of service, blaming the host if that is where the cause lies.
func (k *supervisor) fail(p *program, fault api.Program_Fault, cause error) {
	if excuse := p.excuse(cause); excuse != nil {
		fault, cause = api.Program_FAULT_HOST, excuse
	}
	k.note(p, "%v", cause)
	k.update(func() {
		k.blame(p, fault, cause.Error())
		p.status.Ran = !errors.As(cause, new(hostError))
		p.status.Healthy = false
	})
}

var errDaemon = errors.New("exited with status 0 and left processes in the background: make it stay in the foreground")

func (p *program) obituary() error {
	if p.process.err == nil && len(p.process.container.Processes()) > 0 {
		return errDaemon
	}
	return p.process.obituary()
}

func (p *program) excuse(cause error) error {
	if cause == errDaemon {
		return nil
	}
	if errors.As(cause, new(hostError)) {
		return cause
	}
	if p.port != nil && p.status.ReadyNs == 0 && p.port.heldByOther(p.process.container) {
		return fmt.Errorf("another process took its port, %d", p.port.number)
	}
	var disk unix.Statfs_t
	if strings.Contains(strings.ToLower(p.process.output.String()), syscall.ENOSPC.Error()) &&
		unix.Statfs(p.template.Dir, &disk) == nil && disk.Bavail == 0 {
		return fmt.Errorf("the disk is full, and it %w", cause)
	}
	load, _ := os.ReadFile("/proc/loadavg")
	if limit, _ := os.ReadFile("/proc/sys/kernel/pid_max"); outOfThreads(string(load), string(limit)) {
		return fmt.Errorf("the host is out of threads (kernel.pid_max), and it %w", cause)
	}
	return nil
}

// outOfThreads reports whether the machine is within a tenth of its limit. A count above the limit means that the limit
// is only this container's, and says nothing.
func outOfThreads(loadavg, pidMax string) bool {
	var threads, limit int
	_, counts, _ := strings.Cut(loadavg, "/")
	_, _ = fmt.Sscan(counts, &threads)
	_, _ = fmt.Sscan(pidMax, &limit)
	return threads > limit-limit/10 && threads <= limit
}

// drain lets a program finish. Its clients get the first half of the time, because an unmodified program may drop them
// when it is signalled; the program gets the rest.
func (p *program) drain(wasReady bool) {
	limit := fleet.Millis(p.run.GetDrainMs())
	if !wasReady {
		if !p.inherits() {
			return
		}
		limit = min(limit, unreadyGrace)
	}
	whole, cancelWhole := patience(p.grace, limit)
	defer cancelWhole()
	gone := make(chan bool, 1)
	go func() {
		defer cancelWhole()
		gone <- p.process.awaitGone(whole)
	}()

	half, cancelHalf := patience(whole, limit/2)
	go func() {
		p.clients.Wait()
		cancelHalf()
	}()
	<-half.Done()

	p.transport.CloseIdleConnections()
	p.process.signal(stopSignal(p.run.GetStopSignal()))
	if !<-gone && p.inherits() {
		p.awaitLull()
	}
}

func stopSignal(name string) syscall.Signal {
	if signal := unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(name), "SIG")); signal != 0 {
		return signal
	}
	return syscall.SIGTERM
}

// end kills whatever is left of a program, and gives back what it held. The program is reported as ended, or is
// forgotten, only when all of its processes are gone.
func (k *supervisor) end(p *program) {
	if p.process != nil {
		p.process.kill()
		k.note(p, "stopped")
	}
	k.update(func() {
		if p.draining() {
			k.forget(p)
		} else {
			k.withdraw(p, api.Program_PHASE_ENDED)
		}
	})
	p.transport.CloseIdleConnections()
	if p.port != nil {
		p.port.release()
	}
	if p.notifier != nil {
		p.notifier.conn.Close()
	}
}
