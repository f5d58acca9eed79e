package state

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestADryRunCannotChangeABarOfTheRealState(t *testing.T) {
	bar := &api.Bar{Build: "bad"}
	svc := newService(&api.ServiceRecord{Spec: &api.Service{}, Bars: []*api.Bar{bar}, Stages: []*api.StageRecord{{}}})
	svc.copyFor(&api.Command{}).Barred("bad").ProvedBy = []string{"host-1"}
	if len(bar.ProvedBy) > 0 {
		t.Errorf("the real bar is now proved by %v", bar.ProvedBy)
	}
}
