package statusapi

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheFleetsTimeIsTheNewLeadersEvenIfItsFirstMessageHasNoStatus(t *testing.T) {
	const hourMs = 3600_000
	b := New()
	b.Heard()
	b.Put([]*api.ServiceStatus{{Service: "app", At: &api.Stamp{FleetMs: 2 * hourMs}}})
	b.Reset(nil)
	b.Put([]*api.ServiceStatus{{Service: "app", At: &api.Stamp{FleetMs: hourMs}}})
	if got, err := b.GetStatus(t.Context(), &api.StatusRequest{}); err != nil || got.FleetMs >= 2*hourMs {
		t.Errorf("the answer is %v, %v", got, err)
	}
}
