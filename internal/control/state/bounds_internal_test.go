package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const commitEvery = 24 * time.Hour / 5000

func TestAWebhookWaitsADayAt5000ADay(t *testing.T) {
	s := New()
	svc := s.newService()
	svc.editTrack().Follow(&api.ServiceRecord{Spec: &api.Service{Notify: []string{"https://down.example"}}}, true)
	for i := range int64(5100) {
		s.AdvanceClock(&api.Stamp{FleetMs: i * commitEvery.Milliseconds()})
		svc.editBranch().Announce(fmt.Sprint(i), &api.Notice{Type: "canary.passed"})
		if s.completeNotices(svc); i < 5000 && svc.DroppedNotices() > 0 {
			t.Fatalf("one of the first %d has been dropped", i)
		}
	}
	if dropped := int(svc.DroppedNotices()); dropped == 0 || len(svc.Outbox)-1+dropped != 5100 {
		t.Errorf("%d wait, and %d have been dropped", len(svc.Outbox), dropped)
	}
}
