package relay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/uplink"
)

// A session is the alarm that tells a leader's writer when to write. The relay's lock guards it.
type session struct {
	alarm *time.Timer
	at    time.Duration // aggregate.Never while the alarm is not set
}

func (s *session) sendBy(due time.Duration) {
	if due < s.at {
		s.at = due
		s.alarm.Reset(due - clock.Boot())
	}
}

// follow serves one controller for as long as it leads.
func (r *relay) follow(ctx context.Context, link *uplink.Session) error {
	s := &session{alarm: time.NewTimer(aggregate.Never), at: aggregate.Never}
	var l *aggregate.Leader
	r.update(func(time.Duration) {
		l = r.core.Link()
		r.sessions[l] = s
	})
	defer r.update(func(time.Duration) {
		r.core.Unlink(l)
		delete(r.sessions, l)
	})

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.hear(ctx, link, l) })
	group.Go(func() error { return r.report(ctx, link, l, s) })
	return group.Wait()
}

func (r *relay) hear(ctx context.Context, link *uplink.Session, l *aggregate.Leader) error {
	for first := true; ; first = false {
		var m *api.FromLeader
		select {
		case <-ctx.Done():
		case m = <-link.Messages:
		}
		if m == nil {
			return context.Canceled
		}

		if m.MemberList != nil {
			m.MemberList = r.id.SignedMemberList() // Only the identity knows which keys signed it, and may have refused it.
		}
		var err error
		r.update(func(now time.Duration) {
			if err = r.core.FromLeader(now, l, m); r.core.Deposed(l) {
				return
			}
			// Under the lock, so that a deposed leader's last word cannot land after its successor's first.
			if first {
				r.board.Reset(m.Statuses)
			} else {
				r.board.Put(m.Statuses)
			}
			r.board.Heard()
		})
		if err != nil {
			r.log.Error("ignoring part of the leader's message", "leader", link.Controller.Name, "reason", err)
		}
	}
}

func (r *relay) report(ctx context.Context, link *uplink.Session, l *aggregate.Leader, s *session) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.alarm.C:
		}
		var m *api.ToLeader
		r.update(func(now time.Duration) { m, s.at = r.core.ToLeader(now, l), aggregate.Never })
		if m == nil {
			continue
		}
		if err := link.Send(m); err != nil {
			return err
		}
	}
}
