package contain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// cpuPeriodMicros is the span over which the kernel measures a program's use of the CPU.
const cpuPeriodMicros = 100_000

// Limits bound what the processes of a container may use together. Zero means no limit.
type Limits struct{ MemoryBytes, CPUMillis, Processes int64 }

// A setting is a value for one of a cgroup's files. An optional file is one that a kernel may lack.
type setting struct {
	file, value string
	optional    bool
}

// A limit is one controller, and its settings in each version of cgroups.
type limit struct {
	key        string // under run.limits
	controller string
	v1, v2     []setting
}

func (l Limits) list() (limits []limit) {
	if bytes := fmt.Sprint(l.MemoryBytes); l.MemoryBytes > 0 {
		limits = append(limits, limit{"memory", "memory",
			[]setting{{"memory.limit_in_bytes", bytes, false}, {"memory.memsw.limit_in_bytes", bytes, true}},
			[]setting{{"memory.max", bytes, false}, {"memory.swap.max", "0", true}}})
	}
	if quota := l.CPUMillis * cpuPeriodMicros / 1000; quota > 0 {
		limits = append(limits, limit{"cpu", "cpu",
			[]setting{{"cpu.cfs_period_us", fmt.Sprint(cpuPeriodMicros), false}, {"cpu.cfs_quota_us", fmt.Sprint(quota), false}},
			[]setting{{"cpu.max", fmt.Sprint(quota, " ", cpuPeriodMicros), false}}})
	}
	if both := []setting{{"pids.max", fmt.Sprint(l.Processes), false}}; l.Processes > 0 {
		limits = append(limits, limit{"processes", "pids", both, both})
	}
	return limits
}

// A Limiter is the cgroups that enforce a container's limits. They are removed when the container is stopped.
type Limiter []*cgroup

// Limit puts limits on a container of a Subreaper, whose first process must not have started any other yet.
func Limit(c Container, pid int, limits Limits) (Limiter, error) {
	if limits == (Limits{}) {
		return nil, nil
	}
	t := c.(*tree)
	t.runtime.mu.Lock()
	defer t.runtime.mu.Unlock()
	name := t.runtime.owner.cgroupPrefix() + rand.Text()[:10]
	for _, l := range limits.list() {
		if err := t.limiter.add(l, name, pid); err != nil {
			return nil, fmt.Errorf("this host cannot enforce run.limits.%s: %w", l.key, err)
		}
	}
	return t.limiter, nil
}

// UnenforceableLimits says why this process cannot enforce a limit, by the limit's key under run.limits.
func UnenforceableLimits() map[string]string {
	reasons := map[string]string{}
	for _, l := range (Limits{MemoryBytes: 1, CPUMillis: 1000, Processes: 1}).list() {
		if _, _, err := l.place(); err != nil {
			reasons[l.key] = err.Error()
		}
	}
	return reasons
}

// place returns the cgroup under which a limit is enforced, in whichever version has its controller. In version 2 that is the
// top of the tree, because a cgroup that has processes of its own, as the agent's does, cannot pass controllers on.
func (l limit) place() (parent string, inV2 bool, err error) {
	if parent = ownCgroup(hierarchy(l.controller)); parent == "" {
		if parent, inV2 = topOfV2(), true; parent == "" {
			return "", false, fmt.Errorf("no cgroups with the %s controller are mounted: mount cgroup v2 at /sys/fs/cgroup", l.controller)
		}
		if offered, _ := os.ReadFile(filepath.Join(parent, "cgroup.controllers")); !slices.Contains(strings.Fields(string(offered)), l.controller) {
			return "", false, fmt.Errorf("%s lacks the %s controller: boot with cgroup_enable=%[2]s, or, if the host is a container, "+
				"delegate that controller to it", parent, l.controller)
		}
	}
	switch err := unix.Access(parent, unix.W_OK); {
	case err == nil && inV2:
		return parent, true, (&cgroup{parent}).canPassOn()
	case err == nil:
		return parent, false, nil
	case os.Geteuid() != 0:
		return "", false, fmt.Errorf("the agent may not write to %s: run it as root", parent)
	default:
		return "", false, fmt.Errorf("%s cannot be written to (%w): mount it for writing", parent, err)
	}
}

// add enforces one limit.
func (l *Limiter) add(limit limit, name string, pid int) error {
	parent, inV2, err := limit.place()
	if err != nil {
		return err
	}
	settings := limit.v1
	if inV2 {
		settings = limit.v2
		if err := (&cgroup{parent}).passOn(limit.controller); err != nil {
			return err
		}
	}
	c := &cgroup{filepath.Join(parent, name)}
	if !slices.ContainsFunc(*l, func(other *cgroup) bool { return *other == *c }) {
		if err := os.Mkdir(c.path, 0o755); err != nil {
			return err
		}
		*l = append(*l, c)
	}
	for _, s := range settings {
		if err := c.set(s.file, s.value); err != nil && !(s.optional && errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return c.set("cgroup.procs", fmt.Sprint(pid))
}

// topOfV2 returns the folder where cgroup v2 is mounted, or "".
func topOfV2() string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return findCgroup(v2, "0::/", string(mounts))
}

// OutOfMemory reports whether the kernel has killed one of the processes for lack of memory.
func (l Limiter) OutOfMemory() bool {
	return l.counted("memory.events", "oom_kill") || l.counted("memory.oom_control", "oom_kill")
}

// OutOfProcesses reports whether the kernel has refused to create a process or a thread.
func (l Limiter) OutOfProcesses() bool { return l.counted("pids.events", "max") }

// counted reports whether a file of "name count" lines has a count above zero for the event.
func (l Limiter) counted(file, event string) bool {
	for _, c := range l {
		text, _ := os.ReadFile(filepath.Join(c.path, file))
		for line := range strings.Lines(string(text)) {
			if name, count, _ := strings.Cut(strings.TrimSpace(line), " "); name == event && count != "0" {
				return true
			}
		}
	}
	return false
}

func (l Limiter) processes() (pids []int) {
	for _, c := range l {
		pids = append(pids, c.Processes()...)
	}
	return pids
}

func (l Limiter) stop(ctx context.Context) error {
	for _, c := range l {
		if err := c.Stop(ctx); err != nil {
			return err
		}
	}
	return nil
}
