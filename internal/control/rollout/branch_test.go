package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestATipWaitsForAsLongAsItTakesAndShowsItsOrder(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("live")
	r.Merge("sound")
	r.runFor(time.Second)
	r.observe(&api.ObserveCommitsRequest{After: "sound", Doubted: true, Tip: "live"})
	r.Built("sound")
	r.runFor(10 * time.Minute)
	const order = "`fleetwave accept live --service "
	if c := r.Svc().CommitByID("sound"); c.Dropped || c.Shipped != nil {
		t.Fatalf("the commit is %v", c)
	}
	for _, shown := range []string{r.waitingFor(), r.whereIs("sound").Explanation, r.whereIs("live").Explanation} {
		if !strings.Contains(shown, order) {
			t.Errorf("the wait is shown as %q", shown)
		}
	}
	r.readBranch(0)
	r.untilShipped("sound")
}

func TestWhereNamesANeedThatHoldsNothingBack(t *testing.T) {
	r := newRig(t, 3, nil)
	r.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "dependant", UnknownNeeds: []string{"#12"}}}})
	if why := r.whereIs("dependant").Explanation; !strings.Contains(why, `Depends-On names "#12"`) {
		t.Errorf("it says %q", why)
	}
}
