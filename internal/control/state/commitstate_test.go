package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

type noActivity struct{}

func (noActivity) IsBuilding(*api.Commit) bool { return false }
func (noActivity) NextIsUntried() bool         { return false }
func (noActivity) LacksHosts() bool            { return false }

func TestTheCommitsUnderATipThatARestoreHasLostAreUnknown(t *testing.T) {
	l := New(t, 3, nil)
	ship := func(ids ...string) {
		l.Merge(ids...)
		l.Built(ids[len(ids)-1])
		tip := l.Svc().CommitByID(ids[len(ids)-1])
		r := l.Must(l.Svc().Departure(&api.Pick{Seq: tip.Seq})).Rollout
		l.Must(open(r, 0))
		l.Must(succeed(r, 3))
	}
	ship("base")
	last := restoredAfter(l, func() { ship("below", "lost") })
	l.Must(keepOf(last, &api.KeepRequest{Thaw: true}))

	l.Time += time.Second
	l.Merge("below", "replacement")
	l.Time += time.Minute
	l.Merge("later")
	for id, want := range map[string]string{"base": "live", "below": "unknown", "replacement": "unknown", "later": "waiting"} {
		if got := l.Svc().StateOf(l.Svc().CommitByID(id), noActivity{}); got.Stage != want {
			t.Errorf("%s is %v, and not %s", id, got, want)
		}
	}
}
