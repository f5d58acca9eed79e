package rollout_test

import (
	"testing"
	"time"
)

// A mirror that the CI uses spoils every new build. The parent would fail too if it were built again, but nobody can be asked for that.
func TestBugT4ASpoiltBuildFromCIGetsItsSoundCommitReverted(t *testing.T) {
	r := newCIRig(t)
	r.crashes = is("sound")
	r.Merge("sound")
	r.publish("sound")
	if r.runFor(10 * time.Minute); r.revertsWanted() != nil {
		t.Errorf("%v is to be reverted, although its parent was not built again", r.revertsWanted())
	}
}
