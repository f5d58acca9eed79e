package machine

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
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
	began string
}

type stat struct {
	processID processID
	state     string
	parent    int
	cpu       time.Duration
}

func readStat(pid int) (s stat, ok bool) {
	// These are the positions after the name, which may hold anything.
	const state, parent, user, system, began = 0, 1, 11, 12, 19
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	if len(fields) <= began {
		return s, false
	}
	s = stat{processID: processID{pid, fields[began]}, state: fields[state]}
	s.parent, _ = strconv.Atoi(fields[parent])
	for _, field := range []int{user, system} {
		ticks, _ := strconv.ParseInt(fields[field], 10, 64)
		s.cpu += time.Duration(ticks) * tick
	}
	return s, true
}

// Follow returns a function that reports whether a process is still alive, even if its PID is used again.
func Follow(pid int) (alive func() bool) {
	first, _ := readStat(pid)
	return func() bool {
		s, ok := readStat(pid)
		return ok && s.processID == first.processID && s.state != "Z"
	}
}

// memoryBytes reads one of the sizes in a process's status.
func memoryBytes(pid int, field string) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), field+":")
	var kib int64
	fmt.Sscan(rest, &kib)
	return kib << 10
}

// CPU is the user and system time of one living process.
func CPU(pid int) time.Duration {
	s, _ := readStat(pid)
	return s.cpu
}

// RSSBytes is the memory of one process, or zero if that has ended.
func RSSBytes(pid int) int64 { return memoryBytes(pid, "VmRSS") }

// MeterCores returns a function that says what percentage of all the computer's cores has been in use since.
func MeterCores() (busyPercent func() float64) {
	read := func() (idle, all float64) {
		const idleField, waitField, fields = 3, 4, 8
		text, _ := os.ReadFile("/proc/stat")
		words := strings.Fields(string(text))
		for i := 0; i < fields && i+1 < len(words); i++ {
			ticks, _ := strconv.ParseFloat(words[i+1], 64)
			if all += ticks; i == idleField || i == waitField {
				idle += ticks
			}
		}
		return idle, all
	}
	idleBefore, allBefore := read()
	return func() float64 {
		idle, all := read()
		return 100 * (1 - (idle-idleBefore)/(all-allBefore))
	}
}

// Awaited is the total time in which some thread of the computer has waited for a resource, which is "cpu" or "io". It is zero
// on a kernel that does not count that.
func Awaited(resource string) time.Duration {
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	_, rest, _ := strings.Cut(string(text), "total=")
	var microseconds time.Duration
	fmt.Sscan(rest, &microseconds)
	return microseconds * time.Microsecond
}
