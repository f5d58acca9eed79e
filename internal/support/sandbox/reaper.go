package sandbox

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	reaperName = "fleetwave-sandbox"
	callerFD   = 3
)

// init turns this process into a reaper if it was started as one. So any program that imports the package can run
// sandboxes, including a test.
func init() {
	if len(os.Args) != 1 || os.Args[0] != reaperName {
		return
	}
	syscall.CloseOnExec(callerFD)
	caller := os.NewFile(callerFD, "caller")
	status, err := runAndReap(caller)
	answer := report{Status: status}
	if err != nil {
		answer.Failure = err.Error()
	}
	_ = gob.NewEncoder(caller).Encode(answer) // If this fails, the caller has died.
	os.Exit(0)
}

func runAndReap(caller io.Reader) (syscall.WaitStatus, error) {
	var c Command
	if err := gob.NewDecoder(caller).Decode(&c); err != nil {
		return 0, err
	}
	events := make(chan os.Signal, 16)
	signal.Notify(events, syscall.SIGCHLD, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	go func() {
		_, _ = io.Copy(io.Discard, caller)
		events <- syscall.SIGTERM
	}()
	// As a subreaper this process inherits the command's orphans. Not being dumpable keeps the command from tracing it.
	for option, value := range map[int]uintptr{unix.PR_SET_CHILD_SUBREAPER: 1, unix.PR_SET_DUMPABLE: 0} {
		if err := unix.Prctl(option, value, 0, 0, 0); err != nil {
			return 0, fmt.Errorf("prctl: %w", err)
		}
	}
	var network *os.File
	if c.Namespaces != nil {
		err := c.Namespaces.mount()
		if err == nil {
			network, err = c.Namespaces.Network.open()
		}
		if err != nil {
			return 0, err
		}
	}

	// The restrictions apply to one thread, from which the command inherits them. That thread ends with its goroutine.
	var pid int
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		pid, err = c.start(network)
		started <- err
	}()
	if err := <-started; err != nil {
		return 0, err
	}
	defer killDescendants()
	return await(pid, events), nil
}

// start restricts the calling thread for good, and starts the command from it.
func (c Command) start(network *os.File) (pid int, err error) {
	if network != nil {
		defer network.Close()
		if err := unix.Setns(int(network.Fd()), unix.CLONE_NEWNET); err != nil {
			return 0, fmt.Errorf("entering the network namespace: %w", err)
		}
	}
	path, err := exec.LookPath(c.Args[0])
	if err != nil {
		return 0, err
	}
	if c.Namespaces != nil { // The command must not be able to undo the mounts.
		if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
			return 0, fmt.Errorf("prctl: %w", err)
		}
	}
	if c.User != nil || c.Files != nil {
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return 0, fmt.Errorf("prctl: %w", err)
		}
	}
	if c.Files != nil {
		if err := c.Files.enforce(); err != nil {
			return 0, fmt.Errorf("restricting the command with Landlock: %w", err)
		}
	}
	pid, err = syscall.ForkExec(path, c.Args, &syscall.ProcAttr{
		Dir: c.Dir, Env: c.Env, Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Setsid: true, Credential: c.User},
	})
	if err != nil {
		return 0, fmt.Errorf("starting %s in %s: %w", path, c.Dir, err)
	}
	return pid, nil
}

// await reaps children until the command has exited. Any signal but SIGCHLD makes it kill the command.
func await(command int, events <-chan os.Signal) (status syscall.WaitStatus) {
	for {
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if pid == command {
			return status
		}
		if pid <= 0 && <-events != syscall.SIGCHLD {
			_ = syscall.Kill(command, syscall.SIGKILL)
		}
	}
}

// killDescendants kills this process's children, and then the orphans that it inherits from them, until none is left.
func killDescendants() {
	if os.Getpid() == 1 {
		return // The kernel empties a PID namespace before it reports the end of the namespace's first process.
	}
	for {
		pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG|syscall.WALL, nil)
		if err == syscall.ECHILD {
			return
		} else if pid > 0 {
			continue
		}
		for _, child := range children() {
			// Signalling the whole group also catches a process that keeps forking and exiting. The command has its own
			// session, so the group cannot contain an unrelated process.
			if group, err := syscall.Getpgid(child); err == nil {
				_ = syscall.Kill(-group, syscall.SIGKILL)
			}
			if syscall.Kill(child, syscall.SIGKILL) == syscall.EPERM {
				return // It has become another user, as through sudo.
			}
			_, _ = syscall.Wait4(child, nil, syscall.WALL, nil)
		}
	}
}

func children() (pids []int) {
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		stat, _ := os.ReadFile(file)
		// The state and the parent follow the name, which is in brackets and may hold anything.
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) > 1 && string(fields[1]) == strconv.Itoa(os.Getpid()) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			pids = append(pids, pid)
		}
	}
	return pids
}
