package hostdriver

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// maxStepGap is the longest that a machine goes without a step. It is a safety net: a machine says when it needs one.
const maxStepGap = 30 * time.Second

// A service carries out the decisions of one reconcile.Machine.
type service struct {
	name       string
	machine    *reconcile.Machine
	supervisor Supervisor
	log        *slog.Logger
	// goal is the last one that a relay brought.
	goal *api.Signed
	// mayHaveLeft says that this goal does not select the host's new labels. The machine keeps the old ones until a relay has spoken.
	mayHaveLeft bool
	// supervisorVersion is the version of Fleetwave that the supervisor runs, or is empty if there is no supervisor.
	supervisorVersion string
	// verifying has the builds that are being verified, and saving says that the memory is being written.
	verifying  []string
	saving     bool
	bottleneck bottleneckMeter
	programs   programWatch

	// state is the last that the supervisor sent, and lastOrder the number of the last order for that or for its stand-in.
	state     *api.SupervisorState
	lastOrder uint64
	// isData says that the goal is that of a data service, and data is then its stand-in for a supervisor.
	isData             bool
	data               *dataHolder
	saidToWaitFor      string
	blame              blame
	isFromEarlierAgent bool

	// The rest is the outcome of the last step.
	wakeAt time.Duration
	need   reconcile.Need
	report *api.ServiceReport
	// wants are the builds to fetch, and fetching says that one of them is not yet whole.
	wants    []*api.Stage
	fetching bool
	// keeps are the builds that must stay on the disk. The list is complete only if keepsKnown is set.
	keeps      []string
	keepsKnown bool
	// secrets is the last list that was given to Secrets.Want.
	secrets reconcile.SecretWants
}

// touch returns the machine, so that it can be given an event, and makes its next step due.
func (s *service) touch() *reconcile.Machine {
	s.wakeAt = 0
	return s.machine
}

func (s *service) has(goal *api.Signed) bool {
	return s.goal != nil && bytes.Equal(s.goal.Body, goal.GetBody())
}

func (a *Agent) service(name string) *service {
	if i, ok := a.position(name); ok {
		return a.services[i]
	}
	return nil
}

func (a *Agent) position(name string) (int, bool) {
	return slices.BinarySearchFunc(a.services, name, func(s *service, name string) int { return strings.Compare(s.name, name) })
}

func (a *Agent) addService(name string, memory *api.HostMemory, goal *api.Goal) *service {
	s := &service{name: name, log: a.Log.With("service", name), isFromEarlierAgent: goal != nil}
	s.machine = reconcile.New(a.Env.Now(), reconcile.Config{
		Host: a.Identity.Node(), ProofKey: a.Identity.ProofKey(), Nonce: a.newNonce, Holding: a.Builds.Holding,
		MissingSecret: func(refs []*api.SecretRef) error { return a.Secrets.Missing(name, refs) },
		Offered:       func(data string) reconcile.Offer { return a.offerTo(name, data) },
		Excused:       func(program uint64) (excused, known bool) { excused, known = s.blame.excused[program]; return },
		KeepsFolders:  a.FindFolders != nil && name != fleet.AgentService,

		HomeAwaitsRestart: func() bool { return a.HomeAwaitsRestart != nil && a.HomeAwaitsRestart(name) },
	}, memory, goal)
	s.supervisor = a.Env.ConnectSupervisor(name, func(state *api.SupervisorState) {
		if s.supervisorVersion = ""; state.Version != 0 {
			s.supervisorVersion = cmp.Or(state.FleetwaveVersion, "unknown")
		}
		a.noteEvents(s, state)
		s.state = state
		if a.followKind(s); s.data == nil {
			s.touch().Supervisor(a.shareRequests(s, state))
		}
		a.dataIsStale = a.dataIsStale || a.hasData || slices.ContainsFunc(state.Programs, func(p *api.Program) bool { return len(p.Data) > 0 })
	})
	i, _ := a.position(name)
	a.services = slices.Insert(a.services, i, s)
	s.noteKind(goal)
	a.followKind(s)
	return s
}

func (a *Agent) newNonce() []byte {
	nonce := make([]byte, fleet.NonceBytes)
	_, _ = a.Entropy.Read(nonce) // Neither crypto/rand nor the simulator's source can fail.
	return nonce
}

