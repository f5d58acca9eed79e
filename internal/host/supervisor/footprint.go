package supervisor

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A host has a supervisor for each service, and most of them only check health. Such a supervisor keeps to one processor and a tight heap.
// One that has begun to work takes all that it is allowed. See journal/idle-host.md.

const (
	// A supervisor is busy while it uses more than one part in busyShare of a core, and for busyLasts afterwards.
	busyShare, busyLasts = 20, time.Minute
	// In less than shortestReview, one health check could look like work.
	shortestReview = 400 * time.Millisecond
	// busyGCPercent lets the heap reach 16 MB before it is collected. The http front keeps little and discards much, so with
	// Go's default it would collect dozens of times a second.
	busyGCPercent, idleGCPercent = 400, 25
)

// maxProcsEnv has the agent's own GOMAXPROCS, if that is set.
const maxProcsEnv = "MAX_PROCS"

func allowedProcessors() string {
	if allowed, inherited := os.LookupEnv(maxProcsEnv); inherited {
		return allowed
	}
	return os.Getenv("GOMAXPROCS")
}

// idleEnv makes a process start with an idle supervisor's footprint. Go never gives back all that it has set up for further processors.
func idleEnv() []string {
	return []string{"GOMAXPROCS=1", "GOGC=" + strconv.Itoa(idleGCPercent), maxProcsEnv + "=" + allowedProcessors()}
}

// successorEnv leaves it to a successor to shrink, since one of an earlier version would never grow again.
func successorEnv() []string { return []string{"GOMAXPROCS=" + allowedProcessors()} }

// beginIdle shrinks a supervisor that was started without idleEnv.
func beginIdle() {
	if _, isIdle := os.LookupEnv(maxProcsEnv); !isIdle {
		runtime.GOMAXPROCS(1)
		debug.SetGCPercent(idleGCPercent)
	}
}

// A footprint follows how much of a processor this process uses.
type footprint struct {
	at, used  time.Duration // at the last review
	busyUntil time.Duration // zero while it is idle
	set       func(busy bool)
}

func (f *footprint) review(now, used time.Duration) {
	if now-f.at < shortestReview {
		return
	}
	wasBusy := f.busyUntil != 0
	if (used-f.used)*busyShare > now-f.at {
		f.busyUntil = now + busyLasts
	} else if now >= f.busyUntil {
		f.busyUntil = 0
	}
	f.at, f.used = now, used
	if busy := f.busyUntil != 0; busy != wasBusy {
		f.set(busy)
	}
}

func setFootprint(busy bool) {
	if !busy {
		runtime.GOMAXPROCS(1)
		debug.SetGCPercent(idleGCPercent)
		debug.FreeOSMemory()
		return
	}
	debug.SetGCPercent(busyGCPercent)
	if allowed, _ := strconv.Atoi(allowedProcessors()); allowed > 0 {
		runtime.GOMAXPROCS(allowed)
	} else {
		runtime.SetDefaultGOMAXPROCS()
	}
}

func processorTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}
