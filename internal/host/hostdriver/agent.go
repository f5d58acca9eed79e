// Package hostdriver carries out what a host decides. It joins each service's reconcile.Machine, the failover.Link and
// the reconcile.Search to the relays, the builds, the disk and the supervisors.
//
// It has no sockets, goroutines or clocks of its own, so the agent and the simulator run the same code. Nothing here is
// safe for concurrent use: the caller runs one event or callback at a time, and then calls Step.
package hostdriver

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/failover"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// An Environment does whatever takes time. No method blocks, and none calls back before it has returned.
type Environment interface {
	// Now reads the host's boot clock.
	Now() time.Duration
	// Dial starts a connection to a relay, and reports on it to events until it is closed.
	Dial(relay *api.Node, events ConnEvents) Conn
	// RefreshMemberList asks the controllers for the member list, and gives it to the Identity.
	RefreshMemberList()
	// AskControllers does the same, and reports on each call to events.
	AskControllers(controllers []*api.Node, events CallEvents)
	// Save calls done once the memory would survive a power cut.
	Save(service string, memory *api.HostMemory, done func(error))
	// Note leaves a memory for the next agent while a Save hangs. It need not survive a reboot.
	Note(service string, memory *api.HostMemory)
	// Verify checks a build's hashes, and reports when that ended. It reads every byte of one that is doubted.
	Verify(build string, doubted bool, done func(ended time.Duration, err error))
	// ConnectSupervisor calls changed with the supervisor's state: on connecting, after every order, and at every change.
	ConnectSupervisor(service string, changed func(*api.SupervisorState)) Supervisor
}

// A Supervisor runs one service's programs. Send does not block.
type Supervisor interface {
	Send(*api.SupervisorOrder)
}

// Builds are the builds on the host's disk, and the swarm that fetches them. No method blocks.
type Builds interface {
	// Want replaces the builds to be fetched for a service.
	Want(service string, stages []*api.Stage)
	// SetHosts says which other hosts may fetch those builds from this one.
	SetHosts(service string, hosts *api.Selector)
	// Drop takes the host out of a service's swarm.
	Drop(service string)
	// Keep removes every build but these.
	Keep(builds []string)
	SetNeighbourhood(*api.Neighbourhood)
	SetLimits(*api.Limits)
	Holding(build string) reconcile.Holding
	// Flow describes a download in progress. It is nil if nothing is known.
	Flow(build string) *api.Flow
}

// Secrets are the values of services' secrets on the host, and their fetching. No method blocks.
type Secrets interface {
	// Want replaces the secrets to be fetched and kept for a service.
	Want(service string, wants reconcile.SecretWants)
	// Missing says why the host lacks one of the secrets, or returns nil if it has them all.
	Missing(service string, refs []*api.SecretRef) error
}

// An Identity is the host's credentials and its copy of the member list. See identity.Identity.
type Identity interface {
	Node() *api.Node
	ProofKey() []byte
	Open(signed *api.Signed, into proto.Message) error
	Recall(signed *api.Signed, into proto.Message) error
	MemberList() *api.MemberList
	AdoptMemberList(*api.Signed) error
	Servers(api.Role) []*api.Node
}

// A Tracer watches an agent from the inside, so that a simulation can check what it knew when it acted.
type Tracer interface {
	GoalAdopted(goal *api.Goal)
	Asked(ask *api.Ask)
	// Answered is called with each permit that answers one of this agent's asks, whether or not it allows anything.
	Answered(permit *api.Permit, grant *api.Grant)
}

