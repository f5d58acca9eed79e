package state

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

func TestADryRunCannotChangeABarOfTheRealState(t *testing.T) {
	bar := &api.Bar{Build: "bad"}
	svc := &Service{
		ServiceRecord: &api.ServiceRecord{Bars: []*api.Bar{bar}}, bars: map[barKey]*api.Bar{{build: "bad"}: bar},
		members: roaring.New(), canaries: roaring.New(),
	}
	svc.copyFor(&api.Command{}).Barred("bad").ProvedBy = []string{"host-1"}
	if len(bar.ProvedBy) > 0 {
		t.Errorf("the real bar is now proved by %v", bar.ProvedBy)
	}
}
