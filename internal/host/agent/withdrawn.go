package agent

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/failover"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// askAtBootFor is how long a launcher holds its agent back for want of an answer. It delays the programs of a host that is cut off.
	askAtBootFor = fleet.SearchAfter + fleet.RelayStepTimeout
	// A further relay is asked each nextRelayAfter, or sooner if there are too many to try them all in fleet.SearchAfter.
	nextRelayAfter = 500 * time.Millisecond
)

// isWithdrawn reports whether a goal has taken back a release of the agent that had succeeded.
func isWithdrawn(r *api.Release, goal *api.Goal) bool {
	return r.Sequence > goal.Stable.GetSequence() || slices.Contains(goal.Withdrawn, r.Build)
}

// Withdrawn asks the relays which of a host's confirmed agents the fleet has withdrawn, as it may have while the host was off. It returns
// the SHA-256 of each. It waits for a permit, which shows that the goal is the present one. Without that it goes only by the lists of withdrawn builds,
// and by whether the service has been deleted.
func Withdrawn(ctx context.Context, id *identity.Identity, confirmed []launcher.Agent) (sums []string) {
	ctx, cancel := context.WithTimeout(ctx, askAtBootFor)
	defer cancel()
	var mu sync.Mutex
	var newest *api.Goal
	heard := func(goal *api.Goal, present bool) {
		mu.Lock()
		defer mu.Unlock()
		if goal.Epoch > newest.GetEpoch() {
			newest = goal
		}
		for _, a := range confirmed {
			if r := programOf(a).Release; present && isWithdrawn(r, goal) || slices.Contains(goal.Withdrawn, r.Build) {
				sums = append(sums, a.SHA256)
			}
		}
		if present {
			cancel()
		}
	}
	var renewing sync.WaitGroup
	renewing.Go(func() { renewOnceSuperseded(ctx, id) })
	renewing.Go(func() { askNewRelays(ctx, id, heard) })
	askRelays(ctx, id, heard)
	cancel()
	renewing.Wait() // The agent must not read the credentials while they are being written.
	for _, a := range confirmed {
		if newest.GetDeleted() {
			sums = append(sums, a.SHA256)
		}
	}
	slices.Sort(sums)
	return slices.Compact(sums)
}

// renewOnceSuperseded renews the host's certificate if a handshake shows that the fleet has newer keys. Relays may no longer take the old one.
func renewOnceSuperseded(ctx context.Context, id *identity.Identity) {
	for wait.Sleep(ctx, nextRelayAfter) {
		if id.Superseded() {
			controllers := client.New(id)
			_ = controllers.RenewNow(ctx, "") // It is tried again.
			controllers.Close()
		}
	}
}

// askNewRelays is askRelays for those that have joined while the host was off. It calls the controllers only if the known ones are slow to answer.
func askNewRelays(ctx context.Context, id *identity.Identity, heard func(goal *api.Goal, present bool)) {
	known, controllers := id.Servers(api.Role_ROLE_RELAY), client.New(id)
	defer controllers.Close()
	controllers.Patience = 0
	for wait.Sleep(ctx, nextRelayAfter) && controllers.RefreshMemberList(ctx) != nil {
	}
	if !slices.EqualFunc(known, id.Servers(api.Role_ROLE_RELAY), func(a, b *api.Node) bool { return proto.Equal(a, b) }) {
		askRelays(ctx, id, heard)
	}
}

// askRelays asks one relay after another for the agent's goal and a permit, until the context ends. Calls of heard may overlap.
func askRelays(ctx context.Context, id *identity.Identity, heard func(goal *api.Goal, present bool)) {
	link := failover.Link{Config: failover.Config{Host: id.Node(), Relays: func() []*api.Node { return id.Servers(api.Role_ROLE_RELAY) }}}
	relays := link.Preferred()
	var asking sync.WaitGroup
	for i, relay := range relays {
		if i > 0 && !wait.Sleep(ctx, min(nextRelayAfter, fleet.SearchAfter/time.Duration(len(relays)))) {
			break
		}
		asking.Go(func() {
			// The network may not be up yet.
			for askForAgentGoal(ctx, id, relay, heard); wait.Sleep(ctx, nextRelayAfter); {
				askForAgentGoal(ctx, id, relay, heard)
			}
		})
	}
	asking.Wait()
}

// askForAgentGoal passes on each goal of the agent that a relay has, and passes it on again as the present one if a permit comes for it.
// It returns after the first answer to an ask.
func askForAgentGoal(ctx context.Context, id *identity.Identity, relay *api.Node, heard func(goal *api.Goal, present bool)) {
	conn, err := wire.Dial(ctx, id, relay, wire.HostLink)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var goal *api.Goal
	var scope fleet.Scope
	nonce := make([]byte, fleet.NonceBytes)
	_, _ = rand.Read(nonce) // It cannot fail.
	for {
		m := new(api.RelayToHost)
		if conn.Receive(m, fleet.MaxRelayToHostBytes) != nil {
			return
		}
		if m.MemberList != nil {
			_ = id.AdoptMemberList(m.MemberList) // If it was needed, no goal can be opened.
		}
		for _, signed := range m.Goals {
			next := new(api.Goal)
			if id.Open(signed, next) != nil || next.Service != fleet.AgentService {
				continue
			}
			if heard(next, false); next.Dismissal {
				continue
			}
			goal = next
			assigned := fleet.Assign(goal, id.Node())
			stable, _ := fleet.Good(goal, assigned)
			scope = fleet.Scope{Group: assigned.Group, Release: stable.GetId()}
			activation := &api.Activation{Service: goal.Service, Group: scope.Group, Release: scope.Release, Epoch: fleet.GroupEpoch(goal, scope.Group)}
			if conn.Send(&api.HostToRelay{Ask: &api.Ask{Nonce: nonce, Activation: activation}}) != nil {
				return
			}
		}
		if grant := new(api.Grant); goal != nil && m.Permit != nil {
			if id.Open(m.Permit.Grant, grant) == nil && fleet.Answers(grant, nonce, m.Permit.Path) && fleet.Life(grant, goal, scope) > 0 {
				heard(goal, true)
			}
			return
		}
	}
}