// Config is what an Agent works through.
type Config struct {
	// TellsEvents has the host tell its relay what happens to programs. A simulation has nobody to read that.
	TellsEvents bool
	// LeftToUpgrade, if set, says what must be done on the host before an upgrade can be finished. It must not block.
	LeftToUpgrade func() []string
	Env           Environment
	Identity      Identity
	Builds        Builds
	Secrets       Secrets // may be nil if no service has secrets
	// FindFolders starts to look for a release's lasting folders, and calls done later. It may be nil if the host has no real disk.
	FindFolders func(service string, find reconcile.FindFolders, done func(keepsHome bool, err error))
	// HomeAwaitsRestart is that of reconcile.Config, for a service. It may be nil.
	HomeAwaitsRestart func(service string) bool
	// DataInUse, if set, is told of each build of a data service that is offered to programs. It must not block.
	DataInUse func(service, build string)
	// Renew starts to fetch a new certificate for the Identity, and does not block. It may be nil if labels never change.
	Renew func()
	// Entropy supplies the nonces of asks, and Random the jitter of waits.
	Entropy io.Reader
	Random  *rand.Rand
	Log     *slog.Logger
	Tracer  Tracer // may be nil
	// Processor and Version are reported, if they are set.
	Processor, Version string
	// Run and Machine are for api.Report.
	Run     uint64
	Machine string
}

// An Agent is one run of a host's agent, from its start to its exit.
type Agent struct {
	Config
	services []*service // sorted by name
	// kept is the last list that was given to Builds.Keep.
	kept []string
	// node is what the certificate said at the last step.
	node *api.Node

	// hasData says that some service is a data service. stepData is due if dataIsStale, and otherwise at dataWake.
	hasData, dataIsStale bool
	dataWake             time.Duration

	link    link
	search  search
	reports reports
}

// New starts an agent with what each service last saved.
func New(cfg Config, memories []*api.HostMemory) *Agent {
	a := &Agent{Config: cfg, node: cfg.Identity.Node()}
	a.link.Config = failover.Config{
		Host: cfg.Identity.Node(), Random: cfg.Random.Float64,
		Relays: func() []*api.Node { return cfg.Identity.Servers(api.Role_ROLE_RELAY) },
	}
	for _, memory := range memories {
		goal, err := openGoal(memory.Goal, a.Identity.Recall)
		if err != nil {
			a.Log.Warn("ignoring a saved goal, and waiting for a relay to bring the present one", "error", err)
			continue
		}
		a.addService(goal.Service, memory, goal)
		a.Builds.SetHosts(goal.Service, goal.Hosts)
		if a.Tracer != nil {
			a.Tracer.GoalAdopted(goal)
		}
	}
	a.Builds.SetLimits(a.Identity.MemberList().GetLimits())
	return a
}

// Step makes every decision that is due, and carries it out. It returns when to step again if nothing happens first.
func (a *Agent) Step() time.Duration {
	a.noticeNewLabels()
	// The link asks for no step on account of a blocked service, so steps are never far apart.
	now := a.Env.Now() // Each reading is a system call.
	wake := earliest(now+2*fleet.ReportEvery, a.stepServices(now), a.stepLink(now), a.stepSearch(now), a.report(now))
	if a.link.stale {
		return now
	}
	return wake
}

// noticeNewLabels has every service look at its goal again when a renewed certificate has other labels. The host then
// reconnects, because a relay knows it by the certificate with which it connected.
func (a *Agent) noticeNewLabels() {
	before := a.node
	a.node = a.Identity.Node()
	if a.node == before || maps.Equal(a.node.Labels, before.Labels) {
		return
	}
	a.Log.Info("this host has new labels", "labels", a.node.Labels)
	for _, s := range a.services {
		// The service may have come to select the new labels, in a goal that the host could not be sent under the old ones.
		if s.mayHaveLeft = !s.machine.Selects(a.node); !s.mayHaveLeft {
			a.relabel(s)
		}
	}
	if c := a.link.current; c != nil {
		c.Failed(errors.New("the host must connect again with its new certificate"))
	}
}

func (a *Agent) relabel(s *service) {
	s.mayHaveLeft = false
	if member := s.touch().Relabel(a.node); !member {
		s.wants = nil
		a.Builds.Drop(s.name)
	}
}

// BuildsChanged says that Builds.Holding may have something new to say.
func (a *Agent) BuildsChanged() {
	for _, s := range a.services {
		s.touch()
	}
}

// A Health is what an agent's health check and metrics show.
type Health struct {
	Connected, HasLeader bool
	Services             []*api.ServiceReport
}

