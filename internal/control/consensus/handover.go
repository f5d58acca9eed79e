package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// abstainFor is how long a leader that has made way refrains from standing for election.
	abstainFor = 5 * time.Second
	// headStart is how long the other followers do. The chosen one stands within three timeouts, but may lack the very last entry.
	headStart = 4 * heartbeatTimeout
)

// Links returns those of Config.Links that a leader could use. It marks a store over a connection that it opens itself, so one that
// it cannot call does not count.
func (n *Node) Links() []string {
	if n.connected == nil {
		return nil
	}
	stores := names(n.id.MemberList(), api.Role_ROLE_STORE)
	return slices.DeleteFunc(slices.Clone(n.connected()), func(name string) bool {
		return slices.Contains(stores, name) && !n.link(name, wire.Guard).Connected()
	})
}

// FollowersLinks returns the Links of each other voter that answers, and that could take over as leader.
func (t *Term) FollowersLinks(ctx context.Context) map[string][]string {
	links := map[string][]string{}
	for name, s := range t.followers(ctx) {
		if s.GetSound() && !s.Stuck && !s.CannotLead {
			links[name] = s.Links
		}
	}
	return links
}

// CommonVersion returns the highest version of the state that every voter supports. It is zero unless they all answer.
func (t *Term) CommonVersion(ctx context.Context) uint32 {
	version := t.r.stateVersion
	for _, s := range t.followers(ctx) {
		version = min(version, s.GetStateVersion())
	}
	return version
}

// followers asks each other voter for its standing, which is nil if it does not answer.
func (t *Term) followers(ctx context.Context) map[string]*api.Standing {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	standings := map[string]*api.Standing{}
	voters, _ := t.r.members()
	for _, name := range voters {
		if name == t.r.name {
			continue
		}
		asking.Go(func() {
			reply, _ := t.r.link(name, wire.Guard).Call(ctx, &api.GuardCall{Probe: true})
			mu.Lock()
			defer mu.Unlock()
			standings[name] = reply.GetStanding()
		})
	}
	asking.Wait()
	return standings
}

// MakeWay ends the term once a follower has the whole log, and leaves the next election to that one.
func (t *Term) MakeWay(ctx context.Context, follower string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*confirmTimeout)
	defer cancel()
	barrier, err := t.propose(ctx, nil, true)
	if err == nil {
		err = t.await(ctx, func() bool { return t.holds(follower) >= barrier.index })
	}
	if err != nil {
		return fmt.Errorf("waiting for %s to have the whole log: %w", follower, err)
	}
	t.askToAbstain(ctx, follower)
	return t.StepDown(ctx)
}

// askToAbstain asks the followers to leave the next election to one of them. One that does not hear may win it all the same.
func (t *Term) askToAbstain(ctx context.Context, except string) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	var asking sync.WaitGroup
	voters, _ := t.r.members()
	for _, name := range voters {
		if name != t.r.name && name != except {
			asking.Go(func() { _, _ = t.r.link(name, wire.Guard).Call(ctx, &api.GuardCall{Probe: true, Abstain: true}) })
		}
	}
	asking.Wait()
}

func (r *replica) abstain(d time.Duration) { r.abstainsUntil.Store(new(time.Now().Add(d))) }

// StepDown ends the term, and leaves the next election to the others.
func (t *Term) StepDown(ctx context.Context) error {
	t.r.abstain(abstainFor)
	return t.r.raiseTerm(ctx, t.Number+1)
}
