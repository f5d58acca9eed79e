package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAGateKnowsOfASecondRevertAndOfOneThatIsLeftOut(t *testing.T) {
	for name, play := range map[string]func(*rig){
		"a second revert": func(r *rig) {
			r.mergeRevert("tip", "undo")
			r.Built("tip")
			r.untilShipped("tip")
			r.mergeRevert("undo-again", "harm")
		},
		"a held revert": func(r *rig) {
			r.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: "undo", Reason: "not yet"}}})
			r.land("tip")
			r.untilShipped("tip")
		},
	} {
		r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
		r.applyChange(func(s *api.Service) { s.Source.Hold = true })
		r.shipEach("harm")
		r.mergeRevert("undo", "harm")
		play(r)
		if r.runFor(3 * time.Minute); r.Svc().StableIn(2).Commit != "base" {
			t.Errorf("after %s, the last stage runs %s", name, r.Svc().StableIn(2).Commit)
		}
	}
}
