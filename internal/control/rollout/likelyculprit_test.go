package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestACommitIsNotNamedForTheFaultOfOneThatIsRevertedLater(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !w.isCanary(h) }
	w.watch = func() {
		if because := w.Svc().CommitByID("a").GetCulpritBecause(); because != "" {
			t.Fatal("a was named: ", because)
		}
	}
	w.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
	w.merge("heavy a")
	w.push(&api.Commit{Id: "revert-heavy", Reverts: []string{"heavy"}})
	w.runFor(time.Minute)
	w.ending(w.ship("base heavy a"))
	w.ending(w.ship("base a"))
	w.wantLive("a", 0)
}

func TestACommitIsNotNamedForTheFaultOfOneThatReturnsWithIt(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !w.isCanary(h) }
	w.merge("heavy a")
	w.hold("heavy")
	w.wantLive("a", time.Minute)
	w.merge("b")
	w.free("heavy")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	if because := w.Svc().CommitByID("b").CulpritBecause; because != "" {
		t.Error("b was named: ", because)
	}
}

// A fault comes back when its fix is reverted by hand, wherever the train then is.
func TestNoSoundCommitIsNamedForAFaultWhoseFixWasReverted(t *testing.T) {
	for _, onCanaries := range []bool{false, true} {
		for _, after := range []time.Duration{0, 10 * time.Second, 20 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(onCanaries, after), func(t *testing.T) {
				w := newWorld(t)
				w.failsOn = func(h *host, t tree) bool { return t.has("broken") && !t.has("fix") && (onCanaries || !w.isCanary(h)) }
				w.watch = func() {
					for _, id := range []string{"a", "b", "c"} {
						if because := w.Svc().CommitByID(id).GetCulpritBecause(); because != "" {
							t.Fatal(id, " was named: ", because)
						}
					}
				}
				w.merge("broken fix a")
				w.runFor(after)
				w.merge("b")
				w.push(&api.Commit{Id: "revert-fix", Reverts: []string{"fix"}})
				w.merge("c")
				w.runFor(3 * time.Minute)
			})
		}
	}
}