// HasLeader reports whether the host is connected to a relay that, as far as it knows, hears a leader.
func (a *Agent) HasLeader() bool { return a.link.HasLeader() }

// Health says how the agent stands.
func (a *Agent) Health() Health {
	return Health{Connected: a.link.current != nil, HasLeader: a.link.HasLeader(), Services: a.serviceReports()}
}

// receive takes a relay's message. An error means that the relay is not to be trusted.
func (a *Agent) receive(m *api.RelayToHost) error {
	if m.MemberList != nil {
		a.adoptMemberList(m.MemberList)
	}
	if m.Renew && a.Renew != nil {
		a.Renew()
	}
	for _, signed := range m.Goals {
		if err := a.adoptGoal(signed); err != nil {
			return err
		}
	}
	for _, s := range a.services {
		if s.mayHaveLeft { // A relay begins with the goals that select the host.
			a.relabel(s)
		}
	}
	for _, n := range m.Neighbourhoods {
		if a.service(n.Service) != nil {
			a.Builds.SetNeighbourhood(n)
		}
	}
	if m.Permit != nil {
		if err := a.takePermit(m.Permit); err != nil {
			return err
		}
	}
	if m.Challenge != nil {
		a.takeChallenge(m.Challenge)
	}
	return nil
}

func (a *Agent) adoptMemberList(signed *api.Signed) {
	version := a.Identity.MemberList().GetVersion()
	if err := a.Identity.AdoptMemberList(signed); err != nil {
		a.Log.Warn("cannot adopt a member list", "error", err)
	}
	// The limits are set even if the version is not new, since the list may have come from the controllers first.
	a.Builds.SetLimits(a.Identity.MemberList().GetLimits())
	if a.Identity.MemberList().GetVersion() != version {
		a.link.MemberListChanged(a.Env.Now())
	}
}

func (a *Agent) adoptGoal(signed *api.Signed) error {
	// Each new connection brings every goal again, and there is no need to check their signatures again.
	if slices.ContainsFunc(a.services, func(s *service) bool { return s.has(signed) }) {
		return nil
	}
	goal, err := openGoal(signed, a.Identity.Open)
	if err != nil {
		return err
	}
	s, member := a.service(goal.Service), fleet.Member(goal, a.Identity.Node())
	if (s == nil && !member) || (goal.Dismissal && member) {
		return nil
	}
	if s == nil {
		s = a.addService(goal.Service, nil, nil)
	}
	if !s.touch().Goal(signed, goal) {
		return nil
	}
	s.goal = signed
	s.noteKind(goal)
	a.followKind(s)
	a.Builds.SetHosts(s.name, goal.Hosts)
	s.log.Debug("new goal", "epoch", goal.Epoch)
	if a.Tracer != nil {
		a.Tracer.GoalAdopted(goal)
	}
	if !member {
		s.wants = nil
		a.Builds.Drop(s.name)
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

func (a *Agent) takePermit(permit *api.Permit) error {
	grant := new(api.Grant)
	if err := a.Identity.Open(permit.Grant, grant); err != nil {
		return fmt.Errorf("permit: %w", err)
	}
	for _, s := range a.services {
		if !s.machine.Granted(permit, grant) {
			continue
		}
		s.touch()
		if a.Tracer != nil {
			a.Tracer.Answered(permit, grant)
		}
	}
	return nil
}

func (a *Agent) takeChallenge(challenge *api.Challenge) {
	s := a.service(challenge.Service)
	if s == nil {
		// A proof with no MAC says no, and saves the leader from waiting for an answer.
		a.send(&api.HostToRelay{Proof: &api.Proof{Nonce: challenge.Nonce}})
		return
	}
	s.machine.ProofKey = a.Identity.ProofKey() // A rotation of the fleet's keys may have changed it.
	s.touch().Challenge(challenge)
}

// earliest returns the first of some times, of which zero stands for never.
func earliest(times ...time.Duration) (first time.Duration) {
	for _, at := range times {
		if at != 0 && (first == 0 || at < first) {
			first = at
		}
	}
	return first
}
