package agent

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func agentOf(build string, sequence uint64) launcher.Agent {
	release := &api.Release{Id: "release of " + build, Build: build, Sequence: sequence}
	return (&agentProgram{&api.Program{Id: sequence, Release: release}, launcher.Agent{SHA256: build}}).agent()
}

func beginUpgrader(t *testing.T, record launcher.Record, launch launcher.Launch, hearsLeader bool) *upgrader {
	u := newUpgrader(t.TempDir(), &launcher.Client{Launch: launch}, func() bool { return hearsLeader }, slog.New(slog.DiscardHandler))
	if err := u.folder.Write(record); err != nil {
		t.Fatal(err)
	}
	u.begin(t.Context())
	return u
}

func TestAnAgentThatGotNoPermitIsNotBlamedDuringAnOutage(t *testing.T) {
	for hearsLeader, want := range map[bool]api.Program_Fault{true: api.Program_FAULT_NEVER_READY, false: api.Program_FAULT_HOST} {
		synctest.Test(t, func(t *testing.T) {
			tried := agentOf("new", 2)
			launch := launcher.Launch{Failures: []launcher.Failure{{Agent: tried, Unproved: true}}}
			if got := beginUpgrader(t, launcher.Record{OnTrial: &tried}, launch, hearsLeader).programs[0].Fault; got != want {
				t.Errorf("when hearing a leader is %t, the fault is %v, and not %v", hearsLeader, got, want)
			}
		})
	}
}

func TestARebootStartsNeitherACandidateNorAWithdrawnAgent(t *testing.T) {
	old, tried := agentOf("old", 1), agentOf("new", 2)
	u := beginUpgrader(t, launcher.Record{Confirmed: []launcher.Agent{old}, OnTrial: &tried}, launcher.Launch{Agent: tried, OnTrial: true}, true)
	expect := func(when string, goal *api.Goal, want string) {
		u.goal = goal
		if u.confirm(); u.folder.Read().Confirmed[0].SHA256 != want {
			t.Errorf("%s, a reboot would not start the %s agent", when, want)
		}
	}
	before, after := &api.Goal{Stable: programOf(old).Release}, &api.Goal{Stable: programOf(tried).Release}
	expect("before the agent has proved itself", after, "old")
	u.switchTo(u.self, 1<<62)
	expect("before its rollout has succeeded", before, "old")
	expect("after the success", after, "new")
	expect("after the withdrawal", &api.Goal{Stable: before.Stable, Withdrawn: []string{"new"}}, "old")
}

// startOf returns the order to start an agent whose binary has these contents.
func startOf(t *testing.T, contents string, permitEnds time.Duration) *api.StartProgram {
	dir := t.TempDir()
	check(os.WriteFile(filepath.Join(dir, fleet.AgentVersionFile), []byte("2.0.0"), 0o644))
	check(os.WriteFile(filepath.Join(dir, fleet.AgentBinary(runtime.GOARCH)), []byte(contents), 0o755))
	return &api.StartProgram{Program: 9, Release: programOf(agentOf("new", 2)).Release, Dir: dir, ByNs: int64(permitEnds)}
}

func TestAnAgentDoesNotMakeWayForOneThatCannotBeExecuted(t *testing.T) {
	u := beginUpgrader(t, launcher.Record{}, launcher.Launch{}, true)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that the start does not wait for its permit to end
	u.start(ctx, startOf(t, "no program", clock.Boot()+time.Hour))
	if p := u.programs[1]; p.Fault != api.Program_FAULT_HOST {
		t.Errorf("got {%v}, but want a fault of the host", p.Program)
	}
}

func TestAFailedHandoverIsFollowedByAPause(t *testing.T) {
	const contents = "#!/bin/sh"
	tried := agentOf("new", 2)
	tried.SHA256 = fmt.Sprintf("%x", sha256.Sum256([]byte(contents)))
	launch := launcher.Launch{Failures: []launcher.Failure{{Agent: tried, NotStarted: true, Why: "was not started: its permit ran out first"}}}
	u := beginUpgrader(t, launcher.Record{OnTrial: &tried, Tried: tried.SHA256, Tries: 9}, launch, true)
	u.start(t.Context(), startOf(t, contents, 0))
	if p := u.programs[2]; p.Fault != api.Program_FAULT_HOST || !strings.Contains(p.Why, "permit ran out") {
		t.Errorf("during the pause, got {%v}", p.Program)
	}
	u.pauseEnds = 0
	u.start(t.Context(), startOf(t, contents, 0))
	if p := u.programs[3]; p.Phase != api.Program_PHASE_READY {
		t.Errorf("after the pause, got {%v}", p.Program)
	}
}

