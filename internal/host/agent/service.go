package agent

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// maxRest is the longest that a machine goes without a step. It should need none: it says when it does.
const maxRest = 30 * time.Second

// A service joins one reconcile.Machine to the world.
type service struct {
	name       string
	machine    *reconcile.Machine
	supervisor Supervisor
	log        *slog.Logger
	goal       *api.Signed // the last that a relay brought

	// The outcome of the last step.
	wakeAt            time.Duration
	need              reconcile.Need
	wants             []*api.Stage
	keeps             []string
	decided, fetching bool // keeps is complete; some of wants is not yet whole
	report            *api.ServiceReport
}

// stir returns the machine, to be told of an event, and sees that a step follows.
func (s *service) stir() *reconcile.Machine {
	s.wakeAt = 0
	return s.machine
}

func (s *service) has(goal *api.Signed) bool {
	return s.goal != nil && bytes.Equal(s.goal.Body, goal.GetBody())
}

func (c *control) addService(name string, memory *api.HostMemory, goal *api.Goal) *service {
	s := &service{name: name, log: c.Log.With("service", name)}
	s.machine = reconcile.New(clock.Boot(), reconcile.Config{
		Host: c.Identity.Node(), ProofKey: c.Identity.ProofKey(), Nonce: newNonce, Holding: c.Payload.Holding,
	}, memory, goal)
	s.supervisor = c.Supervisor(c.ctx, name, func(state *api.SupervisorState) { c.post(func() { s.stir().Supervisor(state) }) })
	i, _ := c.position(name)
	c.services = slices.Insert(c.services, i, s)
	return s
}

// stepServices steps each machine that is due, and returns when one next is. Most turns are for one service, or for none.
func (c *control) stepServices() (wake time.Duration) {
	now, stepped := clock.Boot(), false
	for _, s := range c.services {
		if now >= s.wakeAt {
			c.step(s)
			stepped = true
		}
		wake = earliest(wake, s.wakeAt)
	}
	if stepped {
		c.collect()
	}
	return wake
}

// step lets the machine decide, and carries out what it says.
func (c *control) step(s *service) {
	s.machine.Among(c.link.fanIn.Load())
	s.machine.Searched(c.search.Done())
	now := clock.Boot()
	actions, next := s.machine.Step(now)
	for _, action := range actions {
		c.carryOut(s, action)
	}
	s.wakeAt = earliest(next, now+maxRest)
	s.need = s.machine.Need()

	if wants := s.machine.Wants(); !slices.EqualFunc(wants, s.wants, equal) {
		s.wants = wants
		c.Payload.Want(s.name, wants)
	}
	s.fetching = slices.ContainsFunc(s.wants, func(w *api.Stage) bool { return !c.Payload.Holding(w.Build).Whole })
	s.keeps, s.decided = s.machine.Keeps()
	report := s.machine.Report()
	if trouble := report.GetTrouble(); trouble != "" && trouble != s.report.GetTrouble() {
		s.log.Warn(trouble)
	}
	s.report = report
}

// collect removes the builds that no service keeps, once all have said.
func (c *control) collect() {
	var keep []string
	for _, s := range c.services {
		if keep = append(keep, s.keeps...); !s.decided {
			return
		}
	}
	if !slices.Equal(keep, c.kept) {
		c.kept = keep
		c.Payload.Keep(keep)
	}
}

func (c *control) carryOut(s *service, a reconcile.Action) {
	level := slog.LevelDebug
	switch {
	case a.Save != nil:
		go func() {
			err := c.Memory.Save(s.name, a.Save)
			c.post(func() { s.stir().Saved(clock.Boot(), err) })
		}()
	case a.Verify != "":
		go func() {
			err := c.Payload.Verify(c.ctx, a.Verify)
			ended := clock.Boot()
			if err != nil && c.ctx.Err() == nil {
				s.log.Warn("a build failed verification", "error", err)
			}
			c.post(func() { s.stir().Verified(ended, a.Verify, err) })
		}()
	case a.Recheck != "":
		go func() {
			untouched := c.Payload.Untouched(a.Recheck)
			if !untouched {
				s.log.Warn("a build's files have changed since they were read: reading them again", "build", fleet.Short(a.Recheck))
			}
			c.post(func() { s.stir().Rechecked(a.Recheck, untouched) })
		}()
	case a.Order != nil:
		if start := a.Order.GetStart(); start != nil {
			c.addParticulars(s, start)
		}
		if a.Order.Order != nil {
			level = slog.LevelInfo
		}
		s.supervisor.Send(a.Order)
	case a.Ask != nil:
		c.ask(a.Ask)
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
