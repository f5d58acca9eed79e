package play

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

type rollback struct {
	*step

	mu      sync.Mutex
	undone  string // the rollout
	refused bool
	reason  string
	// committed is when the lab heard that the order had been carried out.
	committed time.Duration
	thawed    bool
}

// act waits until the hosts are back on the previous build. If the next step overtook them, the rollback could not be timed.
func (s *rollback) act(ctx context.Context) {
	limited, cancel := context.WithTimeout(ctx, s.service.RollbackDeadline.Duration()+slack)
	defer cancel()
	const reason = "the scenario says so"
	ordered := time.Now()
	id, refused, err := s.service.RollBack(limited, "", reason)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition && (duringAnUpload(err) || s.followsARollback(limited, ordered)) {
		// During an upload, or after a rollout that was rolled back, a success is withdrawn only if the order names it.
		if meant := s.inForce(limited); meant != "" {
			id, refused, err = s.service.RollBack(limited, meant, reason)
		}
	}
	s.mu.Lock()
	s.undone, s.refused = id, refused
	if err != nil {
		s.reason = client.Message(err)
	}
	s.mu.Unlock()
	if err == nil && testbed.Await(limited, func() bool { return s.outcome() == scenario.RolledBack }) {
		s.committed = clock.Boot()
		testbed.Await(limited, func() bool {
			return !slices.ContainsFunc(s.service.Serving(s.rollout().Release.GetBuild()), func(host string) bool {
				return !s.Faults.CutOff(s.Node(host).Node)
			})
		})
	}
	s.thaw(ctx)
}

func duringAnUpload(refusal error) bool {
	return strings.Contains(refusal.Error(), " is uploading build ")
}

// fleetTimeOf returns the fleet time of a moment that has passed, in milliseconds. It waits for a majority, so the step calls it only once its order has been answered.
func (s *rollback) fleetTimeOf(ctx context.Context, moment time.Time) (ms int64) {
	testbed.Await(ctx, func() bool {
		now, err := s.API.GetKeyUse(ctx, &api.GetKeyUseRequest{})
		ms = now.GetFleetMs() - time.Since(moment).Milliseconds()
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return ms
}

// followsARollback reports whether the last rollout to end was rolled back or withdrawn, or another was in the two minutes before
// the order or since the newest one's start. Nothing else is a reason to refuse an order for not naming its rollout.
func (s *rollback) followsARollback(ctx context.Context, ordered time.Time) (follows bool) {
	orderedMs := s.fleetTimeOf(ctx, ordered)
	testbed.Await(ctx, func() bool {
		found, err := s.API.ListRollouts(ctx, &api.ListRolloutsRequest{Service: s.service.Name})
		newestFirst := found.GetRollouts()
		lastToEnd := slices.IndexFunc(newestFirst, func(r *api.Rollout) bool { return r.Ending != nil })
		for i, r := range newestFirst {
			if r.Ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK || r.Withdrawal != nil {
				undoneMs := cmp.Or(r.Withdrawal.GetCommitted(), r.Ending.Ended).GetFleetMs()
				nothingSince := lastToEnd == 0 && undoneMs > newestFirst[0].Accepted.FleetMs
				follows = follows || i == lastToEnd || nothingSince || orderedMs-undoneMs < 2*time.Minute.Milliseconds()
			}
		}
		return err == nil
	})
	return follows
}

// inForce returns the ID of the running rollout, or else of the one that made the stable release. It returns "" if no
// controller answers in time.
func (s *rollback) inForce(ctx context.Context) (rollout string) {
	testbed.Await(ctx, func() bool {
		found, err := s.API.GetService(ctx, &api.GetServiceRequest{Service: s.service.Name})
		rollout = cmp.Or(found.GetActiveRollout(), found.GetGoal().GetStable().GetRollout())
		return err == nil
	})
	return rollout
}

func (s *rollback) thaw(ctx context.Context) (err error) {
	if !s.thawed && !s.refused {
		err = s.service.Thaw(ctx, "the rollback step is over")
		s.thawed = err == nil
	}
	return err
}

func (s *rollback) finish(ctx context.Context) {
	if err := testbed.Retry(ctx, s.patience(), "a thaw", func() error { return s.thaw(ctx) }); err != nil {
		s.Violation("step %d: %v", s.number, err)
	}
}

func (s *rollback) rollout() testbed.Rollout {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.service.Rollout(s.undone)
}

func (s *rollback) rollouts() []testbed.Rollout { return []testbed.Rollout{s.rollout()} }

func (s *rollback) builds() []string {
	if previous := s.rollout().GetPrevious(); previous != nil {
		return []string{previous.Build}
	}
	return nil
}

func (s *rollback) outcome() string {
	r := s.rollout()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.refused:
		return scenario.Refused
	case isUndone(r):
		return scenario.RolledBack
	}
	return unknown
}

// isUndone reports whether a rollback of the rollout has been committed, during it or after.
func isUndone(r testbed.Rollout) bool {
	return testbed.Outcome(r.Rollout) == scenario.RolledBack || r.GetWithdrawal().GetCommitted() != nil
}

func (s *rollback) measure(record *result.Record, out *result.Step) {
	r := s.rollout()
	out.Rollout, out.Reason = r.GetId(), s.reason
	out.Transfer = s.meter.figures(max(r.GetPrevious().GetSizeBytes(), 1))
	out.Ending = &result.Ending{MissingHosts: []string{}}
	if s.committed > 0 {
		out.Seconds = result.Seconds(s.committed - s.began())
		out.Undone = []result.Undoing{
			{Service: s.service.Name, Build: r.Release.GetBuild(), Verdict: s.began(), Until: s.retried(r)},
		}
		record.Measure(out.Ending)
	}
	s.expect(s.spec.Rollback.Expect, s.reason)
}
