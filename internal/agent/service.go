package agent

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/clock"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/switchover"
)

// A service joins one switchover.Machine to the world.
type service struct {
	name    string
	machine *switchover.Machine
	keeper  Keeper
	log     *slog.Logger
	wants   []*api.Stage
	trouble string // as last logged
}

func (c *control) addService(name string, memory *api.HostMemory, goal *api.Goal) *service {
	s := &service{name: name, log: c.Log.With("service", name)}
	s.machine = switchover.New(clock.Boot(), switchover.Config{
		Host: c.Identity.Node(), ProofKey: c.Identity.ProofKey(), Nonce: newNonce, Holding: c.Payload.Holding,
	}, memory, goal)
	s.keeper = c.Keeper(c.ctx, name, func(state *api.KeeperState) { c.post(func() { s.machine.Keeper(state) }) })
	i, _ := c.position(name)
	c.services = slices.Insert(c.services, i, s)
	return s
}

// stepServices lets each machine decide, carries out what it says, and returns when one next needs to.
func (c *control) stepServices() (wake time.Duration) {
	var keep []string
	mayCollect := len(c.services) > 0
	for _, s := range c.services {
		s.machine.Among(c.link.herd.Load())
		actions, next := s.machine.Step(clock.Boot())
		for _, action := range actions {
			c.carryOut(s, action)
		}
		wake = earliest(wake, next)

		if wants := s.machine.Wants(); !slices.EqualFunc(wants, s.wants, equal) {
			s.wants = wants
			c.Payload.Want(s.name, wants)
		}
		builds, ok := s.machine.Keeps()
		keep, mayCollect = append(keep, builds...), mayCollect && ok
	}
	if mayCollect && !slices.Equal(keep, c.kept) {
		c.kept = keep
		c.Payload.Keep(keep)
	}
	return wake
}

func (c *control) carryOut(s *service, a switchover.Action) {
	level := slog.LevelDebug
	switch {
	case a.Save != nil:
		go func() {
			err := c.Memory.Save(s.name, a.Save)
			c.post(func() { s.machine.Saved(clock.Boot(), err) })
		}()
	case a.Verify != "":
		go func() {
			err := c.Payload.Verify(c.ctx, a.Verify)
			ended := clock.Boot()
			if err != nil && c.ctx.Err() == nil {
				s.log.Warn("a build failed verification", "error", err)
			}
			c.post(func() { s.machine.Verified(ended, a.Verify, err) })
		}()
	case a.Recheck != "":
		go func() {
			untouched := c.Payload.Untouched(a.Recheck)
			if !untouched {
				s.log.Warn("a build's files have changed since they were read: reading them again", "build", fleet.Short(a.Recheck))
			}
			c.post(func() { s.machine.Rechecked(a.Recheck, untouched) })
		}()
	case a.Order != nil:
		if start := a.Order.GetStart(); start != nil {
			c.addParticulars(s, start)
		}
		if a.Order.Order != nil {
			level = slog.LevelInfo
		}
		s.keeper.Send(a.Order)
	case a.Ask != nil:
		c.send(&api.HostToRelay{Ask: a.Ask})
	case a.Proof != nil:
		if a.Proof.Mac == nil {
			level = slog.LevelInfo
		}
		c.send(&api.HostToRelay{Proof: a.Proof})
	}
	s.log.Log(context.Background(), level, a.Why)
}

func (c *control) addParticulars(s *service, start *api.StartProgram) {
	me, build := c.Identity.Node(), start.Release.Build
	start.Dir, start.Listen = c.Payload.Dir(build), start.Release.GetRun().GetListen()
	if host, port, err := net.SplitHostPort(start.Listen); err == nil && host == "" {
		start.Listen = net.JoinHostPort(c.Bind, port)
	}
	start.Env = map[string]string{
		"FLEETWAVE_HOST": me.Name, "FLEETWAVE_REGION": me.Region, "FLEETWAVE_RACK": me.Rack,
		"FLEETWAVE_SERVICE": s.name, "FLEETWAVE_BUILD": build,
	}
}

func equal[M proto.Message](a, b M) bool { return proto.Equal(a, b) }
