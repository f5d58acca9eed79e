package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// withManySuccesses returns a rig, and the ids of its releases that are older than the good ones, oldest first.
func withManySuccesses(t *testing.T) (r *rig, old []string) {
	r = newRig(t, 12, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
	for i := range 25 {
		shipped := r.ship(fmt.Sprint("v", i))
		r.ending(shipped)
		old = append(old, shipped.Release.Id)
	}
	r.runFor(time.Second) // for the last goal to be published
	return r, old[:20]
}

// leaveBehind has each host ask for its releases for as long as the goal does not name them.
func (r *rig) leaveBehind(asks map[uint32][]string) {
	r.lie = func(a *api.Aggregate) {
		for host, releases := range asks {
			for _, id := range releases {
				if !slices.Contains(r.goal.OlderGood, id) {
					fact := &api.Fact{Kind: api.Fact_KIND_LEFT_BEHIND, Subject: id}
					a.Facts = append(a.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(roaring.BitmapOf(host))})
				}
			}
		}
	}
}

func (r *rig) wantNamed(id string, within time.Duration) {
	r.T.Helper()
	for end := r.Time + within; !slices.Contains(r.goal.OlderGood, id); r.step() {
		if r.Time > end {
			r.T.Fatalf("release %.8s has not been named within %v", id, within)
		}
	}
}

func TestOneHostCannotKeepTheGoalChanging(t *testing.T) {
	r, old := withManySuccesses(t)
	r.leaveBehind(map[uint32][]string{1: old})
	goals := map[uint64]bool{}
	r.afterStep = func() { goals[r.goal.Epoch] = true }
	if r.runFor(25 * time.Minute); len(goals) > 7 {
		t.Errorf("there were %d goals in 25 minutes", len(goals))
	}
}

func TestOneHostCannotKeepAnothersOldReleaseOutOfTheGoal(t *testing.T) {
	r, old := withManySuccesses(t)
	r.leaveBehind(map[uint32][]string{1: old[1:]})
	r.runFor(2 * time.Minute)
	r.leaveBehind(map[uint32][]string{1: old[1:], 2: old[:1]})
	r.wantNamed(old[0], 12*time.Second)
}

// A host keeps two good builds. It asks for the second if the first fails, and again for one whose turn has ended.
func TestAHostIsHeardForBothOfItsBuildsAgainAndAgain(t *testing.T) {
	r, old := withManySuccesses(t)
	for range 2 {
		for _, id := range old[:2] {
			r.leaveBehind(map[uint32][]string{1: {id}})
			r.wantNamed(id, 12*time.Second)
		}
		for i, id := range old[2:10] {
			r.leaveBehind(map[uint32][]string{uint32(2 + i): {id}})
			r.wantNamed(id, 12*time.Second)
		}
		if slices.Contains(r.goal.OlderGood, old[1]) {
			t.Fatal("its turn has not ended")
		}
	}
}
