// Package reconcile decides what one host does about one service: which builds to fetch and keep, when to ask for a
// permit, and what to tell the supervisor. It touches no socket, disk or clock. The driver tells a Machine what has
// happened, calls Step, and carries out the actions; the agent does so for real and the lab in virtual time.
//
// The invariants:
//
//  1. A goal is on disk before a program is started or switched for it, and a lower epoch is never taken. A host whose disk
//     takes no writes still runs the goal's good releases: see disk.go.
//  2. A program is started only after its build was verified, once for each start. See verify.go for how long before.
//  3. A start or a switch carries the end of a permit for this very goal. The one exception is the last good build, on a
//     host that has had a permit before, has nothing healthy, and can get no permit from any region.
//  4. Every failure is counted. It counts against the release only if the program ran, and either nothing is wrong with
//     the host or the host has already been blamed maxExcuses times. The exceptions are a spare program (fallback.go), and one
//     that an unhealthy predecessor may have kept from starting (crowding.go).
//  5. A program of a stop-first release never runs beside another. The one that serves is stopped for its successor only
//     when that could be started at once. The same holds for one that is in the way of its successor.
//
// Start reading at Machine.Step and advance. choose.go decides which release to run, record.go counts failures, permit.go
// asks for permits, and cutoff.go decides when none can be had.
package reconcile

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// supervisorVersion is the newest supervisor protocol that these decisions are right for.
	supervisorVersion = 1
	// diskRetry is the pause after the disk has failed a save or a verification.
	diskRetry = time.Second
)

// Config is what a Machine knows of its host.
type Config struct {
	Host     *api.Node
	ProofKey []byte
	// Nonce returns fleet.NonceBytes bytes that nobody can foresee.
	Nonce func() []byte
	// Holding says, without blocking, what is on disk of a build. Call Step when its answers change.
	Holding func(build string) Holding
	// MissingSecret says, without blocking, why the host lacks one of these secrets, or returns nil if it has them all.
	// Call Step when its answers change.
	MissingSecret func([]*api.SecretRef) error
}

// Holding is the state of one build on the host's disk.
type Holding struct {
	Whole bool
	// Scanning means that an earlier agent left the build on disk, and its chunks are still being checked.
	Scanning bool
	// Trouble is the error of the disk that keeps the build from being fetched, if there is one.
	Trouble error
}

// An Action is one thing for the driver to do. Besides Why, one field is set.
type Action struct {
	Why string
	// Save is to be made durable. Answer with Saved.
	Save *api.HostMemory
	// Note is to be left for the next agent, without the disk, because a Save hangs. It has no answer.
	Note *api.HostMemory
	// Verify names a build to read back from disk and check. Answer with Verified.
	Verify string
	// Order is for the supervisor. Answer with Supervisor. The driver adds the folder, address and environment to a
	// start.
	Order *api.SupervisorOrder
	// Ask and Proof are for the relay, and may be lost. The answer to an ask goes to Granted.
	Ask   *api.Ask
	Proof *api.Proof
}

// A Machine holds the state of one service on one host. All times are readings of the host's boot clock. Step must
// follow every event, though several events may share one.
type Machine struct {
	Config
	startedAt time.Duration

	goal     *api.Goal
	assigned *api.Assignment // what the goal asks of this host; never nil
	memory   *api.HostMemory // what the host keeps on disk about the service
	disk     disk

	supervisor      *api.SupervisorState // nil until the first state arrives
	lastStarted     string               // the build of the last order to start one
	orders, awaited uint64               // the number of the last order, and of the last that changes anything
	lastProgram     uint64               // the highest program id seen or given out
	supervisorInUse bool                 // a supervisor may be running or have claimed ports, and has not been told to exit

	verifications []*verification
	verifyTakes   time.Duration // how long the last verification that passed took

	permits           permits
	servedUntil       time.Duration            // when something healthy was last serving
	faultAt           map[string]time.Duration // when the supervisor saw the failure that was counted at failedAt
	firstFaultAt      map[string]time.Duration // the same for the release's first failure, if that came since the agent started
	failedAt          map[string]time.Duration // the last failure of each rollout's release, since the agent started
	hostError         hostError
	blockedStarts     int            // host errors in a row, with any release, since something healthy last served
	lost              []*api.Program // programs that died with their supervisor, and are not yet counted
	temporaryFallback temporaryFallback
	challenges        []challenge
	turn              turn
	hostLoss          hostLoss
	crowding          crowding
	startProof        startProof
	warmUp            warmUp
	lateScore         lateScore
	asked             askedAt

	// The outcome of the last step.
	now, wake     time.Duration
	actions       []Action
	want          *api.Release // what the host should be running; nil for nothing
	withoutPermit bool         // want is the last good build, and needs no permit
	leftBehind    *api.Release // see api.Fact_KIND_LEFT_BEHIND
	onProbation   bool         // see api.Fact_KIND_ON_PROBATION
	standingIn    bool         // want is the goal's fallback, because the target gets no permit or has not arrived
}

