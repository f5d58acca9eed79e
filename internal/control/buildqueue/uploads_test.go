package buildqueue_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBuildersTakeTurnsAtTheStoresNewestFirst(t *testing.T) {
	canaries := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	l := statetest.New(t, 3, &api.Policy{Canary: &api.Canaries{Hosts: canaries}})
	l.Must(&api.Command{Kind: &api.Command_GroupCanaries{
		GroupCanaries: &api.GroupCanaries{Groups: [][]byte{fleet.EncodeHosts(roaring.BitmapOf(1))}},
	}})
	q := buildqueue.New(l.State, 0, func(string) bool { return false })
	mustWait := func(commit string) bool {
		q.ExtendClaim(l.Stamp(), "builder-"+commit, statetest.ServiceName, commit)
		return q.MustWaitToUpload(l.Stamp(), statetest.ServiceName, commit)
	}

	l.Merge("timed", "a", "b", "older", "newer")
	l.Time += time.Second
	mustWait("timed")
	l.Time += time.Second
	l.Built("timed")
	if mustWait("a") || mustWait("b") || !mustWait("older") || !mustWait("newer") {
		t.Fatal("two uploads should run at once, and no more")
	}
	l.Time += 900 * time.Millisecond
	l.Broke("a")
	if !mustWait("older") || mustWait("newer") {
		t.Error("the newest commit did not get the free turn")
	}
	for began := l.Time; mustWait("b") || mustWait("newer") || mustWait("older"); l.Time += time.Second {
		if l.Time > began+time.Minute {
			t.Fatal("uploads that hang keep another waiting for ever")
		}
	}
}
