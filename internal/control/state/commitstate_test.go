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
	// The lost tip's build is new, or has the bytes of one that the backup knows, as that of a revert may.
	for lostBuild, base := range map[string]string{"new": "live", "base": "unknown"} {
		l := New(t, 3, nil)
		ship := func(build string, ids ...string) {
			l.Merge(ids...)
			tip := ids[len(ids)-1]
			l.BuiltAs(tip, build)
			r := l.Must(l.Svc().Departure(&api.Pick{Seq: l.Svc().CommitByID(tip).Seq})).Rollout
			l.Must(open(r, 0))
			l.Must(succeed(r, 3))
		}
		ship("base", "base")
		last := restoredAfter(l, func() { ship("other", "other"); ship(lostBuild, "below", "lost") })
		l.Must(keepOf(last, &api.KeepRequest{Thaw: true}))

		l.Time += time.Second
		l.Merge("other", "below", "replacement")
		l.Time += time.Minute
		l.Merge("later")
		for id, want := range map[string]string{"base": base, "below": "unknown", "replacement": "unknown", "later": "waiting"} {
			if got := l.Svc().StateOf(l.Svc().CommitByID(id), noActivity{}); got.Stage != want {
				t.Errorf("with the build %s, %s is %v, and not %s", lostBuild, id, got, want)
			}
		}
	}
}
