package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// maxLullWait is how long past its drain a program may live, for want of a moment at which it has no client.
	maxLullWait = 2 * time.Second
	lullPoll    = time.Millisecond
)

// awaitLull leaves a program frozen at a moment when it has no client, if one comes. A program that shares the socket
// and ignores its signal accepts until the instant that it is killed, so no drain is long enough to save its last client.
func (p *program) awaitLull() {
	ctx, cancel := patience(p.grace, maxLullWait)
	defer cancel()
	for wait.Sleep(ctx, lullPoll) {
		p.process.signal(syscall.SIGSTOP)
		group := p.process.container.Processes()
		for slices.ContainsFunc(group, running) && wait.Sleep(ctx, lullPoll) {
		}
		clients, _ := socketsOn(p.front.local.Port, 1<<unix.BPF_TCP_ESTABLISHED|1<<unix.BPF_TCP_CLOSE_WAIT)
		if !slices.ContainsFunc(group, func(pid int) bool { return holdsAny(pid, clients) }) {
			return
		}
		p.process.signal(syscall.SIGCONT)
	}
}

// running reports whether some thread of a process has yet to stop, and so could still finish an accept.
func running(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path)
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		return len(fields) > 0 && bytes.ContainsAny(fields[0], "RSD")
	})
}

func holdsAny(pid int, sockets map[string]bool) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(files, func(path string) bool {
		target, _ := os.Readlink(path)
		return sockets[target]
	})
}
