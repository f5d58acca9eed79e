package store

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/uplink"
)

// This file tells the leader what the store has, and whether it is sound.

// diskPatience is how long a small write may take before the disk counts as hung.
const diskPatience = 10 * time.Second

// keepReporting sends the inventory whenever it changes, until the session ends. Making an inventory may wait for the disk, and so
// that is done apart from the sending, which must be able to say that the disk hangs.
func (s *store) keepReporting(ctx, following context.Context, session *uplink.Session) {
	made := make(chan *api.Inventory)
	s.running.Go(func() { s.keepMakingInventories(ctx, following, made) })
	tick := time.NewTicker(fleet.HeartbeatEvery)
	defer tick.Stop()
	var latest, sent *api.Inventory
	for hung := false; ; {
		select {
		case <-following.Done():
			return
		case latest = <-made:
		case <-tick.C:
			if hung == s.disk.Hangs() {
				continue
			}
			if hung = !hung; hung {
				s.log.Error("the disk does not answer", "folder", s.disk.Dir, "for", s.disk.Patience)
			}
		}
		next := latest
		if hung && latest != nil {
			next = proto.CloneOf(latest)
			next.Failing = true
		}
		if !proto.Equal(next, sent) && session.Send(&api.ToLeader{Inventory: next}) != nil {
			return
		}
		sent = next
	}
}

func (s *store) keepMakingInventories(ctx, following context.Context, made chan<- *api.Inventory) {
	for {
		catalogued := s.catalogued.Next()
		inventory, changed := s.report()
		if ctx.Err() != nil {
			return // The workers empty the inventory as they stop, but the builds are not lost.
		}
		inventory.Forgotten = s.forgotten(inventory.Builds)
		wait.Send(following, made, inventory)
		select {
		case <-following.Done():
			return
		case <-changed:
		case <-catalogued:
		case <-time.After(retryAfter):
		}
	}
}

// report is the inventory, with what keeps the store from being sound. The channel is closed when the inventory's builds change.
func (s *store) report() (*api.Inventory, <-chan struct{}) {
	have, changed := s.inventory.list()
	have.Failing = have.Failing || s.swarmCannotStore()
	free, unknown := s.cache.FreeBytes()
	s.mu.Lock()
	defer s.mu.Unlock()
	have.ShortOfRoom = unknown == nil && isShortOfRoom(free, s.retention.catalogue)
	have.ForgottenBars = s.bars.ofOtherHistories(s.retention.seen.History)
	have.Behind = s.backlog.behind(have, clock.Boot())
	return have, changed
}
