package rollout_test

import (
	"testing"
	"time"
)

func TestBugLC3ABuildThatTakesDownAWholeRackAtOnceSucceeds(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	killer := r.ship("killer")
	r.runUntilBaking(killer, 2)
	r.runFor(time.Second)
	r.kills = func(h *host, build string) bool { return is("killer")(h, build) && inOneRack(h) }
	r.wantNoSuccess(killer)
}
