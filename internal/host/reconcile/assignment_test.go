package reconcile

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestOnlyAnAssignmentsOwnHostsFetchItsBuilds(t *testing.T) {
	stable := &api.Release{Id: "A", Build: "A"}
	goal := &api.Goal{Epoch: 1, Stable: stable, Assignments: []*api.Assignment{{
		Hosts: fleet.EncodeHosts(roaring.BitmapOf(1)), Release: &api.Release{Id: "B", Build: "B"}, Fallback: stable,
		Stage: []*api.Stage{{Build: "C"}},
	}}}
	for number, want := range map[uint32]string{1: "[B C]", 2: "[A]"} {
		var builds []string
		for _, stage := range New(0, Config{Host: &api.Node{Number: number}}, &api.HostMemory{}, goal).Wants() {
			builds = append(builds, stage.Build)
		}
		if fmt.Sprint(builds) != want {
			t.Errorf("host %d fetches %v, want %s", number, builds, want)
		}
	}
}
