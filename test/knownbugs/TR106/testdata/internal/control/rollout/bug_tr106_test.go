package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The monitoring keeps its data for a day, and the commit that is rolled back has been live for two.
func TestBugTR106ABuildShippedByHandIsComparedWithATimeOfWhichNoDataIsLeft(t *testing.T) {
	r := newGaugeRig(t, byCommand, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Old.AsOfUnixMs != 0 && fleet.Millis(r.Stamp().WallUnixMs-q.Old.AsOfUnixMs) > 24*time.Hour {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.land("bad")
	r.untilShipped("bad")
	r.runFor(time.Minute)
	r.Time += 48 * time.Hour
	r.runFor(time.Minute)
	r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: r.Svc().Latest().Id}}})
	r.runUntil("the withdrawal", func() bool { return r.Svc().Stable().Commit == "c1" })
	r.Merge("fix")
	r.Must(thawOrder())
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	wantSuccess(t, r.ending(r.ship("by hand")))
}
