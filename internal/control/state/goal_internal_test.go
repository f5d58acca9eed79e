package state

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestADryRunCannotChangeABarOfTheRealState(t *testing.T) {
	bar := &api.Bar{Build: "bad"}
	svc := newService(&api.ServiceRecord{Spec: &api.Service{}, Bars: []*api.Bar{bar}, Stages: []*api.StageRecord{{}}})
	svc.copyFor(&api.Command{}).Barred("bad").Reason = "another"
	if bar.Reason != "" {
		t.Errorf("the real bar now has the reason %q", bar.Reason)
	}
}
