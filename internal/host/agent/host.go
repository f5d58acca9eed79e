package agent

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// inboxSize only evens out bursts: senders wait when it is full.
const inboxSize = 8

// A Host is the agent's control code, and the three things that it works through. Run gives it real ones; a load
// generator can run thousands to a process on stand-ins. Each costs two goroutines and one timer.
type Host struct {
	Identity *identity.Identity
	Payload  Payload
	Memory   Memory
	// Supervisor connects to a service's supervisor. Tell must be given its state at once, after every order and at every change.
	// Tell may wait, so Send must not call it; this function may, once.
	Supervisor func(ctx context.Context, service string, tell func(*api.SupervisorState)) Supervisor
	// Bind replaces an empty host in a service's listen address.
	Bind    string
	Log     *slog.Logger
	Metrics *metrics.Registry // may be nil
}

// Payload is the builds on the host's disk, and the swarm that brings them. Only Verify and Untouched may block.
type Payload interface {
	// Want replaces the builds to be fetched for a service.
	Want(service string, stages []*api.Stage)
	// Drop takes the host out of a service's swarm.
	Drop(service string)
	// Keep removes every build but these.
	Keep(builds []string)
	SetNeighbourhood(*api.Neighbourhood)
	SetLimits(*api.Limits)
	Holding(build string) reconcile.Holding
	// Changed has a value when Holding may have something new to say.
	Changed() <-chan struct{}
	// Flow is nil if nothing is known.
	Flow(build string) *api.Flow
	Verify(ctx context.Context, build string) error
	// Untouched reports whether nothing has been done to a build's files since a Verify that passed began.
	Untouched(build string) bool
	Dir(build string) string
}

// Memory is what the host keeps through a power cut.
type Memory interface {
	// Load returns what was last saved for each service.
	Load() ([]*api.HostMemory, error)
	// Save returns once the memory is durable. Calls for one service do not overlap.
	Save(service string, memory *api.HostMemory) error
}

// A Supervisor runs one service's programs. Send does not block.
type Supervisor interface {
	Send(*api.SupervisorOrder)
}

// control is a running Host. One goroutine owns all of it; the others post to its inbox.
type control struct {
	Host
	ctx   context.Context
	inbox chan func()

	services []*service // by name
	kept     []string
	link     link
	search   search
	reports  reports
}

// Run follows the goals that the relays bring, until the context ends. It leaves the programs running.
func (h Host) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &control{Host: h, ctx: ctx, inbox: make(chan func(), inboxSize)}
	if err := c.recall(); err != nil {
		return err
	}
	c.Payload.SetLimits(c.Identity.MemberList().GetLimits())
	defer c.hangUp()
	c.Metrics.AddRole(c.measure)

	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-c.inbox:
			event()
			for range len(c.inbox) {
				(<-c.inbox)()
			}
		case <-c.Payload.Changed():
			for _, s := range c.services {
				s.stir()
			}
		case <-timer.C:
		}
		wake := earliest(c.stepServices(), c.tendLink(), c.tendSearch(), c.report())
		timer.Reset(min(wake-clock.Boot(), 2*fleet.ReportEvery))
	}
}

// post has the control goroutine run the event. It reports false if the host has stopped.
func (c *control) post(event func()) bool {
	select {
	case c.inbox <- event:
		return true
	case <-c.ctx.Done():
		return false
	}
}

func (c *control) recall() error {
	memories, err := c.Memory.Load()
	if err != nil {
		return fmt.Errorf("reading what this host was running: %w", err)
	}
	for _, memory := range memories {
		goal, err := openGoal(memory.Goal, c.Identity.Recall)
		if err != nil {
			c.Log.Warn("ignoring a saved goal, and waiting for a relay to bring the present one", "error", err)
			continue
		}
		c.addService(goal.Service, memory, goal)
	}
	return nil
}

func openGoal(signed *api.Signed, open func(*api.Signed, proto.Message) error) (*api.Goal, error) {
	goal := new(api.Goal)
	if err := open(signed, goal); err != nil {
		return nil, fmt.Errorf("goal: %w", err)
	}
	return goal, fleet.CheckName("service", goal.Service)
}

// hear takes a relay's message. An error means that the relay is not to be trusted.
func (c *control) hear(m *api.RelayToHost) error {
	if m.MemberList != nil {
		version := c.Identity.MemberList().GetVersion()
		if err := c.Identity.AdoptMemberList(m.MemberList); err != nil {
			c.Log.Warn("trouble with a member list", "error", err)
		}
		// The controllers may have brought it first.
		c.Payload.SetLimits(c.Identity.MemberList().GetLimits())
		if c.Identity.MemberList().GetVersion() != version {
			c.link.memberListChanged()
		}
	}
	for _, signed := range m.Goals {
		// Each new connection brings every goal again.
		if slices.ContainsFunc(c.services, func(s *service) bool { return s.has(signed) }) {
			continue
		}
		goal, err := openGoal(signed, c.Identity.Open)
		if err != nil {
			return err
		}
		s := c.service(goal.Service)
		if s == nil {
			if !fleet.Member(goal, c.Identity.Node()) {
				continue
			}
			s = c.addService(goal.Service, nil, nil)
		}
		if s.stir().Goal(signed, goal) {
			s.goal = signed
			s.log.Debug("new goal", "epoch", goal.Epoch)
			if !fleet.Member(goal, c.Identity.Node()) {
				s.wants = nil
				c.Payload.Drop(s.name)
			}
		}
	}
	for _, n := range m.Neighbourhoods {
		if c.service(n.Service) != nil {
			c.Payload.SetNeighbourhood(n)
		}
	}
	if m.Permit != nil {
		grant := new(api.Grant)
		if err := c.Identity.Open(m.Permit.Grant, grant); err != nil {
			return fmt.Errorf("permit: %w", err)
		}
		for _, s := range c.services {
			if s.machine.Granted(m.Permit, grant) {
				s.stir()
			}
		}
	}
	if m.Challenge != nil {
		if s := c.service(m.Challenge.Service); s != nil {
			s.machine.ProofKey = c.Identity.ProofKey() // A rotation changes it.
			s.stir().Challenge(m.Challenge)
		} else {
			c.send(&api.HostToRelay{Proof: &api.Proof{Nonce: m.Challenge.Nonce}})
		}
	}
	return nil
}

func (c *control) service(name string) *service {
	if i, ok := c.position(name); ok {
		return c.services[i]
	}
	return nil
}

func (c *control) position(name string) (int, bool) {
	return slices.BinarySearchFunc(c.services, name, func(s *service, name string) int { return strings.Compare(s.name, name) })
}

func newNonce() []byte {
	nonce := make([]byte, fleet.NonceBytes)
	rand.Read(nonce)
	return nonce
}

// never is a moment on the boot clock that does not come.
const never = time.Duration(1<<63 - 1)

// earliest passes over zeros.
func earliest(moments ...time.Duration) time.Duration {
	first := never
	for _, moment := range moments {
		if moment != 0 {
			first = min(first, moment)
		}
	}
	return first
}
