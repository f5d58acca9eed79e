package hostdriver

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// A search carries out the decisions of a reconcile.Search.
type search struct {
	reconcile.Search
	spares []*spareConn
	// wasDone is what the services were last told.
	wasDone bool
}

// A spareConn is a connection that the host holds beside its link, in the hope of a permit.
type spareConn struct {
	Conn
	agent *Agent
	relay string
	// usable is set from the end of the handshake until the connection fails.
	usable bool
}

func (a *Agent) stepSearch(now time.Duration) (wake time.Duration) {
	s := &a.search
	host := reconcile.Situation{Region: a.Identity.Node().Region, Relays: a.link.Preferred,
		ListVersion: a.Identity.MemberList().GetVersion(), HasLeader: a.link.HasLeader(),
		Controllers: func() []*api.Node { return a.Identity.Servers(api.Role_ROLE_CONTROLLER) }}
	if c := a.link.current; c != nil {
		host.Linked = c.relay.Name
	}
	for _, service := range a.services {
		host.Need = max(host.Need, service.need)
	}

	effects := s.Step(now, host)
	if effects.HangUp {
		for _, c := range s.spares {
			c.Close()
		}
		s.spares = nil
	}
	if len(effects.Ask) > 0 {
		a.Env.AskControllers(effects.Ask, controllerCalls{a})
	}
	for _, relay := range effects.Dial {
		if len(s.spares) == 0 {
			a.Log.Info("nothing healthy is running and no permit comes: trying the other relays")
		}
		c := &spareConn{agent: a, relay: relay.Name}
		c.Conn = a.Env.Dial(relay, c)
		s.spares = append(s.spares, c)
	}
	if s.Done() == s.wasDone {
		return effects.Wake
	}
	s.wasDone = s.Done()
	// A service may have been waiting for the end of the search, before it does without a permit.
	for _, service := range a.services {
		service.touch()
	}
	return now
}

// CallEvents hears how the calls to controllers go. Each event names its controller.
type CallEvents interface {
	// Accepted says that its machine has taken the connection, and Established that the handshake is over.
	Accepted(controller string)
	Established(controller string)
	// Ended says that the call has failed, or that the Identity has been given the member list.
	Ended(controller string, gotMemberList bool)
}

type controllerCalls struct{ *Agent }

func (c controllerCalls) Accepted(controller string) { c.search.CallAccepted(c.Env.Now(), controller) }

func (c controllerCalls) Established(controller string) {
	c.search.CallEstablished(c.Env.Now(), controller)
}

func (c controllerCalls) Ended(controller string, gotMemberList bool) {
	c.search.CallEnded(controller, gotMemberList)
}

func (c *spareConn) Accepted() { c.agent.search.Progressed(c.agent.Env.Now(), c.relay) }

func (c *spareConn) Established() {
	c.usable = true
	c.agent.search.Progressed(c.agent.Env.Now(), c.relay)
	c.agent.reconnected()
}

// Received takes only what is signed. Neighbourhoods and challenges are for the host's own relay to give.
func (c *spareConn) Received(m *api.RelayToHost) {
	a := c.agent
	a.search.Spoke(a.Env.Now(), c.relay)
	if m.Permit != nil {
		a.search.Finished(c.relay)
	}
	if err := a.receive(&api.RelayToHost{MemberList: m.MemberList, Goals: m.Goals, Permit: m.Permit}); err != nil {
		a.Log.Warn("disconnecting from a relay", "relay", c.relay, "error", err)
		c.Failed(err)
	}
}

func (c *spareConn) Failed(error) {
	c.usable = false
	c.Close()
	c.agent.search.Finished(c.relay)
}

// ask sends an ask over the link, and over every spare connection.
func (a *Agent) ask(ask *api.Ask) {
	if a.Tracer != nil {
		a.Tracer.Asked(ask)
	}
	m := &api.HostToRelay{Ask: ask, FindsFolders: true}
	a.send(m)
	for _, c := range a.search.spares {
		if !c.usable {
			continue
		}
		if err := c.Send(m, writeTimeout); err != nil {
			c.Failed(err)
		}
	}
}
