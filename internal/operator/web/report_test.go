package web_test

import (
	"context"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/delivery"
)

// GetDeliveryReport has one day's work, which was ten days ago.
func (f *scriptedFleet) GetDeliveryReport(_ context.Context, req *api.DeliveryReportRequest) (*api.DeliveryReport, error) {
	day := &api.DeliverySums{Deployments: 3, RolledBack: 1, LeadTime: delivery.With(nil, 95_000), TimeToRestore: delivery.With(nil, 7000)}
	sums := delivery.Add(nil, began.AddDate(0, 0, -10).UnixMilli(), day)
	return delivery.Report([]delivery.Service{{Name: req.Service, Sums: sums}}, req.SinceUnixMs, began.UnixMilli()), nil
}

func TestTheReport(t *testing.T) {
	f, b := open(t, api.Role_ROLE_VIEW)
	f.board.Reset(packed([]*api.ServiceStatus{corvane(0.6)}))
	b.clicks("#report-link", "Report")
	b.sees("#report", "What search delivered", "95 s", "1 (25.0%)", "7.0 s")
	b.photograph("report")
	b.clicks("#report a", "7 days")
	b.sees("#report", "No rollout has ended")
}
