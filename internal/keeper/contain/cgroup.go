package contain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// A hierarchy is a tree of cgroups, named by its controller as in /proc/self/cgroup.
type hierarchy string

const (
	v2 hierarchy = ""
	// Version 1 has a tree for each controller. systemd delegates this one, and it can forbid forking during a kill.
	v1 hierarchy = "pids"
)

// Cgroups returns a runtime that gives each container a cgroup, of version 2 if it can. The cgroups are made under this
// process's own, so they stay within its systemd unit and its limits.
func Cgroups(dir string) (Runtime, error) {
	runtime, errV2 := CgroupV2(dir)
	if errV2 == nil {
		return runtime, nil
	}
	runtime, errV1 := CgroupV1(dir)
	if errV1 == nil {
		return runtime, nil
	}
	return nil, fmt.Errorf("cgroup v2: %w; cgroup v1: %w", errV2, errV1)
}

// CgroupV2 is Cgroups for version 2 alone, which needs Linux 5.7.
func CgroupV2(dir string) (Runtime, error) { return openCgroups(dir, v2) }

// CgroupV1 is Cgroups for version 1 alone.
func CgroupV1(dir string) (Runtime, error) { return openCgroups(dir, v1) }

type cgroupRuntime struct {
	hierarchy      hierarchy
	parent, prefix string
}

func openCgroups(dir string, h hierarchy) (Runtime, error) {
	prefix, err := namePrefix(dir)
	if err != nil {
		return nil, err
	}
	r := &cgroupRuntime{hierarchy: h, parent: ownCgroup(h), prefix: prefix}
	if err := r.probe(); err != nil {
		return nil, err
	}
	record(dir, r.parent)
	return r, nil
}

// probe finds out whether containers can be made, by starting a file that cannot exist in one. Only an attempt that got
// as far as exec fails with ENOTDIR.
func (r *cgroupRuntime) probe() error {
	if r.parent == "" {
		return errors.New("it is not mounted")
	}
	if _, err := r.Start(&exec.Cmd{Path: "/dev/null/probe"}); !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}

func (r *cgroupRuntime) Start(cmd *exec.Cmd) (Container, error) {
	c := &cgroup{path: filepath.Join(r.parent, r.prefix+rand.Text()[:10])}
	if err := os.Mkdir(c.path, 0o755); err != nil {
		return nil, err
	}
	start := c.startInside
	if r.hierarchy == v1 {
		start = c.startAndMove
	}
	if err := start(cmd); err != nil {
		_ = c.Stop(context.Background())
		return nil, err
	}
	return c, nil
}

// ownCgroup returns the folder of this process's cgroup in a hierarchy, or "" if that is not mounted.
func ownCgroup(h hierarchy) string {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return findCgroup(h, string(memberships), string(mounts))
}

func findCgroup(h hierarchy, memberships, mounts string) string {
	names := func(list string) bool { return slices.Contains(strings.Split(list, ","), string(h)) }
	own := ""
	for line := range strings.Lines(memberships) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && names(fields[1]) {
			own = fields[2]
		}
	}
	for line := range strings.Lines(mounts) {
		// The two halves are "id parent device root mountpoint ..." and "type source options".
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(system) < 3 {
			continue
		}
		if h == v2 && system[0] == "cgroup2" || h != v2 && system[0] == "cgroup" && names(system[2]) {
			if within, err := filepath.Rel(mount[3], own); err == nil && filepath.IsLocal(within) {
				return filepath.Join(mount[4], within)
			}
		}
	}
	return ""
}

// A cgroup is a container whose members the kernel keeps track of.
type cgroup struct {
	path string

	mu sync.Mutex
	// known is the processes that were last listed. A container runtime moves its children to cgroups of its own. They
	// are found through their parents, and are remembered in case the parents end first.
	known []process
}

// startInside has the kernel create the process in the cgroup, which is much faster than moving it there.
func (c *cgroup) startInside(cmd *exec.Cmd) error {
	dir, err := os.Open(c.path)
	if err != nil {
		return err
	}
	defer dir.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(dir.Fd())
	return cmd.Start()
}

func (c *cgroup) startAndMove(cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	err := c.set("cgroup.procs", strconv.Itoa(cmd.Process.Pid))
	if err != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	return err
}

func (c *cgroup) set(name, value string) error {
	file, err := os.OpenFile(filepath.Join(c.path, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString(value)
	return err
}

// folders lists the cgroup and any that the program has made under it, parents first.
func (c *cgroup) folders() (paths []string) {
	_ = filepath.WalkDir(c.path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c *cgroup) Processes() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	roots := pidsOf(slices.DeleteFunc(c.known, func(p process) bool { return !p.alive() }))
	for _, path := range c.folders() {
		roots = append(roots, readPIDs(filepath.Join(path, "cgroup.procs"))...)
	}
	c.known = withDescendants(roots)
	return pidsOf(c.known)
}

func (c *cgroup) Stop(ctx context.Context) error {
	c.Processes() // to learn of children in other cgroups while their parents live
	// Either setting keeps a program from forking faster than it is killed. A kernel may have neither.
	if c.set("cgroup.kill", "1") != nil {
		_ = c.set("pids.max", "0")
	}
	return killAll(ctx, c.Processes, c.remove)
}

// remove reports whether the cgroup is empty. The kernel refuses to remove it until its last thread has exited.
func (c *cgroup) remove() bool {
	for _, path := range slices.Backward(c.folders()) {
		if syscall.Rmdir(path) == syscall.EBUSY {
			return false
		}
	}
	return true
}

func sweepCgroups(ctx context.Context, parent, prefix string) (err error) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			err = errors.Join(err, (&cgroup{path: filepath.Join(parent, entry.Name())}).Stop(ctx))
		}
	}
	return err
}
