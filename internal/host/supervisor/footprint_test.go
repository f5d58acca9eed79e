package supervisor

import (
	"slices"
	"testing"
	"time"
)

func TestASupervisorGrowsAtOnceAndShrinksAfterAQuietMinute(t *testing.T) {
	var now, used time.Duration
	type change struct {
		at   time.Duration
		busy bool
	}
	var changes []change
	f := footprint{set: func(busy bool) { changes = append(changes, change{now, busy}) }}
	work := func(seconds int, each time.Duration) {
		for range seconds {
			now, used = now+time.Second, used+each
			f.review(now, used)
		}
	}
	work(10, 5*time.Millisecond)
	work(5, 200*time.Millisecond)
	work(30, 0)
	work(1, time.Second)
	work(100, 5*time.Millisecond)
	if want := []change{{11 * time.Second, true}, {106 * time.Second, false}}; !slices.Equal(changes, want) {
		t.Errorf("the changes were %v, and should be %v", changes, want)
	}
}

func TestASuccessorIsAllowedTheAgentsProcessors(t *testing.T) {
	t.Setenv("GOMAXPROCS", "3")
	if first := idleEnv(); !slices.Contains(first, maxProcsEnv+"=3") {
		t.Errorf("a supervisor gets %v", first)
	}
	t.Setenv("GOMAXPROCS", "1")
	t.Setenv(maxProcsEnv, "3")
	if next := successorEnv(); !slices.Equal(next, []string{"GOMAXPROCS=3"}) {
		t.Errorf("its successor gets %v", next)
	}
}
