package state

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestADryRunCannotChangeABarOfTheRealState(t *testing.T) {
	bar := &api.Bar{Build: "bad"}
	s := New()
	svc := s.newService()
	svc.editTrack().Follow(&api.ServiceRecord{Spec: &api.Service{}, Bars: []*api.Bar{bar}, Stages: []*api.StageRecord{{}}}, true)
	_, scratch := s.copyFor(svc, &api.Command{})
	scratch.Barred("bad").Reason = "another"
	if bar.Reason != "" {
		t.Errorf("the real bar now has the reason %q", bar.Reason)
	}
}
