package contain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A process is identified by its number and its start time, because numbers are used again.
type process struct {
	pid     int
	started string
}

// A status is what /proc/PID/stat says of a process.
type status struct {
	caught uint64 // the signals that it handles, with signal 1 in the lowest bit
	process
	parent, group int
	alive         bool // false for a zombie, and for a process that does not exist
}

// lacks counts the reads that have failed for lack of a file descriptor.
var lacks atomic.Uint64

// noteLack passes on the result of a read. A process that has ended gives an error too, and reads as nothing.
func noteLack[T any](result T, err error) T {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		lacks.Add(1)
	}
	return result
}

// completely calls list, and reports whether that cannot have missed a process for lack of a file descriptor.
func completely(list func() []int) (pids []int, complete bool) {
	before := lacks.Load()
	pids = list()
	return pids, lacks.Load() == before
}

func statusOf(pid int) status {
	// These are the positions after the name, which may hold any characters.
	const state, parent, group, threads, started, caught = 0, 1, 2, 17, 19, 31
	text := noteLack(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) <= caught {
		return status{}
	}
	s := status{process: process{pid, fields[started]}}
	s.parent, _ = strconv.Atoi(fields[parent])
	s.group, _ = strconv.Atoi(fields[group])
	s.caught, _ = strconv.ParseUint(fields[caught], 10, 64)
	// A process is shown as a zombie as soon as its first thread has ended, though others may still run.
	threadCount, _ := strconv.Atoi(fields[threads])
	s.alive = !strings.ContainsAny(fields[state], "ZX") || threadCount > 1
	return s
}

// withDescendants returns the living processes among the roots and their descendants, parents first.
func withDescendants(roots []process) (living []process) {
	seen := map[process]bool{}
	for queue := slices.Clone(roots); len(queue) > 0; queue = queue[1:] {
		if p := queue[0]; !seen[p] {
			seen[p] = true
			if found := identify(children(p.pid)); p.isAlive() {
				living, queue = append(living, p), append(queue, found...)
			}
		}
	}
	return living
}

// identify is for numbers that have only just been read. A search may take seconds on a busy host, and in that time a number can go to a stranger.
func identify(pids []int) (processes []process) {
	for _, pid := range pids {
		if s := statusOf(pid); s.alive {
			processes = append(processes, s.process)
		}
	}
	return processes
}

// findAll searches the whole host for living processes.
func findAll(matches func(pid int) bool) (found []process) {
	for _, pid := range numbersIn("/proc") {
		if matches(pid) {
			if s := statusOf(pid); s.alive && matches(pid) {
				found = append(found, s.process)
			}
		}
	}
	return stillAlive(found)
}

var kernelListsChildren = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/thread-self/children")
	return err == nil
})

func children(parent int) (pids []int) {
	if !kernelListsChildren() {
		return slices.DeleteFunc(numbersIn("/proc"), func(pid int) bool { return statusOf(pid).parent != parent })
	}
	for _, thread := range numbersIn(fmt.Sprintf("/proc/%d/task", parent)) {
		pids = append(pids, readPIDs(fmt.Sprintf("/proc/%d/task/%d/children", parent, thread))...)
	}
	return pids
}

// numbersIn lists the entries of a folder whose names are numbers.
func numbersIn(dir string) (numbers []int) {
	for _, entry := range noteLack(os.ReadDir(dir)) {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// readPIDs reads a list of processes. It leaves out zero, which stands for a process of another PID namespace.
func readPIDs(path string) (pids []int) {
	text := noteLack(os.ReadFile(path))
	for field := range strings.FieldsSeq(string(text)) {
		if pid, _ := strconv.Atoi(field); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (p process) isAlive() bool {
	now := statusOf(p.pid)
	return now.alive && now.process == p
}

// stillAlive returns the processes that have not ended.
func stillAlive(processes []process) []process {
	return slices.DeleteFunc(slices.Clone(processes), func(p process) bool { return !p.isAlive() })
}

func pidsOf(processes []process) (pids []int) {
	for _, p := range processes {
		pids = append(pids, p.pid)
	}
	return pids
}

// EldestChild returns the living child of a process that was started first, or zero.
func EldestChild(parent int) int {
	found := identify(children(parent))
	if len(found) == 0 {
		return 0
	}
	// Start times are decimal numbers of clock ticks.
	return slices.MinFunc(found, func(a, b process) int {
		return cmp.Or(cmp.Compare(len(a.started), len(b.started)), cmp.Compare(a.started, b.started), cmp.Compare(a.pid, b.pid))
	}).pid
}
