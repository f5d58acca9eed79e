package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file sets up the stand-ins. Each region's are in one worker. A few racks of the first region stay agents on real relays, and
// are the reference hosts.

const (
	racksOfAgents, relaysOfAgents = 5, 2
	// standInRegion is where the stand-ins say that they are, so that no agent prefers one.
	standInRegion = "stand-ins"
)

// isAgent reports whether a host runs the agent's code.
func (c Config) isAgent(host int) bool {
	rack := host / hostsPerRack
	return !c.StandIns || (rack%regions == 0 && rack/regions < racksOfAgents)
}

func (t *loadTest) enrolStandIns(ctx context.Context, token string) error {
	hosts := t.assignHosts()
	controller, err := identity.Load(filepath.Join(t.Dir, "identity", t.controllers[0].name))
	if err != nil {
		return err
	}
	err = inParallel(regions, regions, func(region int) error {
		worker := 1 + region
		relays := StandIns{Hosts: hosts[worker], FleetSecret: controller.Authority().Secret(), Address: t.relays[region%len(t.relays)].listen, Tokens: map[string]string{}}
		for i := range t.relaysPerRegion() {
			name := fmt.Sprintf("stand-in%d-%d", worker, i)
			token, err := t.token(ctx, api.Role_ROLE_RELAY, name)
			if err != nil {
				return err
			}
			relays.Tokens[name] = token
		}
		return t.workers[worker].call(ctx, "StartStandIns", relays, new(struct{}))
	})
	if err != nil {
		return err
	}
	return t.workers[reference].call(ctx, "Enrol", Enrolment{token, hosts[reference]}, new(struct{}))
}

// inParallel calls do with each number below n, and returns the first error.
func inParallel(n, atOnce int, do func(int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// StandIns describes those of one worker.
type StandIns struct {
	// Tokens has one for each, by name. Their Address is a real relay's, which serves the status in their place.
	Tokens  map[string]string
	Address string
	// Hosts are their hosts, by index. FleetSecret gives those the keys that they would have got by enrolling.
	Hosts       []int
	FleetSecret []byte
}

// StartStandIns enrols the relays, and deals the worker's hosts to them at random.
func (c *Worker) StartStandIns(s StandIns, _ *struct{}) error {
	var relays []*standIn
	for name, token := range s.Tokens {
		id, err := client.Enrol(context.Background(), "", token, &api.Node{Name: name, Role: api.Role_ROLE_RELAY, Region: standInRegion, Address: s.Address})
		if err != nil {
			return err
		}
		relays = append(relays, newStandIn(id, &c.timeline))
	}
	for _, i := range s.Hosts {
		node := modelNode(i)
		h := &modelHost{relay: relays[rand.N(len(relays))], node: node, proofKey: fleet.ProofKey(s.FleetSecret, node)}
		h.relay.hosts = append(h.relay.hosts, h)
		h.relay.locked(h.start)
		c.hosts[i] = powerSwitch{on: func() { h.relay.locked(h.start) }, off: func() { h.relay.locked(h.stop) }}
	}
	for _, relay := range relays {
		go relay.run(warnings())
	}
	return nil
}
