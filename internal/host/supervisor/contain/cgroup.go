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
	"syscall"
	"time"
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

const cgroupPrefix = "fleetwave-program-"

func (o Owner) cgroupPrefix() string { return fmt.Sprintf("%s%x-", cgroupPrefix, o) }

type cgroupRuntime struct {
	hierarchy hierarchy
	parent    string
	owner     Owner
}

func openCgroups(dir string, h hierarchy) (Runtime, error) {
	owner, err := ownerOf(dir)
	if err != nil {
		return nil, err
	}
	r := &cgroupRuntime{hierarchy: h, parent: ownCgroup(h), owner: owner}
	if err := r.probe(); err != nil {
		return nil, err
	}
	notePlace(dir, r.parent)
	return r, nil
}

// HasCgroupV2 reports whether this process can give containers cgroups of version 2.
func HasCgroupV2() bool { return v2.isUsable() }

func (h hierarchy) isUsable() bool {
	return (&cgroupRuntime{hierarchy: h, parent: ownCgroup(h)}).probe() == nil
}

// probe finds out whether containers can be made.
func (r *cgroupRuntime) probe() error {
	if r.parent == "" {
		return errors.New("it is not mounted")
	}
	return tryStart(func(cmd *exec.Cmd) error {
		_, err := r.Start(cmd)
		return err
	})
}

func (r *cgroupRuntime) Start(cmd *exec.Cmd) (Container, error) {
	c := &cgroup{path: filepath.Join(r.parent, r.owner.cgroupPrefix()+rand.Text()[:10])}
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

// cgroupParents lists the folders in which this process would make cgroups. Some may be "".
func cgroupParents() []string {
	return []string{ownCgroup(v2), ownCgroup(v1), ownCgroup("memory"), ownCgroup("cpu"), topOfV2()}
}

// ownCgroup returns the folder of this process's cgroup in a hierarchy, or "" if that is not mounted.
func ownCgroup(h hierarchy) string {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return findCgroup(h, string(memberships), string(mounts))
}

// CgroupV2Of returns the folder of the cgroup of version 2 that a process was given as a container's first, or "" if it has none.
func CgroupV2Of(pid int) string {
	memberships, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	if path := findCgroup(v2, string(memberships), string(mounts)); strings.HasPrefix(filepath.Base(path), cgroupPrefix) {
		return path
	}
	return ""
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
type cgroup struct{ path string }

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

func (c *cgroup) Processes() (pids []int) {
	for _, path := range c.folders() {
		pids = append(pids, readPIDs(filepath.Join(path, "cgroup.procs"))...)
	}
	return pids
}

func (c *cgroup) Stop(ctx context.Context) error {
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

func sweepCgroups(ctx context.Context, parent string, o Owner, spared descriptions) (err error) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), o.cgroupPrefix()) && !spared.haveCgroup(filepath.Join(parent, entry.Name())) {
			err = errors.Join(err, (&cgroup{path: filepath.Join(parent, entry.Name())}).Stop(ctx))
		}
	}
	return err
}

// RemoveAbandoned removes the empty cgroups that are left under this process's own when their maker is killed and its
// folder is deleted, so that no Sweep finds them. It spares new ones, which may be about to get their first process.
func RemoveAbandoned() {
	for _, parent := range cgroupParents() {
		entries, _ := os.ReadDir(parent)
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), cgroupPrefix) {
				continue
			}
			c := &cgroup{path: filepath.Join(parent, entry.Name())}
			if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > time.Minute && len(c.Processes()) == 0 {
				c.remove()
			}
		}
	}
}
