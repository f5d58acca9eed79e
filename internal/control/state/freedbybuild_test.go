package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFreedCommitShipsInABuildThatIsShippedByItsID(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Merge("feature", "later")
	l.Built("later")
	l.Must(holdOrder("feature"))
	l.Finish("builder-a", &api.FinishCommitRequest{Commit: "later", Build: l.Publish("later alone")})
	shipByTrain(l, "later")
	l.Must(freeOrder("feature"))
	shipped(l, "later")
	if stable := l.Svc().Stable(); stable.Commit != "later" || len(stable.Without) > 0 {
		t.Fatalf("the stable release is %v", stable)
	}
	if l.Svc().CommitByID("feature").ShippedIn != l.Svc().Stable().Rollout {
		t.Error("the freed commit is live, and has not shipped")
	}
	for _, e := range l.Svc().Line() {
		if e.Waits {
			t.Errorf("the train may yet ship %s, and undo what came after it", e.Id)
		}
	}
}
