package play

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// unknown is the outcome of a step whose ending the lab never saw. It meets no expectation.
const unknown = "unknown"

type ship struct {
	*step
	bundle   *testbed.Bundle
	shipment atomic.Pointer[testbed.Shipment]
}

func (s *ship) act(ctx context.Context) {
	s.shipment.Store(s.service.Ship(s.bundle))
	s.finish(ctx)
}

func (s *ship) finish(ctx context.Context) {
	if awaitFor(ctx, s.patience(), func() bool { return s.state().Decided() }) && s.state().Rollout != "" {
		awaitFor(ctx, s.patience(), func() bool { return s.outcome() != unknown })
	}
}

func (s *ship) state() testbed.ShipState {
	if shipment := s.shipment.Load(); shipment != nil {
		return shipment.State()
	}
	return testbed.ShipState{}
}

func (s *ship) rollout() testbed.Rollout    { return s.service.Rollout(s.state().Rollout) }
func (s *ship) rollouts() []testbed.Rollout { return []testbed.Rollout{s.rollout()} }

func (s *ship) builds() []string {
	if build := s.state().Build; build != "" {
		return []string{build}
	}
	return nil
}

func (s *ship) outcome() string {
	if s.state().Refused {
		return scenario.Refused
	}
	return cmp.Or(testbed.Outcome(s.rollout().Rollout), unknown)
}

func (s *ship) measure(record *result.Record, out *result.Step) {
	r := s.rollout()
	out.Rollout, out.Reason = r.GetId(), cmp.Or(r.GetEnding().GetReason(), s.state().Error)
	out.Floor = result.Of(float64(s.Scenario.ShipFloor(s.service.Name, s.bundle.SizeBytes)))
	out.Transfer = s.meter.figures(s.bundle.SizeBytes)
	if out.CPUPerGB != nil {
		out.RoleCPU = s.meter.cpu.ByRole(s.work(out.SizeBytes, 1, float64(len(out.Finished))))
	}
	out.Ending, _ = s.endings(record, s.rollouts())
	if r.GetEnding() != nil {
		out.Seconds = result.Seconds(r.EndSeen - s.began())
	} else if out.Outcome == unknown {
		out.Seconds = nil
	}
	s.expect(s.spec.Ship.Expect, out.Reason)
}
