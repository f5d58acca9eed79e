package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
)

// heavyWorld has shipped a and b around "heavy", which fails only on counted hosts, and only without "fix".
func heavyWorld(t *testing.T) *world {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !t.has("fix") && !w.isCanary(h) }
	w.merge("a heavy b")
	w.wantLive("a b", 5*time.Minute)
	return w
}

func TestACulpritThatOnlyWavesShowIsHeldAndTriedSeldom(t *testing.T) {
	w := heavyWorld(t)
	if why := w.whereIs("heavy").Explanation; !strings.Contains(why, "likely culprit") || !strings.Contains(why, "Only waves") {
		t.Errorf("`where` says %q", why)
	}
	bars := len(w.Svc().Bars)
	w.merge("c")
	w.wantLive("a b c", time.Minute)
	if w.runFor(judge.WavePause - 3*time.Minute); len(w.Svc().Bars) != bars {
		t.Fatalf("it has had another rollout already: %v", w.Svc().Bars)
	}
	w.runFor(5 * time.Minute)
	w.merge("d")
	if w.wantLive("a b c d", time.Minute); len(w.Svc().Bars) != bars+1 || !w.Entry("heavy").HeldByWaves() || w.reverted != nil {
		t.Errorf("after the pause the bars are %v, and %v were reverted", w.Svc().Bars, w.reverted)
	}
}

func TestACommitThatWavesHaveHeldShipsWithItsFix(t *testing.T) {
	t.Run("at once if that needs it", func(t *testing.T) {
		w := heavyWorld(t)
		w.push(&api.Commit{Id: "fix", DependsOn: []string{"heavy"}})
		w.wantLive("a heavy b fix", time.Minute)
	})
	t.Run("after the pause otherwise", func(t *testing.T) {
		w := heavyWorld(t)
		w.merge("fix")
		w.wantLive("a heavy b fix", judge.WavePause+time.Minute)
	})
}

func TestADependantThatIsNoFixCostsOneRollout(t *testing.T) {
	w := heavyWorld(t)
	bars := len(w.Svc().Bars)
	w.push(&api.Commit{Id: "more", DependsOn: []string{"heavy"}})
	for _, id := range []string{"c", "d", "e"} {
		w.runFor(time.Minute)
		w.merge(id)
	}
	if w.wantLive("a b c d e", time.Minute); len(w.Svc().Bars) != bars+1 {
		t.Errorf("the bars are %v", w.Svc().Bars)
	}
}

func TestALossInAWaveIsNotOneOfTheTwoThatARevertTakes(t *testing.T) {
	w := heavyWorld(t)
	w.failsOn = func(_ *host, t tree) bool { return t.has("heavy") }
	w.merge("c")
	w.runUntil("its revert", func() bool { return w.reverted != nil })
	if trial := w.Svc().CommitByID("heavy").Trial; trial.Losses < 3 {
		t.Errorf("its trial is %v", trial)
	}
}

func TestOneOutageInAWaveHasNobodyHeld(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("a") && !t.has("b") && !w.isCanary(h) }
	w.merge("a")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("b")
	if w.wantLive("a b", 2*time.Minute); w.Svc().CommitByID("a").Trial.GetLosses() > 0 {
		t.Errorf("its trial is %v", w.Svc().CommitByID("a").Trial)
	}
}

func TestASoundCommitDoesNotWaitForTheFixOfAFaultThatOnlyWavesShow(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.hasBad() && !w.isCanary(h) }
	w.merge("bad")
	w.runUntil("its bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("sound")
	w.wantLive("sound", 30*time.Minute)
}
