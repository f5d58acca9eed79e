package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const commitEvery = 24 * time.Hour / 5000

func TestAKeyLastsAWeekAt5000OrdersADay(t *testing.T) {
	s := New()
	const orders, inAWeek = 50_000, 7 * 5000
	for i := range int64(orders) {
		s.advanceClock(&api.Stamp{FleetMs: i * commitEvery.Milliseconds()})
		s.keepReceipt(&api.OrderReceipt{By: "ci", Key: fmt.Sprint(i)}, Result{})
	}
	if len(s.Receipts("ci", fmt.Sprint(orders-inAWeek))) != 1 || len(s.data.Receipts) != inAWeek {
		t.Errorf("%d receipts are kept", len(s.data.Receipts))
	}
}

func TestAWebhookWaitsADayAt5000ADay(t *testing.T) {
	s := New()
	svc := &Service{ServiceRecord: &api.ServiceRecord{Spec: &api.Service{Notify: []string{"https://down.example"}}}}
	for i := range int64(5100) {
		s.advanceClock(&api.Stamp{FleetMs: i * commitEvery.Milliseconds()})
		svc.announce(fmt.Sprint(i), &api.Notice{Type: "canary.passed"})
		if s.completeNotices(svc); i < 5000 && svc.DroppedNotices() > 0 {
			t.Fatalf("one of the first %d has been dropped", i)
		}
	}
	if dropped := int(svc.DroppedNotices()); dropped == 0 || len(svc.Outbox)-1+dropped != 5100 {
		t.Errorf("%d wait, and %d have been dropped", len(svc.Outbox), dropped)
	}
}
