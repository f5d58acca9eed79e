package store

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAStoreWantsRoomForTenOfItsLargestBuild(t *testing.T) {
	catalogue := &api.Catalogue{Builds: []*api.CatalogueEntry{{Stage: &api.Stage{SizeBytes: 5}}, {Stage: &api.Stage{SizeBytes: 100}}}}
	if !isShortOfRoom(999, catalogue) || isShortOfRoom(1000, catalogue) || isShortOfRoom(0, nil) {
		t.Error("the reserve is not 1000 bytes")
	}
}
