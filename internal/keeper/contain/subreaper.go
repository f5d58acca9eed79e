package contain

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// markVariable names a process's container in its environment. Once the subreaper has been killed it is all that is
// left to find the process by.
const markVariable = "FLEETWAVE_CONTAINER"

// Subreaper returns a runtime that needs no privileges. A container's first process adopts the orphans among its
// descendants (see Enter), so they stay its descendants for as long as it lives. When it ends, this process adopts them.
// This process must therefore start no child except through the runtime.
func Subreaper(dir string) Runtime {
	// If either call fails, a container is still its first process's descendants.
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	prefix, _ := namePrefix(dir)
	record(dir, noCgroup)
	return &subreaper{prefix: prefix}
}

// Enter is called by a container's first process before it executes the program. It returns variables that must be added
// to the program's environment.
func Enter() (env []string) {
	mark := os.Getenv(markVariable)
	if mark == "" {
		return nil
	}
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // exec keeps this
	return []string{markVariable + "=" + mark}
}

type subreaper struct {
	prefix string

	// mu is held while a child is started, so that it is never taken for an orphan.
	mu    sync.Mutex
	trees []*tree // those that have not been stopped
}

// A tree is a container that is known by its processes' parents.
type tree struct {
	runtime *subreaper
	first   process
	mark    string
}

func (r *subreaper) Start(cmd *exec.Cmd) (Container, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := &tree{runtime: r, mark: r.prefix + rand.Text()[:10]}
	cmd.Env = append(cmd.Environ(), markVariable+"="+t.mark)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	t.first = statusOf(cmd.Process.Pid).process
	r.trees = append(r.trees, t)
	return t, nil
}

// orphans lists the children that this process has adopted, and reaps those that have ended.
func (r *subreaper) orphans() (living []status) {
	for _, pid := range children(os.Getpid()) {
		s := statusOf(pid)
		switch {
		case slices.ContainsFunc(r.trees, func(t *tree) bool { return t.first == s.process }):
		case s.alive:
			living = append(living, s)
		default:
			// Its own children may have been adopted since the list was read.
			if reaped, _ := unix.Wait4(pid, nil, unix.WNOHANG, nil); reaped == pid {
				return r.orphans()
			}
		}
	}
	return living
}

func (t *tree) Processes() []int {
	if t.first.alive() {
		if living := withDescendants([]int{t.first.pid}); len(living) > 0 {
			return pidsOf(living)
		}
	}
	r := t.runtime
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.trees, t) {
		return nil
	}
	// Every orphan is from a container whose first process has ended. One that does not show which counts for them all.
	for {
		var roots []int
		for _, orphan := range r.orphans() {
			mark := markOf(orphan.pid)
			owns := func(other *tree) bool { return other != t && (other.first.pid == orphan.group || other.mark == mark) }
			if !slices.ContainsFunc(r.trees, owns) {
				roots = append(roots, orphan.pid)
			}
		}
		// If the roots have all ended meanwhile, their children are orphans now.
		if living := withDescendants(roots); len(living) > 0 || len(roots) == 0 {
			return pidsOf(living)
		}
	}
}

func (t *tree) Stop(ctx context.Context) error {
	return killAll(ctx, t.Processes, func() bool {
		r := t.runtime
		r.mu.Lock()
		defer r.mu.Unlock()
		r.trees = slices.DeleteFunc(r.trees, func(other *tree) bool { return other == t })
		return true
	})
}

func markOf(pid int) string {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	for variable := range strings.SplitSeq(string(environment), "\x00") {
		if mark, ok := strings.CutPrefix(variable, markVariable+"="); ok {
			return mark
		}
	}
	return ""
}

// sweepMarked kills the processes whose mark has the prefix, and their descendants. A process loses its environment
// before it closes its files, so those that have been found are remembered until they are gone.
func sweepMarked(ctx context.Context, prefix string) error {
	var known []process
	list := func() []int {
		roots := pidsOf(slices.DeleteFunc(known, func(p process) bool { return !p.alive() }))
		for _, pid := range numbersIn("/proc") {
			if strings.HasPrefix(markOf(pid), prefix) {
				roots = append(roots, pid)
			}
		}
		known = withDescendants(roots)
		return pidsOf(known)
	}
	return killAll(ctx, list, func() bool { return true })
}
