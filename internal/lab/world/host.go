package world

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// A Disk holds a host's builds and its memory. It calls Host.BuildsChanged when a build has arrived.
type Disk interface {
	hostdriver.Builds
	// Load is called once by each agent, as it starts.
	Load() []*api.HostMemory
	Save(service string, memory *api.HostMemory)
	// Verify is called at the end of the reading, which takes VerifyTime.
	VerifyTime(build string) time.Duration
	Verify(build string) error
}

// A Host is a machine with two processes. The embedded one is the agent's.
type Host struct {
	*Process
	// Programs stands for the supervisors and all that they run, which outlive an agent.
	Programs *Process

	disk        Disk
	agent       *agent
	supervisors map[string]*Supervisor
}

// AddHost makes a process a host's agent. Its node must be the enrolled one, which has the host's number.
func (w *World) AddHost(p *Process, disk Disk) *Host {
	h := &Host{Process: p, Programs: w.NewProcess(p.Node, p.Clock, p.Random), disk: disk, supervisors: map[string]*Supervisor{}}
	h.Programs.Machine = p.Machine
	h.Programs.onStop = func() { clear(h.supervisors) }
	p.onStart, p.onStop = h.startAgent, h.stopAgent
	w.hosts = append(w.hosts, h)
	h.startAgent()
	return h
}

// BuildsChanged tells the agent that the disk holds something new.
func (h *Host) BuildsChanged() { h.agent.later(0, h.agent.driver.BuildsChanged) }

// Serving returns the program that has a service's traffic, or nil.
func (h *Host) Serving(service string) *api.Program {
	if s := h.supervisors[service]; s != nil && s.serving() != nil {
		return s.serving().Program
	}
	return nil
}

// LivePrograms returns those of a service's programs that have neither ended nor been told to stop.
func (h *Host) LivePrograms(service string) (live []*Program) {
	if s := h.supervisors[service]; s != nil {
		for _, p := range s.Programs {
			if p.live() {
				live = append(live, p)
			}
		}
	}
	return live
}

// CrashServing crashes the program that has a service's traffic, if there is one.
func (h *Host) CrashServing(service string) {
	if s := h.supervisors[service]; s != nil && s.serving() != nil {
		s.crash(s.serving(), Killed)
		s.announce()
	}
}

// An agent runs a hostdriver.Agent for one life of the host's process, and is its Environment.
type agent struct {
	*Host
	driver *hostdriver.Agent
	conns  []*hostConn
	// wakeAt is the time of the earliest step that has been scheduled, on the boot clock.
	wakeAt time.Duration
}

func (h *Host) startAgent() {
	a := &agent{Host: h}
	h.agent = a
	a.driver = hostdriver.New(hostdriver.Config{
		Env: a, Identity: identity{h}, Builds: h.disk, Secrets: allSecrets{}, Entropy: entropy{h.Random}, Random: h.Random,
		Log: h.World.AgentLog.With("host", h.Name), Tracer: h.World.Observer.AgentStarting(h),
	}, h.disk.Load())
	a.later(0, func() {})
}

func (h *Host) stopAgent() {
	for !h.poweredOff && len(h.agent.conns) > 0 {
		h.agent.conns[0].Close()
	}
}

// do runs an event, and then lets the driver decide.
func (a *agent) do(event func()) {
	event()
	if wake := a.driver.Step(); a.wakeAt <= a.boot() || wake < a.wakeAt {
		a.wakeAt = wake
		a.later(a.until(wake), func() {})
	}
}

// later is do after a delay, unless this agent has stopped by then.
func (a *agent) later(d time.Duration, event func()) {
	a.After(d, func() {
		if a.agent == a {
			a.do(event)
		}
	})
}

func (a *agent) Now() time.Duration { return a.boot() }

// RefreshMemberList has nothing to do, since every simulated host knows every relay.
func (a *agent) RefreshMemberList() {}

// AskControllers ends each call at once, for the same reason.
func (a *agent) AskControllers(controllers []*api.Node, events hostdriver.CallEvents) {
	for _, controller := range controllers {
		a.later(0, func() { events.Ended(controller.Name, false) })
	}
}

func (a *agent) Save(service string, memory *api.HostMemory, done func(error)) {
	a.later(a.delay(SaveMemory), func() {
		a.disk.Save(service, memory)
		done(nil)
	})
}

// Note has nothing to do, since no simulated save outlasts its agent.
func (a *agent) Note(string, *api.HostMemory) {}

func (a *agent) Verify(build string, _ bool, done func(ended time.Duration, err error)) {
	a.later(a.disk.VerifyTime(build), func() { done(a.boot(), a.disk.Verify(build)) })
}

func (a *agent) ConnectSupervisor(service string, changed func(*api.SupervisorState)) hostdriver.Supervisor {
	s := a.supervisors[service]
	if s == nil {
		s = &Supervisor{Host: a.Host, Service: service}
		a.supervisors[service] = s
	}
	s.client, s.Heard = &supervisorClient{supervisor: s, agent: a, changed: changed}, nil
	s.announce()
	return s.client
}

// allSecrets is the hostdriver.Secrets of a host that has every secret as soon as it is set.
type allSecrets struct{}

func (allSecrets) Want(string, reconcile.SecretWants)     {}
func (allSecrets) Missing(string, []*api.SecretRef) error { return nil }

// identity is a host's hostdriver.Identity.
type identity struct{ host *Host }

func (id identity) Node() *api.Node                                { return id.host.Node }
func (id identity) ProofKey() []byte                               { return fleet.ProofKey(fleetSecret, id.host.Node) }
func (id identity) Open(s *api.Signed, into proto.Message) error   { return id.host.World.open(s, into) }
func (id identity) Recall(s *api.Signed, into proto.Message) error { return id.Open(s, into) }
func (id identity) MemberList() *api.MemberList                    { return id.host.World.memberList }
func (id identity) AdoptMemberList(*api.Signed) error              { return nil }

// Servers is only ever asked for the relays.
func (id identity) Servers(api.Role) (relays []*api.Node) {
	for _, r := range id.host.World.Relays {
		relays = append(relays, r.Node)
	}
	return relays
}