// stepServices steps only the machines that are due, since most events concern one service or none.
func (a *Agent) stepServices(now time.Duration) (wake time.Duration) {
	stepped := false
	a.stepData(now)
	for _, s := range a.services {
		if now >= s.wakeAt {
			a.stepService(s)
			stepped = true
		}
	}
	if stepped {
		a.removeUnusedBuilds()
	}
	wake = a.stepData(now)
	for _, s := range a.services {
		wake = earliest(wake, max(s.wakeAt, now)) // A data service and its readers make each other's steps due.
	}
	return wake
}

func (a *Agent) stepService(s *service) {
	s.machine.SetFanIn(a.link.FanIn())
	s.machine.Searched(a.search.Done())
	s.machine.SetInContact(a.search.InContact())
	now := a.Env.Now()
	actions, wake := s.machine.Step(now)
	for _, action := range actions {
		a.carryOut(s, action)
	}
	s.wakeAt = earliest(wake, now+maxStepGap)
	s.need = s.machine.Need()

	same := func(a, b *api.Stage) bool { return a == b || proto.Equal(a, b) }
	if wants := s.machine.Wants(); !slices.EqualFunc(wants, s.wants, same) {
		s.wants = wants
		a.Builds.Want(s.name, wants)
	}
	if secrets := s.machine.SecretWants(); a.Secrets != nil && !secrets.Equal(s.secrets) {
		s.secrets = secrets
		a.Secrets.Want(s.name, secrets)
	}
	s.fetching = slices.ContainsFunc(s.wants, func(w *api.Stage) bool { return !a.Builds.Holding(w.Build).Whole })
	s.keeps, s.keepsKnown = s.machine.Keeps()
	report := s.machine.Report()
	if trouble := report.GetTrouble(); trouble != "" && trouble != s.report.GetTrouble() {
		s.log.Warn(trouble)
	}
	s.report = report
	if a.hasData {
		a.afterStep(s)
	}
}

// order gives an order to a service's supervisor, or to its stand-in.
func (a *Agent) order(s *service, order *api.SupervisorOrder) {
	if s.lastOrder = order.Number; s.data == nil {
		s.supervisor.Send(order)
	} else {
		a.orderData(s, order)
	}
}

// removeUnusedBuilds does nothing until every service knows which builds it needs.
func (a *Agent) removeUnusedBuilds() {
	var keep []string
	for _, s := range a.services {
		if !s.keepsKnown {
			return
		}
		keep = append(keep, s.keeps...)
	}
	if !slices.Equal(keep, a.kept) {
		a.kept = keep
		a.Builds.Keep(keep)
	}
}

func (a *Agent) carryOut(s *service, action reconcile.Action) {
	level := slog.LevelDebug
	switch {
	case action.Save != nil:
		s.saving = true
		a.Env.Save(s.name, action.Save, func(err error) {
			s.saving = false
			s.touch().Saved(a.Env.Now(), err)
		})
	case action.Note != nil:
		a.Env.Note(s.name, action.Note)
	case action.Verify != "":
		a.verify(s, action.Verify, action.Doubted)
	case action.FindFolders != nil:
		a.FindFolders(s.name, *action.FindFolders, func(keepsHome bool, err error) {
			s.touch().FoundFolders(a.Env.Now(), *action.FindFolders, keepsHome, err)
		})
	case action.Order != nil:
		if action.Order.Order != nil { // An order with nothing in it is only a ping.
			level = slog.LevelInfo
		}
		a.order(s, action.Order)
	case action.Ask != nil:
		a.ask(action.Ask)
	case action.Proof != nil:
		if action.Proof.Mac == nil {
			level = slog.LevelInfo
		}
		a.send(&api.HostToRelay{Proof: action.Proof})
	}
	s.log.Log(context.Background(), level, action.Why)
}

func (a *Agent) verify(s *service, build string, doubted bool) {
	s.verifying = append(s.verifying, build)
	a.Env.Verify(build, doubted, func(ended time.Duration, err error) {
		s.verifying = slices.DeleteFunc(s.verifying, func(other string) bool { return other == build })
		if err != nil {
			s.log.Warn("a build failed verification", "error", err)
		}
		s.touch().Verified(ended, build, err)
	})
}