// New returns the machine for a service. Memory is what was last saved, and goal is the goal in it, with its signature
// checked. Both are nil if the service is new to the host.
func New(now time.Duration, config Config, memory *api.HostMemory, goal *api.Goal) *Machine {
	m := &Machine{Config: config, startedAt: now, now: now, memory: &api.HostMemory{}, failedAt: map[string]time.Duration{}, faultAt: map[string]time.Duration{}}
	m.firstFaultAt = map[string]time.Duration{}
	m.assigned = fleet.Assign(goal, config.Host)
	if goal != nil {
		m.goal, m.memory = goal, proto.CloneOf(memory)
		m.supervisorInUse = memory.HasStarted && m.assigned.Release != nil // Its claims on ports outlive a reboot.
		m.disk.dirty, m.memory.Unsaved = memory.Unsaved, false
		if !memory.Unsaved {
			m.disk.saved = m.snapshot()
		}
	}
	return m
}

// Goal takes a goal whose signature has been checked, and reports whether it was newer than any before.
func (m *Machine) Goal(signed *api.Signed, goal *api.Goal) bool {
	if m.goal != nil && goal.Epoch <= m.goal.Epoch {
		return false
	}
	m.goal, m.assigned = goal, fleet.Assign(goal, m.Host)
	m.memory.Goal, m.disk.dirty = signed, true
	return true
}

// Relabel takes the host's new labels, and reports whether the goal selects it with those.
func (m *Machine) Relabel(host *api.Node) (member bool) {
	m.Host, m.assigned = host, fleet.Assign(m.goal, host)
	return fleet.Member(m.goal, host)
}

// Supervisor takes the supervisor's state. A supervisor that is not running has no programs, and has done every order.
func (m *Machine) Supervisor(state *api.SupervisorState) {
	if m.supervisor == nil && state.Version != 0 {
		m.supervisorInUse = true
	}
	wanted := m.liveProgram(m.want)
	m.supervisor = state
	m.noteLoss(wanted)
	for _, p := range state.Programs {
		m.lastProgram = max(m.lastProgram, p.Id)
		m.supervisorInUse = true
	}
}

// Step returns what is to be done now, and when to step again if nothing happens first. Zero means never.
func (m *Machine) Step(now time.Duration) (actions []Action, wake time.Duration) {
	m.now, m.wake, m.actions = now, 0, nil
	m.reviewPermits()
	m.noteWarmUp()
	m.weighTraffic()
	m.answerChallenges()
	if m.goal == nil {
		return m.actions, 0
	}
	m.rememberGood()
	if m.served() {
		m.blockedStarts = 0
	}
	if m.supervisorIsCurrent() {
		m.reviewCrowding()
		m.reviewStartProof()
		m.reviewRunning()
		m.countFailures()
		m.reviewFallbackCheck()
		m.reviewSecondLook()
		m.save()
		m.advance()
	}
	m.save()
	return m.actions, m.wake
}

// supervisorIsCurrent reports whether decisions can rest on the supervisor's state. It must answer, speak a protocol that
// this agent knows, and have carried out every order that changes anything.
func (m *Machine) supervisorIsCurrent() bool {
	s := m.supervisor
	return s != nil && !s.Unresponsive && s.Version <= supervisorVersion && s.Done >= m.awaited
}

func (m *Machine) act(a Action) { m.actions = append(m.actions, a) }

func (m *Machine) order(why string, order *api.SupervisorOrder) {
	m.orders++
	order.Number = m.orders
	if order.Order != nil {
		m.awaited = m.orders
	}
	m.act(Action{Order: order, Why: why})
}

// reached reports whether the moment has come, and if not, has the driver step again then.
func (m *Machine) reached(moment time.Duration) bool {
	if m.now >= moment {
		return true
	}
	if m.wake == 0 || moment < m.wake {
		m.wake = moment
	}
	return false
}

func (m *Machine) program(match func(*api.Program) bool) *api.Program {
	if i := slices.IndexFunc(m.supervisor.GetPrograms(), match); i >= 0 {
		return m.supervisor.Programs[i]
	}
	return nil
}

func (m *Machine) programWithID(id uint64) *api.Program {
	return m.program(func(p *api.Program) bool { return p.Id == id })
}

func (m *Machine) serving() *api.Program {
	return m.program(func(p *api.Program) bool { return p.Phase == api.Program_PHASE_SERVING })
}

// liveProgram returns the release's program if that is starting, ready or serving, and has not failed. A stop-first program that is
// healthy again counts too, since replacing it would be an outage.
func (m *Machine) liveProgram(r *api.Release) *api.Program {
	return m.program(func(p *api.Program) bool {
		recovered := p.Healthy && p.Phase == api.Program_PHASE_SERVING && exclusive(r, r)
		return runs(p, r) && (!faulty(p) || recovered) && p.Phase != api.Program_PHASE_DRAINING
	})
}

// served reports whether clients are being served by anything healthy.
func (m *Machine) served() bool { return m.serving().GetHealthy() }

func runs(p *api.Program, r *api.Release) bool {
	return p != nil && r != nil && p.GetRelease().GetId() == r.Id
}

func faulty(p *api.Program) bool { return p.GetFault() != api.Program_FAULT_UNSPECIFIED }

func name(r *api.Release) string { return "build " + fleet.Short(r.GetBuild()) }

// doubled is base doubled the given number of times, but no more than limit.
func doubled(base time.Duration, times int, limit time.Duration) time.Duration {
	for ; times > 0 && base < limit; times-- {
		base *= 2
	}
	return min(base, limit)
}
