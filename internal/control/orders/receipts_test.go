package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
)

const commitEvery = 24 * time.Hour / 5000

func TestAKeyLastsAWeekAt5000OrdersADay(t *testing.T) {
	s := orders.NewLedger(&api.Snapshot{})
	const given, inAWeek = 50_000, 7 * 5000
	for i := range int64(given) {
		s.AdvanceClock(&api.Stamp{FleetMs: i * commitEvery.Milliseconds()})
		s.KeepReceipt(&api.OrderReceipt{By: "ci", Key: fmt.Sprint(i)})
	}
	if len(s.Receipts("ci", fmt.Sprint(given-inAWeek))) != 1 || len(s.Data().Receipts) != inAWeek {
		t.Errorf("%d receipts are kept", len(s.Data().Receipts))
	}
}
