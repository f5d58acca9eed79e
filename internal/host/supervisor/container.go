package supervisor

import (
	"cmp"
	"context"
	"debug/elf"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/oci"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A program in an OCI container is started by the same starter as any other, so its permit holds just as exactly. This
// binary is static, and reaches the container as an open file. The chain of processes is:
//
//	starter   mounts the container's root, and becomes runc
//	init       the container's first process, which the kernel would shield from the permit's timer and the stop signal
//	starter   changes to the image's user, and becomes the program
//
// A health command goes from runc straight to the second starter.

// The further file descriptors that a container's first starter inherits.
const (
	selfFD      = 5 // this binary
	namespaceFD = 6 // the mount namespace to start from, which is not passed on
)

const defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// A containerSpec is the part of a spec that concerns its container.
type containerSpec struct {
	oci.Container
	Joins bool // the container is already running

	config    image.Config
	user      *syscall.Credential // as the container sees it
	namespace *os.File
}

// prepareContainer makes the program's template run in a container, and puts the image's variables in env.
func (s *supervisor) prepareContainer(p *program, env map[string]string) (err error) {
	c := &containerSpec{Container: oci.Container{Build: p.order.GetDir()}}
	if c.Runc, err = oci.FindRunc(); err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return errors.New("containers need an agent that runs as root")
	}
	if isDynamic() {
		return errors.New("containers need a static fleetwave: build it with make, or with CGO_ENABLED=0")
	}
	// With run.user the container has the host's users, and runs as that one. Otherwise it has its service's own.
	if name := p.run.GetUser(); name != "" {
		err = p.template.runAs(name, map[string]string{})
	} else {
		c.FirstID, err = claimIDs(p.order)
	}
	if err != nil {
		return err
	}
	memory := cmp.Or(p.run.GetLimits().GetMemoryBytes(), image.MaxMemoryBytes)
	if c.config, c.namespace, err = s.layers.Open(c.Build, c.FirstID, memory); err != nil {
		return err
	}
	p.template.Container = c
	for _, mount := range p.run.GetMounts() {
		path, writable := fleet.ParseMount(mount)
		c.Mounts = append(c.Mounts, oci.Mount{Path: path, Writable: writable})
	}
	c.user = p.template.User
	if c.FirstID != 0 {
		c.user = &syscall.Credential{Uid: c.config.UID, Gid: c.config.GID, Groups: c.config.Groups}
		p.template.User = &syscall.Credential{Uid: c.FirstID + c.user.Uid, Gid: c.FirstID + c.user.Gid}
	}

	env["PATH"], env["HOME"] = defaultPath, cmp.Or(c.config.Home, "/")
	for _, variable := range c.config.Env {
		if name, value, ok := strings.Cut(variable, "="); ok {
			env[name] = value
		}
	}
	return nil
}

// isDynamic reports whether this binary needs libraries, which an image would then supply.
var isDynamic = sync.OnceValue(func() bool {
	self, err := elf.Open(selfPath)
	if err != nil {
		return false
	}
	defer self.Close()
	return self.Section(".interp") != nil
})

func (p *program) inContainer() bool { return p.run.GetRuntime() == api.Run_RUNTIME_CONTAINER }

// commandLine is run.command, or else the image's entry point.
func (p *program) commandLine() []string {
	if c := p.template.Container; c != nil && len(p.run.GetCommand()) == 0 {
		return c.config.Command
	}
	return p.run.GetCommand()
}

// stopSignal is run.stop_signal. If the file does not state that, an image may name another.
func (p *program) stopSignal() syscall.Signal {
	signal := stopSignal(p.run.GetStopSignal())
	if c := p.template.Container; c != nil && signal == syscall.SIGTERM && !p.run.GetStopSignalStated() {
		return stopSignal(c.config.StopSignal)
	}
	return signal
}

// startBeside starts a command that sees what the program sees.
func (s *supervisor) startBeside(p *program, command spec) (*process, error) {
	if command.Container != nil {
		namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", p.process.pid))
		if err != nil {
			return nil, fmt.Errorf("was not started: %w", err)
		}
		defer namespace.Close()
		joining := *command.Container
		joining.Joins, joining.namespace = true, namespace
		command.Container = &joining
	}
	return startProcess(s.containers, command, nil, io.Discard)
}

