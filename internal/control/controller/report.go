package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/delivery"
)

// GetDeliveryReport adds up outside the lock, which is safe because sums are only ever replaced.
func (control) GetDeliveryReport(ctx context.Context, req *api.DeliveryReportRequest) (*api.DeliveryReport, error) {
	var sums []delivery.Service
	now, err := read(ctx, func(t *term) (*api.Stamp, uint64, error) {
		services, err := servicesNamed(ctx, t, req.Service)
		if err != nil {
			return nil, t.state.AbsentSince(req.Service), err
		}
		sums = nil
		for _, svc := range services {
			sums = append(sums, delivery.Service{Name: svc.Name(), Sums: svc.Delivery})
		}
		return t.machine.now(), restsOn(t, services...), nil
	})
	if err != nil {
		return nil, err
	}
	return delivery.Report(sums, req.SinceUnixMs, now.WallUnixMs), nil
}
