package agent

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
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
