package contain

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A mark identifies a process's container after the process has lost its parent. It is stored as the process's soft
// limit on file locks, which Linux has ignored since 2.4.25. Every descendant inherits that limit. Unlike the
// environment, the session and the cgroup, hardly any program changes it.
type mark uint64

// A mark is an owner followed by a serial number. Its top bit stays clear, because some programs take limits to be signed.
const serialBits = 63 - ownerBits

func (m mark) owner() Owner { return Owner(m >> serialBits) }

func (m mark) putOn(pid int) {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil {
		limit.Cur = uint64(m)
		_ = unix.Prlimit(pid, unix.RLIMIT_LOCKS, &limit, nil)
	}
}

// markOf reads /proc, because prlimit(2) needs a capability to look at another user's process.
func markOf(pid int) (m mark) {
	limits := noteLack(os.ReadFile(fmt.Sprintf("/proc/%d/limits", pid)))
	_, values, _ := strings.Cut(string(limits), "Max file locks")
	_, _ = fmt.Sscan(values, &m)
	return m
}

// Subreaper returns a runtime whose containers hold every descendant of their first process, as well as whatever is in
// their cgroups. Cgroups may be nil.
//
// From now on this process adopts the orphans among its descendants, and reaps them when they end. So it must start no
// child except through the runtime.
func Subreaper(dir string, cgroups Runtime) Runtime {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	notePlace(dir, noCgroup) // unless the record names a cgroup
	r := &subreaper{cgroups: cgroups}
	r.owner, _ = ownerOf(dir)

	childEnded := make(chan os.Signal, 1)
	signal.Notify(childEnded, unix.SIGCHLD)
	go func() {
		for range childEnded {
			r.mu.Lock()
			r.reapOrphans()
			r.mu.Unlock()
		}
	}()
	return r
}

type subreaper struct {
	owner   Owner
	cgroups Runtime

	// mu is held while a child is started, so that it is never taken for an orphan.
	mu     sync.Mutex
	trees  []*tree // the containers that have not been stopped
	serial uint64
}

// A tree is a container that follows its processes by descent.
type tree struct {
	runtime *subreaper
	first   process
	mark    mark
	cgroup  Container // nil on a host without cgroups
	limiter Limiter   // set before the first process starts any other
	adopted bool      // another process started it

	// known is the processes that were last listed. One that has lost both its mark and its parent is still among them.
	// It is guarded by runtime.mu.
	known []process
	// lateFailure is how an orphan has failed after the first process had exited, or zero. It is guarded by runtime.mu too.
	lateFailure unix.WaitStatus
}

func (r *subreaper) Start(cmd *exec.Cmd) (_ Container, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := &tree{runtime: r, mark: r.unusedMark()}
	if r.cgroups != nil {
		t.cgroup, err = r.cgroups.Start(cmd)
	} else {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	t.first = statusOf(cmd.Process.Pid).process
	t.known = []process{t.first}
	t.mark.putOn(cmd.Process.Pid)
	r.trees = append(r.trees, t)
	return t, nil
}

func (r *subreaper) unusedMark() mark {
	for {
		r.serial = (r.serial + 1) % (1 << serialBits)
		m := mark(uint64(r.owner)<<serialBits | r.serial)
		if !slices.ContainsFunc(r.trees, func(t *tree) bool { return t.mark == m }) {
			return m
		}
	}
}

// reapOrphans reaps the adopted children that have ended, and returns the others. It needs mu.
func (r *subreaper) reapOrphans() (living []status) {
	for again := true; again; {
		living, again = nil, false
		for _, pid := range children(os.Getpid()) {
			s := statusOf(pid)
			switch {
			case slices.ContainsFunc(r.trees, func(t *tree) bool { return t.first == s.process }):
			case s.alive:
				living = append(living, s)
			default:
				// Its own children may have been adopted since the list was read.
				var how unix.WaitStatus
				if reaped, _ := unix.Wait4(pid, &how, unix.WNOHANG, nil); reaped == pid {
					again = true
					r.noteEnd(s, how)
				}
			}
		}
	}
	return living
}

func (t *tree) Processes() []int {
	t.runtime.mu.Lock()
	defer t.runtime.mu.Unlock()
	for {
		lacked := lacks.Load()
		roots := stillAlive(append(t.known, t.first))
		roots = append(roots, t.orphans()...)
		hadRoots := len(roots) > 0
		if t.cgroup != nil {
			roots = append(roots, identify(t.cgroup.Processes())...)
		}
		found := withDescendants(append(roots, identify(t.limiter.processes())...))
		if lacks.Load() != lacked {
			return pidsOf(found) // Those that were known may have been missed, and must not be forgotten.
		}
		t.known = found
		// If the roots have all ended meanwhile, their children have become orphans, and the search must begin again.
		if len(t.known) > 0 || !hadRoots || t.adopted {
			return pidsOf(t.known)
		}
	}
}

// orphans returns the container's processes that have lost their parents, unless its cgroup will find them. It needs runtime.mu.
func (t *tree) orphans() (found []process) {
	if t.adopted && t.cgroup == nil {
		return t.marked()
	} else if t.adopted {
		return nil
	}
	for _, orphan := range t.runtime.reapOrphans() {
		// The last container takes the orphans that nothing identifies, so that none outlives the service.
		if slices.Equal(t.runtime.trees, []*tree{t}) || orphan.group == t.first.pid || markOf(orphan.pid) == t.mark {
			found = append(found, orphan.process)
		}
	}
	return found
}

func (t *tree) Stop(ctx context.Context) error {
	Signal(t, unix.SIGKILL)
	if t.cgroup != nil {
		if err := t.cgroup.Stop(ctx); err != nil {
			return err
		}
	}
	if err := t.limiter.stop(ctx); err != nil {
		return err
	}
	if err := killAll(ctx, t.Processes, func() bool { return true }); err != nil {
		return err
	}
	if t.adopted {
		if err := killAll(ctx, func() []int { return pidsOf(t.marked()) }, func() bool { return true }); err != nil {
			return err
		}
	}
	r := t.runtime
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trees = slices.DeleteFunc(r.trees, func(other *tree) bool { return other == t })
	return nil
}

// sweepMarked kills every process on the host that bears one of the owner's marks, and its descendants.
func sweepMarked(ctx context.Context, o Owner, spared descriptions) error {
	var known []process
	list := func() []int {
		known = withDescendants(append(known, findAll(func(pid int) bool {
			m := markOf(pid)
			return m != 0 && m.owner() == o && !spared.haveMark(m) && !inAnothersCgroup(pid, o)
		})...))
		return pidsOf(known)
	}
	return killAll(ctx, list, func() bool { return true })
}

// inAnothersCgroup reports whether a process is of another service's program. Any process can give itself any mark, and one that kept
// starting marked children would keep a sweep from ever ending.
func inAnothersCgroup(pid int, o Owner) bool {
	memberships, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	return strings.Contains(string(memberships), cgroupPrefix) && !strings.Contains(string(memberships), o.cgroupPrefix())
}