func TestAnAgentThatIsWithdrawnWhileTheRecordCannotBeWrittenIsNotStartedAgain(t *testing.T) {
	old, bad := agentOf("old", 1), agentOf("bad", 2)
	u := beginUpgrader(t, launcher.Record{Confirmed: []launcher.Agent{bad, old}}, launcher.Launch{Agent: bad}, true)
	record := filepath.Join(string(u.folder), "record.json")
	check(os.Remove(record))
	check(os.Mkdir(record, 0o700)) // No file can replace it.
	for _, a := range []launcher.Agent{old, bad} {
		check(os.MkdirAll(u.folder.Binary(a.SHA256), 0o700))
	}
	u.goal = &api.Goal{Stable: programOf(old).Release, Withdrawn: []string{"bad"}}
	u.confirm()
	for sum, want := range map[string]bool{"old": true, "bad": false} {
		if _, err := os.Stat(u.folder.Binary(sum)); (err == nil) != want {
			t.Errorf("looking for the %s binary: %v", sum, err)
		}
	}
}

func TestAHostThatBootsLearnsWhichAgentsHaveBeenWithdrawn(t *testing.T) {
	t.Parallel()
	f := identitytest.NewFleet(t)
	home, abroad := newFakeRelay(t, f, "home", "east"), newFakeRelay(t, f, "abroad", "west")
	f.SetServers(home.node, abroad.node)
	home.with(func() { home.mute = true })
	old, bad := agentOf("old", 1), agentOf("bad", 2)
	goal := f.Sign(&api.Goal{Service: fleet.AgentService, Epoch: 3, Stable: programOf(old).Release, Withdrawn: []string{"bad"}})
	abroad.greetWith(&api.RelayToHost{Goals: []*api.Signed{goal}})
	id := f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1})
	supervisortest.Eventually(t, "only the bad agent is found withdrawn", func() bool {
		return slices.Equal(Withdrawn(t.Context(), id, []launcher.Agent{bad, old}), []string{"bad"})
	})
}

func TestTheAgentBeforeShowsWhetherThereIsAnOutage(t *testing.T) {
	t.Parallel()
	f, dir := identitytest.NewFleet(t), t.TempDir()
	relay := newFakeRelay(t, f, "relay", "east")
	f.SetServers(relay.node)
	relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{f.Sign(&api.Goal{Service: fleet.AgentService, Epoch: 1, Stable: programOf(agentOf("old", 1)).Release})}})
	check(f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1}).SaveTo(dir))
	supervisortest.Eventually(t, "a permit", func() bool { return AskMain(dir) == 0 })
	relay.with(func() { relay.mute = true })
	if askBinary(t.Context(), must(os.Executable()), dir) != exitNoPermit {
		t.Error("an outage was not seen")
	}
	if askBinary(t.Context(), "/bin/false", dir) == exitNoPermit {
		t.Error("a binary that cannot ask has shown an outage")
	}
}

// stopAtHandover is a log that ends its goroutine where the upgrader would end the process.
type stopAtHandover chan struct{}

func (s stopAtHandover) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "handing over to another agent") {
		close(s)
		runtime.Goexit()
	}
	return len(line), nil
}

func TestATrialIsPutOffIfTheAgentBeforeGetsNoPermitEither(t *testing.T) {
	t.Parallel()
	old, tried := agentOf("old", 1), agentOf("new", 2)
	u := beginUpgrader(t, launcher.Record{Confirmed: []launcher.Agent{old}, OnTrial: &tried}, launcher.Launch{Agent: tried, OnTrial: true}, false)
	check(os.MkdirAll(filepath.Dir(u.folder.Binary("old")), 0o700))
	check(os.WriteFile(u.folder.Binary("old"), fmt.Appendf(nil, "#!/bin/sh\nexit %d\n", exitNoPermit), 0o755))
	handedBack := make(stopAtHandover)
	u.log = slog.New(slog.NewTextHandler(handedBack, nil))
	go u.run(t.Context(), func(*api.SupervisorState) {})
	select {
	case <-handedBack:
	case <-time.After(2 * proveWithin):
		t.Fatal("the agent did not hand back")
	}
	if u.folder.Read().OnTrial != nil {
		t.Error("the agent before would count the trial as failed")
	}
}

