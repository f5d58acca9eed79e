package buildqueue_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheJobThatHasDoneLeastMakesRoom(t *testing.T) {
	l := statetest.New(t, 3, nil)
	q := buildqueue.New(l.State, 0, func(string) bool { return false })
	l.Merge("a", "b", "c")
	var jobs []string
	pass := func() (yielded string) {
		l.Time += 2 * time.Second
		for _, job := range jobs {
			if !q.ExtendClaim(l.Stamp(), "builder", statetest.ServiceName, job) {
				yielded += job
			}
		}
		return yielded
	}
	for range 3 {
		jobs = append(jobs, q.Claim(l.Stamp(), "builder").Job)
		pass()
	}
	l.Merge("head")
	if yielded := pass(); yielded != jobs[2] {
		t.Errorf("of the jobs %v, %q made room", jobs, yielded)
	}
}
