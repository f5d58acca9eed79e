package contain

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A Description lets another process find a container after its maker has been killed.
type Description struct {
	PID     int    // the first process
	Started string // when that started, since its number may be used again
	Mark    uint64
	Cgroup  string
	Limiter []string
}

// Describe describes a container of a Subreaper.
func Describe(c Container) *Description {
	t := c.(*tree)
	d := &Description{PID: t.first.pid, Started: t.first.started, Mark: uint64(t.mark)}
	if own, ok := t.cgroup.(*cgroup); ok {
		d.Cgroup = own.path
	}
	for _, limit := range t.limiter {
		d.Limiter = append(d.Limiter, limit.path)
	}
	return d
}

// Alive reports whether the container's first process is still running.
func (d *Description) Alive() bool { return process{d.PID, d.Started}.isAlive() }

// Container returns the container, for a process that only has to stop it.
func (d *Description) Container() Container { return d.in(new(subreaper)) }

func (d *Description) in(r *subreaper) *tree {
	t := &tree{runtime: r, first: process{d.PID, d.Started}, mark: mark(d.Mark), adopted: true}
	t.known = []process{t.first}
	if d.Cgroup != "" {
		t.cgroup = &cgroup{d.Cgroup}
	}
	for _, path := range d.Limiter {
		t.limiter = append(t.limiter, &cgroup{path})
	}
	return t
}

// Adopt adds a container to a Subreaper. The context is done once its first process, which is no child of this one, has exited. It may have already.
func Adopt(runtime Runtime, d *Description) (Container, Limiter, context.Context, error) {
	first, err := unix.PidfdOpen(d.PID, 0)
	alive := d.Alive() // Only now is it certain whose number that was.
	if err != nil && alive {
		return nil, nil, nil, err
	}
	exited, markExited := context.WithCancel(context.Background())
	go func() {
		defer markExited()
		if err == nil {
			defer unix.Close(first)
		}
		for ready := 0; alive && ready <= 0; {
			ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(first), Events: unix.POLLIN}}, -1)
		}
	}()
	r := runtime.(*subreaper)
	r.mu.Lock()
	defer r.mu.Unlock()
	t := d.in(r)
	r.trees = append(r.trees, t)
	return t, t.limiter, exited, nil
}

type descriptions []*Description

func (all descriptions) haveCgroup(cgroup string) bool {
	cgroup = filepath.Clean(cgroup)
	return slices.ContainsFunc(all, func(d *Description) bool { return cgroup == d.Cgroup || slices.Contains(d.Limiter, cgroup) })
}

func (all descriptions) haveMark(m mark) bool {
	return slices.ContainsFunc(all, func(d *Description) bool { return m == mark(d.Mark) })
}

// marked returns the processes of the whole host that bear an adopted container's mark. Its orphans do not come to this process.
func (t *tree) marked() []process {
	return findAll(func(pid int) bool { return markOf(pid) == t.mark && !inAnothersCgroup(pid, t.mark.owner()) })
}

// OwnerOf returns the owner of the containers that belong to a folder, or zero if there is no such folder.
func OwnerOf(dir string) Owner {
	o, _ := ownerOf(dir)
	return o
}

// firstPIDNamespace is the kernel's fixed name for the namespace from which every process can be seen.
const firstPIDNamespace = "pid:[4026531836]"

// SeesAllProcesses is false in a container.
func SeesAllProcesses() bool {
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return namespace == firstPIDNamespace
}

// OwnersInUse returns the owners whose marks some process bears, and whether none can have been missed for lack of a file descriptor.
func OwnersInUse() (owners map[Owner]bool, complete bool) {
	owners = map[Owner]bool{}
	_, complete = completely(func() []int {
		for _, pid := range numbersIn("/proc") {
			owners[markOf(pid).owner()] = true
		}
		return nil
	})
	return owners, complete
}
