package rollout_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestACommitIsNotLiveWhileAServiceOfItsBranchHasYetToSeeIt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.mergeAndBuild("aaaaaaa1", "aaaaaaa2", "aaaaaaa3")
	r.runUntil("a success", func() bool { return r.Svc().Stable() != nil })

	apply := func(cmd *api.Command) {
		t.Helper()
		if cmd.At = r.Stamp(); r.Apply(r.Index()+1, cmd).Err != nil {
			t.Fatalf("the replicated state rejected %v", cmd)
		}
	}
	follow := func(name, branch, head string) {
		spec := proto.CloneOf(r.Svc().Spec)
		spec.Name, spec.Source.Branch = name, branch
		apply(&api.Command{Service: name, Kind: &api.Command_ApplyService{ApplyService: spec}})
		seen := &api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: head}}}
		apply(&api.Command{Service: name, Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	}
	follow("behind", r.Svc().Spec.Source.Branch, "aaaaaaa1")
	follow("began-later", r.Svc().Spec.Source.Branch, "aaaaaaa3")
	follow("other-branch", "other", "aaaaaaa1")

	where, err := r.leader.WhereInAll(r.Stamp(), r.Services(), "aaaaaaa2")
	if err != nil || where.Service != "behind" || where.Stage != "waiting" ||
		len(where.Others) != 1 || where.Others[0].Stage != "live" {
		t.Errorf("the answer is %v, %v", where, err)
	}
}

func (r *rig) whereIs(id string) *api.GetCommitResponse {
	return r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID(id))
}

func TestACommitIsLiveOnlyWhileTheStableReleaseHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		ship         *api.StartRolloutRequest
		older, newer string
	}{
		"an older commit":       {&api.StartRolloutRequest{Commit: "older"}, "live", "withdrawn"},
		"an older build":        {&api.StartRolloutRequest{Build: statetest.BuildID("older")}, "live", "withdrawn"},
		"the same build":        {&api.StartRolloutRequest{Build: statetest.BuildID("newer")}, "live", "live"},
		"a build from a folder": {&api.StartRolloutRequest{Build: statetest.BuildID("folder")}, "unknown", "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newGateRig(t, &api.RolloutStage{})
			r.shipEach("older", "newer")
			r.awaitStages("newer", "newer", "newer")
			r.Publish("folder")
			r.Must(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: c.ship}})
			r.runFor(time.Minute)
			for id, want := range map[string]string{"older": c.older, "newer": c.newer} {
				live := want == "live"
				if got := r.whereIs(id); got.Stage != want || live != (got.LiveHosts == 9) || live != (got.Stages[2].State == "live") {
					t.Errorf("want %s, and got %v", want, got)
				}
			}
			if strings.Contains(r.waitingFor(), "lacks commit newer") != (c.newer != "live") {
				t.Errorf("the service waits for %q", r.waitingFor())
			}
			r.shipEach("next")
			if got := r.whereIs("newer").Stage; c.newer != "live" && got == "live" {
				t.Error("it is live again, though only the first stage has it")
			}
			if r.awaitStages("next", "next", "next"); r.whereIs("newer").Stage != "live" {
				t.Errorf("after the next commit it is %v", r.whereIs("newer"))
			}
		})
	}
}

func TestACommitIsNotOnHostsThatRunItsDroppedRevert(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("base", "harm")
	r.mergeRevert("revert", "harm")
	r.Built("revert")
	r.untilShipped("revert")
	r.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "harm"})
	if got := r.whereIs("harm"); got.LiveHosts > 0 || got.Stage == "live" {
		t.Errorf("the answer is %v", got)
	}
}

func TestACommitIsNotStagedUntilABuildWithItHasPassedTheCanaries(t *testing.T) {
	r := newCanaryRig(t, 4, 2)
	r.land("first", "second")
	r.runUntil("a prefetch", func() bool { return r.Svc().Next != nil })
	for _, id := range []string{"first", "second"} {
		if got := r.whereIs(id); got.Stage != "canary" {
			t.Errorf("the answer is %v", got)
		}
	}
}

func TestACommitHasNotFailedWhileTheSettingsThatItRanUnderAreUntried(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = func(h *host, _ string) bool {
		wanted := fleet.Assign(r.goal, h.Node).Release
		return wanted.GetRun().GetEnv()["MODE"] == "wrong" && !h.gaveUp(wanted)
	}
	r.hosts[4].slow = true
	r.land("first")
	r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
	r.applyMode("wrong")
	r.land("sound")
	r.afterStep = func() {
		if got := r.whereIs("sound"); got.Stage == "failed" {
			t.Fatalf("the answer is %v", got)
		}
	}
	r.runFor(time.Minute)
	r.hosts[4].slow = false
	r.untilShipped("sound")
}
