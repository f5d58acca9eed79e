package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A round of "broken" runs where that has failed, which says nothing of the commit that joins it.
func TestARoundFreesNoCommitThatItHasNotRunWhereThatFailed(t *testing.T) {
	for _, region := range []string{"a", "b", "c"} {
		t.Run(region, func(t *testing.T) {
			w := newWorld(t)
			w.applyChange(func(s *api.Service) { s.Policy.Canary.GroupSize = 3 })
			w.failsOn = func(h *host, t tree) bool {
				return t.has("broken") && !t.has("half-fix") || t.has("half-fix") && h.Region == region
			}
			w.merge("broken a half-fix b")
			w.runFor(2 * time.Minute)
			if w.wantLive("a b", 0); w.Svc().CommitByID("half-fix").Trial.Freed != nil {
				t.Error("the commit was freed")
			}
		})
	}
}

// A group of two lacks one of the three regions. With only two canaries, the control may have been dealt the host that is needed.
func TestARoundGoesBeyondItsGroupToWhereAJoinedCommitFailed(t *testing.T) {
	for _, c := range []struct{ canaries, first, second int }{{6, 0, 2}, {6, 1, 2}, {6, 2, 1}, {2, 0, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorldOf(t, c.canaries)
			first, second := w.hosts[c.first].Region, w.hosts[c.second].Region
			w.failsWhen(func(t tree) bool { return t.has("broken") || t.has("half-fix") })
			w.merge("broken a half-fix b")
			w.wantLive("a b", time.Minute)
			w.failsOn = func(h *host, t tree) bool {
				return t.has("broken") && !t.has("half-fix") || t.has("half-fix") && (!t.has("broken") || h.Region == second)
			}
			w.watch = func() {
				w.Svc().CommitByID("broken").Trial.Regions, w.Svc().CommitByID("half-fix").Trial.Regions = []string{first}, []string{second}
			}
			w.Svc().CommitByID("broken").Trial.TriedWith = nil
			w.watch()
			w.runUntil("a round of both", func() bool {
				trial := w.Svc().CommitByID("broken").Trial
				return trial.Freed != nil || trial.TriedWith != nil
			})
			if w.Svc().CommitByID("half-fix").Trial.Freed != nil {
				t.Error("the commit was freed")
			}
		})
	}
}
