package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The build of a lacks its parent, which a later commit reverts. That the parent succeeds then says nothing against a.
func TestACommitIsNotComparedWithAParentThatItsBuildLacks(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool {
		return t.has("broken") && !t.has("fix") && !t.has("mend") && !w.isCanary(h)
	}
	w.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
	w.merge("broken fix")
	w.runFor(time.Minute)
	w.merge("a")
	w.push(&api.Commit{Id: "revert-fix", Reverts: []string{"fix"}})
	w.runFor(time.Minute)
	w.ending(w.ship("base broken a"))
	w.merge("mend")
	w.runFor(time.Minute)
	w.ending(w.ship("base broken a mend"))
	w.ending(w.ship("base broken fix"))
	if because := w.Svc().CommitByID("a").CulpritBecause; because != "" {
		t.Error("a was named: ", because)
	}
}