// addContainerFiles gives a starter the files that it needs for a container. runc passes on only an unbroken run of
// files, so this binary also stands in for a socket that is absent.
func addContainerFiles(starter *exec.Cmd, c *containerSpec) (release func(), err error) {
	if c == nil {
		return func() {}, nil
	}
	self, err := os.OpenFile(selfPath, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	starter.ExtraFiles[listenFD-3] = cmp.Or(starter.ExtraFiles[listenFD-3], self)
	starter.ExtraFiles = append(starter.ExtraFiles, self, c.namespace)
	return func() { self.Close() }, nil
}

// inside returns the spec for the starter inside the container.
func (s spec) inside() spec {
	s.Dir, s.User = path.Join("/", s.Container.config.WorkingDir), s.Container.user
	s.Container, s.Inside = nil, true
	return s
}

// execRunc replaces the first starter with runc. It returns only if it fails.
func (s spec) execRunc() error {
	if _, err := unix.FcntlInt(controlFD, unix.F_SETFD, 0); err != nil {
		return err
	}
	c := s.Container.Container
	for _, path := range s.Shared {
		c.Mounts = append(c.Mounts, oci.Mount{Path: path, Writable: path != s.SecretsDir})
	}
	for place, dir := range s.Data.sources() {
		c.Mounts = append(c.Mounts, oci.Mount{Path: place, Source: dir})
	}
	self, files := fmt.Sprint("/proc/self/fd/", selfFD), selfFD-2
	if s.Container.Joins {
		return c.Join(namespaceFD, oci.Command{Args: []string{self, "supervisor", "launch"}, Files: files})
	}
	return c.Start(namespaceFD, oci.Command{Args: []string{self, "supervisor", "init"}, Files: files})
}

// initMain is a container's first process. It runs the program through the starter, and tells the supervisor how that
// ended. The kernel kills the rest of the container when it exits, so it stays until they have. It signals none of them:
// the supervisor treats them as it does outside a container.
func initMain() int {
	// The container dies with runc, which the supervisor kills. The program cannot trace this process to undo that.
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	signal.Notify(make(chan os.Signal, 1)) // The supervisor signals the program itself.
	for fd := listenFD; fd <= selfFD; fd++ {
		syscall.CloseOnExec(fd)
	}

	control := os.NewFile(controlFD, "control")
	s, err := receiveSpec(control)
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleetwave supervisor: only a supervisor can start a container:", err)
		return 1
	}
	send := json.NewEncoder(control).Encode
	_ = send(starterStatus{Executing: true})
	ending := starterStatus{Ended: true}
	if err := s.runUnderInit(func() { _ = send(starterStatus{Started: true}) }); err != nil {
		ending.Why, ending.HostFault = err.Error(), errors.As(err, new(hostError))
	}
	_ = send(ending)
	control.Close() // See commandRuns.
	const everyOtherProcess = -1
	for unix.Kill(everyOtherProcess, 0) != unix.ESRCH {
		time.Sleep(emptyPoll)
	}
	return 0
}

// commandRuns reports whether a program's command has yet to exit. It needs no connection to a container's init, which may be another
// supervisor's: the init closes its own end at that moment.
func commandRuns(d *contain.Description, run *api.Run) bool {
	if run.GetRuntime() == api.Run_RUNTIME_CONTAINER {
		if init := contain.EldestChild(d.PID); init != 0 {
			if _, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", init, controlFD)); os.IsNotExist(err) {
				return false
			}
		}
	}
	return d.Alive()
}

// commandPoll is how often commandRuns is asked about an adopted container.
const commandPoll = 100 * time.Millisecond

// untilCommandExits takes a context that ends with a container, and returns one that ends with its command.
func untilCommandExits(container context.Context, d *contain.Description, run *api.Run) context.Context {
	ctx, cancel := context.WithCancel(container)
	go func() {
		defer cancel()
		for commandRuns(d, run) && wait.Sleep(ctx, commandPoll) {
		}
	}()
	return ctx
}

func (s spec) runUnderInit(started func()) error {
	control, theirControl, err := controlPair()
	if err != nil {
		return hostError{err}
	}
	socket := os.NewFile(listenFD, "socket")
	starter := starterCommand(os.Stdout, socket, theirControl)
	err = starter.Start()
	theirControl.Close()
	socket.Close()
	if err != nil {
		return hostError{fmt.Errorf("was not started: %w", err)}
	}
	go reapAllBut(starter.Process.Pid)
	return awaitExit(starter.Process, control, s, started)
}

// reapAllBut reaps the container's orphans as they end.
func reapAllBut(program int) {
	childEnded := make(chan os.Signal, 1)
	signal.Notify(childEnded, unix.SIGCHLD)
	for range childEnded {
		entries, _ := os.ReadDir("/proc")
		for _, entry := range entries {
			var pid int
			if _, err := fmt.Sscan(entry.Name(), &pid); err == nil && pid != program {
				_, _ = unix.Wait4(pid, nil, unix.WNOHANG, nil)
			}
		}
	}
}
