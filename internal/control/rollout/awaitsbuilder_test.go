package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestABuildThatAwaitsItsBuilderIsTriedOnlyOnce(t *testing.T) {
	for _, id := range []string{"good", "bad"} {
		t.Run(id, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.crashes = is("bad")
			r.Merge(id)
			r.Must(&api.Command{Kind: &api.Command_RegisterBuild{
				RegisterBuild: &api.RegisterBuildRequest{Build: r.Publish(id), SizeBytes: 1, Commit: id, Attempt: 1},
			}})
			if r.runFor(10 * canaryBake); len(r.runsOf(id)) != 1 {
				t.Errorf("it has had %d runs", len(r.runsOf(id)))
			}
			if r.Built(id); id == "good" {
				r.untilShipped(id)
			} else {
				r.settle(id)
			}
		})
	}
}
