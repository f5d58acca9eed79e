package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFixWhoseFirstBuildFailsShipsAlthoughItsParentIsBarred(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !t.has("fix") && !w.isCanary(h) }
	w.merge("heavy")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	builds := 0
	w.failsToBuild = func(tree) bool { builds++; return builds == 1 }
	w.merge("fix")
	w.wantLive("heavy fix", 5*time.Minute)
}

// Every tree without "broken" has the fault that a wave has shown, so none can be a control on hosts.
func TestTheFixOfABrokenBuildIsTriedAlthoughEveryControlIsBarred(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !t.has("fix") && !w.isCanary(h) }
	w.failsToBuild = func(t tree) bool { return t.has("broken") && !t.has("fix") }
	w.merge("heavy")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("broken")
	w.runUntil("a round", func() bool { return w.Svc().CommitByID("broken").Trial.GetLast() != nil })
	w.push(&api.Commit{Id: "more", DependsOn: []string{"broken"}})
	w.runUntil("a hold", func() bool { return w.Svc().CommitByID("broken").Trial.GetHeld() != nil })
	w.push(&api.Commit{Id: "fix", DependsOn: []string{"heavy", "broken"}})
	w.wantLive("heavy broken more fix", 5*time.Minute)
}
