package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// newWorldWithNothingLive has a branch whose history Fleetwave has not seen.
func newWorldWithNothingLive(t *testing.T) *world {
	t.Parallel()
	canaries := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "h2", "h3", "h4", "h5", "h6"}}}}
	return worldOn(newRig(t, 9, &api.Policy{BakeMs: canaryBake.Milliseconds(), Canary: &api.Canaries{Hosts: canaries, GroupSize: 2}}))
}

func TestABadFirstCommitIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		merged, live string
		needs        map[string]string
		fails        func(tree) bool
	}{
		"the next are sound":  {merged: "bad a b", live: "a b"},
		"the next is bad too": {merged: "bad1 bad2 a b", live: "a b"},
		"the next needs it":   {merged: "bad a b", live: "b", needs: map[string]string{"a": "bad"}},
		"the next is its fix": {merged: "bad fix", live: "bad fix", fails: func(t tree) bool { return t.hasBad() && !t.has("fix") }},
		"the fault is older":  {merged: "a b c d e f fix", live: "a b c d e f fix", fails: func(t tree) bool { return !t.has("fix") }},
		"nothing works without it": {
			merged: "first a fix", live: "first a fix", needs: map[string]string{"fix": "first"},
			fails: func(t tree) bool { return !t.has("first") || !t.has("fix") },
		},
	} {
		for _, atBuild := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", at the build: ", atBuild), func(t *testing.T) {
				w, fails := newWorldWithNothingLive(t), tree.hasBad
				if w.needs = c.needs; c.fails != nil {
					fails = c.fails
				}
				w.failsWhen(func(t tree) bool { return !atBuild && fails(t) })
				w.failsToBuild = func(t tree) bool { return atBuild && fails(t) }
				w.mergeEvery(40*time.Second, c.merged)
				w.runUntil("a stable release", func() bool { return w.Svc().Stable() != nil })
				if w.wantLive(c.live, 3*time.Minute); len(w.reverted) > 0 && c.fails != nil {
					t.Errorf("%v have been reverted", w.reverted)
				}
			})
		}
	}
}

func TestABadFirstCommitIsHeldAfterABuildThatWasShippedByHand(t *testing.T) {
	w := newWorldWithNothingLive(t)
	wantSuccess(t, w.ending(w.ship("base")))
	w.mergeEvery(40*time.Second, "bad a b")
	w.wantInTheEnd("a b", "bad")
}

// There is no stable release to show that the outage is over, and no tree with the first commit can.
func TestAnOutageInTheTrialOfABadFirstCommitComesToAnEnd(t *testing.T) {
	for merged, live := range map[string]string{"bad a": "a", "bad a b": "a b", "bad1 bad2 a": "a"} {
		for _, lasts := range []time.Duration{10 * time.Second, 3 * time.Minute} {
			t.Run(fmt.Sprint(merged, " for ", lasts), func(t *testing.T) {
				w := newWorldWithNothingLive(t)
				w.merge(merged)
				w.runUntil("a round", func() bool { return w.Svc().Commit(1).GetTrial().GetOpen() != nil })
				outage := w.until(lasts)
				w.failsWhen(func(t tree) bool { return outage() || t.hasBad() })
				w.runUntil("an incident", w.inIncident)
				w.runUntil("a stable release", func() bool { return w.Svc().Stable() != nil })
				w.wantLive(live, 3*time.Minute)
			})
		}
	}
}
