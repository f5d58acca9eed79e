package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestABadMergeThatRevertsItsOwnCommitIsLeftOut(t *testing.T) {
	w := newWorld(t)
	w.push(&api.Commit{Id: "bad", Merged: []string{"undo-debug", "debug"}, Reverts: []string{"debug"}})
	w.merge("sound")
	w.wantLive("sound", 2*time.Minute)
}

func TestACulpritThatIsLandedAgainByARevertIsLeftOut(t *testing.T) {
	w := newWorld(t)
	w.merge("bad first")
	w.wantInTheEnd("first", "bad")
	w.push(&api.Commit{Id: "bad-again", Reverts: []string{"revert-bad"}})
	w.merge("sound")
	w.wantLive("first sound", 2*time.Minute)
}

func TestARefusedRevertIsTriedAgainAfterALostRound(t *testing.T) {
	w := newWorld(t)
	w.afterStep = w.build
	w.merge("bad sound")
	isHandedOut := func() bool { return w.leader.ClaimRevert(w.Stamp(), "builder-a") != nil }
	for range 2 {
		for end := w.Time + time.Hour; !isHandedOut(); w.step() {
			if w.Time > end {
				t.Fatalf("no builder gets the revert: %s", w.explain("bad"))
			}
		}
		refused := &api.FinishRevertRequest{Culprit: "bad", Refusal: "the disk is full"}
		if w.Must(&api.Command{By: "builder-a", Kind: &api.Command_FinishRevert{FinishRevert: refused}}); isHandedOut() {
			t.Fatal("the revert is tried again at once")
		}
	}
}
