package machine

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fleetwave/fleetwave/internal/support/proc"
)

const (
	tick = 10 * time.Millisecond
	// A process that waits for a disk takes no signal until it is served.
	freezeWait = 200 * time.Millisecond
	killWait   = 2 * time.Minute
)

// descendants lists all that is under a process, parents first.
func descendants(root int) []int {
	found := []int{root}
	for i := 0; i < len(found); i++ {
		found = append(found, children(found[i])...)
	}
	return found[1:]
}

func children(parent int) (found []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parent))
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", parent, thread.Name()))
		for child := range strings.FieldsSeq(string(list)) {
			if pid, err := strconv.Atoi(child); err == nil {
				found = append(found, pid)
			}
		}
	}
	return found
}

// freeze stops the listed processes. It repeats until none is running, because a process can fork before its signal arrives.
func freeze(list func() []int) {
	for began := time.Now(); time.Since(began) < freezeWait; time.Sleep(200 * time.Microsecond) {
		running := slices.DeleteFunc(list(), func(pid int) bool {
			s, ok := readStat(pid)
			return !ok || s.state == "T" || s.state == "Z"
		})
		if len(running) == 0 {
			return
		}
		for _, pid := range running {
			syscall.Kill(pid, syscall.SIGSTOP)
		}
	}
}

func kill(list func() []int) error {
	for began := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		pids := list()
		if len(pids) == 0 {
			return nil
		}
		if time.Since(began) > killWait {
			return fmt.Errorf("processes %v are still there %v after SIGKILL", pids, killWait)
		}
		for _, pid := range pids {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

// A processID identifies a process even after its PID is reused.
type processID struct {
	pid   int
	began uint64
}

type stat struct {
	processID processID
	state     string
	parent    int
	cpu       time.Duration
}

func readStat(pid int) (stat, bool) {
	s, err := proc.Of(pid, procfs.Proc.Stat)
	return stat{processID{s.PID, s.Starttime}, s.State, s.PPID, time.Duration(s.UTime+s.STime) * tick}, err == nil
}

// Follow returns a function that reports whether a process is still alive, even if its PID is used again.
func Follow(pid int) (alive func() bool) {
	first, _ := readStat(pid)
	return func() bool {
		s, ok := readStat(pid)
		return ok && s.processID == first.processID && s.state != "Z"
	}
}

// peakRSSBytes is the kernel's own high-water mark, and whether that counts shared memory by now.
func peakRSSBytes(pid int) (peak int64, withShared bool) {
	status, _ := proc.Of(pid, procfs.Proc.NewStatus)
	return int64(status.VmHWM), status.RssShmem > 0
}

func arguments(pid int) []string {
	words, _ := proc.Of(pid, procfs.Proc.CmdLine)
	return words
}

// CPU is the user and system time of one living process.
func CPU(pid int) time.Duration {
	s, _ := readStat(pid)
	return s.cpu
}

// RSSBytes is the memory of one process, or zero if that has ended. It leaves out shared memory, such as the builds that an agent has mapped.
func RSSBytes(pid int) int64 {
	status, _ := proc.Of(pid, procfs.Proc.NewStatus)
	return int64(status.VmRSS - status.RssShmem)
}

// MeterCores returns a function that says what percentage of all the computer's cores has been in use since.
func MeterCores() (busyPercent func() float64) {
	read := func() (idle, all float64) {
		stat, _ := proc.OfHost(procfs.FS.Stat)
		t := stat.CPUTotal
		idle = t.Idle + t.Iowait
		return idle, idle + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
	}
	idleBefore, allBefore := read()
	return func() float64 {
		idle, all := read()
		return 100 * (1 - (idle-idleBefore)/(all-allBefore))
	}
}
