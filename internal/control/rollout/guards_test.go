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
