package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The floor's commit may be the fix for the rollback, and git cannot apply it without one that an operator holds.
func TestAFaultThatWasRolledBackWaitsForAFixThatNeedsAHeldCommit(t *testing.T) {
	for name, held := range map[string][]string{"the fix is the newest": {"slow"}, "a newer one is held too": {"slow", "last"}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.needs = map[string]string{"fix": "slow"}
			w.merge("fault")
			w.wantLive("fault", time.Minute)
			w.order(rollbackOrder())
			w.wantLive("", time.Minute)
			w.merge("other slow fix")
			for _, id := range held {
				if w.Svc().CommitByID(id) == nil {
					w.merge(id)
				}
				w.hold(id)
			}
			w.Must(thawOrder())
			w.runFor(time.Minute)
			w.wantLive("", 0)
			w.free("slow")
			w.wantLive("fault other slow fix", time.Minute)
		})
	}
}

func TestACommitThatIsLiveWithoutATrainIsNeverLeftOut(t *testing.T) {
	for name, makeLive := range map[string]func(*world){
		"an operator has shipped its build": func(w *world) {
			w.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
			w.merge("a")
			w.runFor(10 * time.Second)
			w.ending(w.ship("base a"))
			w.Must(thawOrder())
		},
		"a force push has wound the branch back to it": func(w *world) {
			w.merge("a b")
			w.wantLive("a b", time.Minute)
			w.merged = w.merged[:2]
			w.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "base", Commits: []*api.Commit{{Id: "a"}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			makeLive(w)
			if w.Do(&api.Command{Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: "a", Reason: "it is slow"}}}).Err == nil {
				t.Error("a live commit was held")
			}
			w.merge("c")
			w.wantLive("a c", time.Minute)
		})
	}
}

// The rollout has the commit and its revert, so no host runs the commit. It must not count as live once the revert has gone.
func TestAForcePushThatDropsARollingRevertShipsNoHeldCommit(t *testing.T) {
	w := newWorld(t)
	w.merge("a slow")
	w.hold("slow")
	w.push(&api.Commit{Id: "revert-slow", Reverts: []string{"slow"}})
	w.runUntil("the revert's rollout", func() bool { return w.Svc().Running().GetRelease().GetCommit() == "revert-slow" })
	w.merged = []string{"base", "a", "slow", "b"}
	w.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "slow", Commits: []*api.Commit{{Id: "b"}}})
	w.wantLive("a b", time.Minute)
	w.free("slow")
	w.wantLive("a slow b", time.Minute)
}

// An outage fails the first rounds of the sound commit, one without its dependant included. From then on only the dependant is at fault.
func TestASoundCommitIsNotRevertedForTheFaultOfOneThatNeedsIt(t *testing.T) {
	w := newWorld(t)
	w.needs = map[string]string{"bad": "a"}
	w.failsWhen(func(t tree) bool {
		return t.hasBad() || t.has("a") && len(w.Svc().CommitByID("a").Trial.GetTriedWith()) == 0 && w.Time < 5*time.Minute
	})
	w.merge("a bad")
	w.wantInTheEnd("a", "bad")
}