func TestAnAgentThatIsKilledOnItsFirstTrialGetsAnother(t *testing.T) {
	for tries, want := range map[int]api.Program_Fault{1: api.Program_FAULT_HOST, 2: api.Program_FAULT_NEVER_READY} {
		tried := agentOf("new", 2)
		launch := launcher.Launch{Failures: []launcher.Failure{{Agent: tried, Why: "was ended by the signal killed"}}}
		if got := beginUpgrader(t, launcher.Record{OnTrial: &tried, Tried: "new", Tries: tries}, launch, true).programs[0].Fault; got != want {
			t.Errorf("on try %d the fault is %v, and not %v", tries, got, want)
		}
	}
}

func TestNoRebootStartsAnEarlierAgentThatIsBeingRolledOutAgain(t *testing.T) {
	a, b, again := agentOf("a", 1), agentOf("b", 2), agentOf("a", 3)
	u := beginUpgrader(t, launcher.Record{Confirmed: []launcher.Agent{b, a}}, launcher.Launch{Agent: b}, true)
	u.goal = &api.Goal{Stable: programOf(b).Release, Fallback: programOf(a).Release}
	record, handover := u.switchOf(programOf(again))
	if handover.ProveWithin == 0 {
		t.Error("it gets no trial")
	}
	goal := u.goal
	u = beginUpgrader(t, record, launcher.Launch{Agent: again, OnTrial: true}, true)
	u.goal = goal
	u.switchTo(u.self, 1<<62)
	if u.confirm(); len(u.record.Confirmed) != 1 || u.record.Confirmed[0].SHA256 != "b" {
		t.Errorf("a reboot may start %v", u.record.Confirmed)
	}
}

func TestAnAgentThatIsPausedOnItsFirstTrialGetsAnotherButNotOneThatHangs(t *testing.T) {
	for paused, want := range map[bool]api.Program_Fault{true: api.Program_FAULT_HOST, false: api.Program_FAULT_NEVER_READY} {
		tried := agentOf("new", 2)
		launch := launcher.Launch{Failures: []launcher.Failure{{Agent: tried, Why: "stopped making progress", Paused: paused}}}
		if got := beginUpgrader(t, launcher.Record{OnTrial: &tried, Tried: "new", Tries: 1}, launch, true).programs[0].Fault; got != want {
			t.Errorf("with paused=%t the fault is %v, and not %v", paused, got, want)
		}
	}
}

func TestAnAgentOnTrialBeginsItsBakeOnlyOnceItsSupervisorsHaveFollowed(t *testing.T) {
	tried := agentOf("new", 2)
	u := beginUpgrader(t, launcher.Record{OnTrial: &tried}, launcher.Launch{Agent: tried, OnTrial: true}, true)
	u.followers.Note("web", t.TempDir(), &api.SupervisorState{Version: 1, Programs: []*api.Program{{Phase: api.Program_PHASE_STARTING}}})
	if _, _ = u.awaitSupervisors(); u.rehearsed.Err() != nil {
		t.Error("supervisors may be replaced before the agent has had a permit")
	}
	u.switchTo(u.self, 1<<62)
	if _, _ = u.awaitSupervisors(); !u.self.Unchecked || u.self.HealthySinceNs != 0 || u.rehearsed.Err() == nil {
		t.Errorf("beside an outdated supervisor, the agent is %v", u.self.Program)
	}
	u.followers.Note("web", t.TempDir(), &api.SupervisorState{Exiting: true})
	if _, _ = u.awaitSupervisors(); u.self.Unchecked || u.self.HealthySinceNs == 0 {
		t.Errorf("with none left, the agent is %v", u.self.Program)
	}
}
