package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// stageRegions makes a stage of each of the regions a, b and c, with these gates before b and c.
func (r *rig) stageRegions(b, c *api.RolloutStage) {
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{}, b, c}
	for i, name := range []string{"a", "b", "c"} {
		spec.Stages[i].Name = name
		spec.Stages[i].Hosts = &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{name}}}}
	}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func newStagesRig(t *testing.T, b, c *api.RolloutStage) *rig {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000, DeadlineMs: 30_000})
	r.ending(r.ship("v1"))
	r.stageRegions(b, c)
	return r
}

func (r *rig) stagesRun(builds ...string) bool {
	for _, h := range r.hosts {
		if h.serving.GetBuild() != BuildID(builds[h.Region[0]-'a']) {
			return false
		}
	}
	return r.Svc().Running() == nil
}

func (r *rig) awaitStages(builds ...string) {
	r.T.Helper()
	r.runUntil("the stages running "+strings.Join(builds, ", "), func() bool { return r.stagesRun(builds...) })
}

func approve(build string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Build: BuildID(build)}}}
}

// A success bears the time at which it was proposed, and hosts are not past their bake until it has been committed.
func TestASoakCountsFromWhenTheSuccessWasCommitted(t *testing.T) {
	const soak, commitTakes = 10 * time.Second, 8 * time.Second
	r := newStagesRig(t, &api.RolloutStage{SoakMs: soak.Milliseconds()}, &api.RolloutStage{})
	first := r.ship("v2")
	r.ending(first)
	r.Time += commitTakes // The leader takes its next step when it hears that the entry has been applied.
	committed := r.Time
	r.runUntil("the second stage", func() bool { return r.Svc().Latest() != first })
	if soaked := r.Time - committed; soaked < soak {
		t.Errorf("the release soaked for %v", soaked)
	}
}

func TestAGateUsesNoDeadlineAndAnApprovalSurvivesAnElection(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{SoakMs: 60_000, Approval: true})
	r.ship("v2")
	r.awaitStages("v2", "v2", "v1")
	r.step()
	if got := r.waitingFor(); !strings.Contains(got, "a soak of 1m0s and an approval") {
		t.Errorf("the service waits for %q", got)
	}
	r.Must(approve("v2"))
	r.elect()
	r.runFor(50 * time.Second)
	if !r.stagesRun("v2", "v2", "v1") {
		t.Fatal("the approval cut the soak short")
	}
	r.awaitStages("v2", "v2", "v2")
	if last := r.Svc().Latest(); last.ApprovedBy != "ann" || last.HostCount != 3 {
		t.Errorf("the last rollout is %v", last)
	}
}

func TestAStageIsEnteredOnlyInItsWindow(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{Window: &api.Window{FromMinute: 17 * 60, ToMinute: 60}}, &api.RolloutStage{})
	r.ship("v2")
	r.runFor(20 * time.Second) // The rig's wall clock starts at 16:00.
	if got := r.waitingFor(); !r.stagesRun("v2", "v1", "v1") || !strings.Contains(got, "the window 17:00-01:00 UTC") {
		t.Fatalf("the service waits for %q", got)
	}
	r.WallOffset = time.Hour
	r.awaitStages("v2", "v2", "v2")
}

func TestANewerReleaseCarriesAnOlderOneAndEveryHostKeepsTheirBuilds(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{Approval: true})
	for _, build := range []string{"v2", "v3", "v4", "v5"} {
		r.ship(build)
		r.awaitStages(build, build, "v1")
	}
	staged := map[string]bool{}
	for _, stage := range r.Svc().Goal.Stage {
		staged[stage.Build] = true
	}
	if want := 4; len(staged) != want || staged[BuildID("v4")] {
		t.Errorf("hosts keep %d builds, want v1, v2, v3 and v5", len(staged))
	}
	r.Must(approve("v3"))
	r.awaitStages("v5", "v5", "v3")
	if err := r.Do(approve("v2")).Err; err == nil {
		t.Error("an older release could be approved after a newer one")
	}
}

func TestOneEntryWithdrawsFromEveryStageAfterThePermitsOfAllHaveRunOut(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{Approval: true}, &api.RolloutStage{Approval: true})
	bad := r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	r.Must(approve("v2"))
	r.awaitStages("v2", "v2", "v1")
	later := r.ship("v3")
	r.awaitStages("v3", "v2", "v1")

	order := &api.Command{Service: ServiceName, By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Stage: "b"}}}
	revoked := map[fleet.Scope]bool{}
	for _, scope := range r.Revokes(order) {
		revoked[scope] = true
	}
	if !revoked[fleet.Scope{Group: "stage-a", Release: later.Release.Id}] || !revoked[fleet.Scope{Group: "stage-b", Release: bad.Release.Id}] {
		t.Errorf("the order waits only for the permits of %v", revoked)
	}
	if _, kept, _ := r.FindRollout(bad.Id); kept.Withdrawal != nil {
		t.Fatal("the dry run changed the state")
	}
	r.Must(order)
	for _, release := range fleet.Releases(r.Svc().Goal) {
		if release.Build != BuildID("v1") {
			t.Errorf("the goal still has build %s", release.Build)
		}
	}
	if r.Svc().Barred(BuildID("v2")) == nil || r.Svc().Barred(BuildID("v3")) == nil {
		t.Errorf("the bars are %v", r.Svc().Bars)
	}
	r.awaitStages("v1", "v1", "v1")
}

func TestSettingsGoThroughTheStagesAndAreWithdrawnWithoutTheirBuild(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{Approval: true})
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{"CACHE": "off"}
	r.order(&api.Command{By: "ann", RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.runUntil("the settings reaching the last gate", func() bool { return len(r.Svc().Stages[2].Waiting) == 1 })
	if changed := r.serving(r.Svc().Stable()); changed != 6 {
		t.Errorf("%d hosts have the new settings, want those of two stages", changed)
	}
	r.order(withdraw())
	r.runUntil("every host being back", func() bool { return r.serving(r.Svc().Goal.Stable) == 9 })
	if r.Svc().Barred(BuildID("v1")) != nil || r.Svc().PendingSettings().GetWithdrawnWith() == "" {
		t.Errorf("the bars are %v, and the pending settings %v", r.Svc().Bars, r.Svc().PendingSettings())
	}
}

func TestTheBoundOnSwitchingHoldsInEachStageAndInARollbackOfSeveral(t *testing.T) {
	r, most := newTurnsRig(t, &api.Policy{BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 3}})
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{Approval: true})
	r.ship("next")
	r.awaitStages("next", "next", "stable")
	r.order(withdraw())
	r.awaitStages("stable", "stable", "stable")
	if total, _ := most(); total != 3 {
		t.Errorf("up to %d hosts switched at once, want 3", total)
	}
}

func TestTheLastWaveHasAnEpochOfItsOwnWhenAnEarlyOneHadTheWholeStage(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 1000})
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	first := r.ship("v1")
	r.runUntil("the first wave", func() bool { return len(first.Waves) == 1 })
	early := r.Svc().Goal.Epoch
	r.runUntil("the last wave", func() bool { return len(first.Waves) == 2 })
	if r.Svc().Goal.Epoch == early {
		t.Errorf("both waves have the epoch %d", early)
	}
}

func TestASoakDoesNotEndWhileTheStageBeforeIsSilent(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{SoakMs: 20_000}, &api.RolloutStage{})
	r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	for _, h := range r.hosts {
		h.dead = h.Region == "a" // The build takes its machines down, some time after the last bake.
	}
	r.runFor(time.Minute)
	if got := r.waitingFor(); !r.stagesRun("v2", "v1", "v1") || !strings.Contains(got, "hosts of stage a to return") {
		t.Fatalf("the stages are %v, and the service waits for %q", r.leader.Status(r.Svc()).Stages, got)
	}
	for _, h := range r.hosts {
		h.dead = false
	}
	r.awaitStages("v2", "v2", "v2")
}

func TestAStageWhoseHostsAreGoneCanBeRemoved(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{Approval: true})
	retire := func(region string) {
		for _, h := range r.hosts {
			if h.Region == region {
				h.dead = true
				r.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{
					Name: h.Name, Action: api.ChangeNodeRequest_ACTION_RETIRE, Reason: "the region has closed",
				}}})
			}
		}
	}
	apply := func(stages ...*api.RolloutStage) error {
		spec := proto.CloneOf(r.Svc().Spec)
		spec.Stages = stages
		return r.Do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
	}
	a, b, c := r.Svc().Spec.Stages[0], r.Svc().Spec.Stages[1], r.Svc().Spec.Stages[2]
	retire("b")
	r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	if apply(a, b) == nil || apply() == nil {
		t.Fatal("a stage that has hosts on an older release was removed")
	}
	if err := apply(a, c); err != nil {
		t.Fatal(err)
	}
	r.runFor(time.Minute)
	if !r.stagesRun("v2", "v1", "v1") {
		t.Fatal("the release did not wait at the next gate")
	}
	r.Must(approve("v2"))
	r.awaitStages("v2", "v1", "v2")

	retire("c")
	r.ship("v3")
	r.awaitStages("v3", "v1", "v2")
	if err := apply(); err != nil || r.Svc().Goal.Stable.Build != BuildID("v3") {
		t.Errorf("without stages the stable release is %v, and the error %v", r.Svc().Goal.Stable, err)
	}
}

func TestAWithdrawalSendsOnTheReleaseThatTheBadOneHadCarried(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{Approval: true}, &api.RolloutStage{})
	r.crashes = func(h *host, build string) bool { return h.Region == "c" && build == BuildID("bad") }
	for _, build := range []string{"v2", "bad"} {
		r.ship(build)
		r.awaitStages(build, "v1", "v1")
	}
	r.Must(approve("bad"))
	r.awaitStages("v2", "v1", "v1")
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}})
	r.Must(approve("v2"))
	r.awaitStages("v2", "v2", "v2")
}

func TestANewBuildNeedNotWaitOutThePauseAfterAStageHasStalled(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{})
	r.crashes = func(h *host, build string) bool { return h == r.hosts[8] && build == BuildID("v2") }
	r.ship("v2")
	r.runUntil("a stall", func() bool { return r.Svc().Latest().Ending.GetCause() == api.Cause_CAUSE_STALLED })
	r.ship("v3")
	if r.runFor(time.Minute); !r.stagesRun("v3", "v3", "v3") {
		t.Errorf("the service waits for %s", r.waitingFor())
	}
}

// newRegionsRig has the default deadline, and five stages whose rollouts take seven minutes each.
func newRegionsRig(t *testing.T) *rig {
	r := newRig(t, 5, &api.Policy{BakeMs: 1000})
	r.land("base")
	r.untilShipped("base")
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Policy.BakeMs, spec.Policy.WavesPercent = (7 * time.Minute).Milliseconds(), []float64{100}
	for _, h := range r.hosts {
		spec.Stages = append(spec.Stages, &api.RolloutStage{Name: h.Name,
			Hosts: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{h.Name}}}}})
	}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	return r
}

func TestACommitDoesNotWaitForEveryLaterStage(t *testing.T) {
	r := newRegionsRig(t)
	r.land("first")
	r.runFor(time.Minute)
	r.land("second")
	merged := r.Time
	r.runUntil("the second commit's success", func() bool { return r.Svc().StableIn(0).Commit == "second" })
	if took := r.Time - merged; took > 30*time.Minute {
		t.Errorf("the commit took %v", took)
	}
}

func TestOverdueCommitsDoNotKeepAReleaseFromTheLastStage(t *testing.T) {
	r := newRegionsRig(t)
	for i := range 16 {
		r.land(fmt.Sprint("commit-", i))
		r.runFor(4 * time.Minute)
	}
	if r.Svc().StableIn(4).Commit == "base" {
		t.Error("no commit has reached the last stage")
	}
}

func TestAnIncidentInALaterStageEndsOnlyThereAndSpreadsNoFurther(t *testing.T) {
	for _, cure := range []bool{false, true} {
		canaries := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "h4"}}}}
		r := newRig(t, 24, &api.Policy{BakeMs: 1000, WavesPercent: []float64{10, 100}, Canary: &api.Canaries{Hosts: canaries, GroupSize: 2}})
		spec := proto.CloneOf(r.Svc().Spec)
		spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
		r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		r.land("base")
		r.untilShipped("base")
		r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
		stopped := map[string]bool{}
		r.crashes = func(h *host, build string) bool {
			fails := h.Region == "c" && build != BuildID("cure")
			if fails && h.serving.GetBuild() != BuildID("cure") { // The rig itself never stops a program first.
				stopped[h.Name], h.serving = true, nil
			}
			return fails
		}
		for i := range 6 {
			r.land(fmt.Sprint("sound-", i))
			r.runFor(time.Minute)
		}
		if incidents := r.Svc().Incidents; len(incidents) != 1 || !r.inIncident() || len(stopped) > 2 || r.Svc().StableIn(1).Commit != "sound-5" {
			t.Fatalf("there were %d incidents, which stopped %v, and the second stage runs %s", len(incidents), stopped, r.Svc().StableIn(1).Commit)
		}
		last := "sound-5"
		if cure {
			last = "cure"
			r.land(last)
		} else {
			r.crashes = is()
		}
		r.runUntil("the last stage's success", func() bool { return r.Svc().StableIn(2).Commit == last && !r.inIncident() })
	}
}

func TestARolloutEndsOnceItCountsNoHost(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{})
	r.ship("v2")
	r.runUntil("the last stage", func() bool { return r.Svc().Running().GetStageIndex() == 2 })
	rollout := r.Svc().Running()
	for _, h := range r.hosts {
		if h.dead = h.Region == "c"; h.dead {
			retire := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Reason: "lost", Confirmed: true}
			r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: retire}})
		}
	}
	r.wantEnd(rollout, api.Cause_CAUSE_STALLED, 10*time.Second)
}

func TestABadBuildIsNotTriedOverAndOverWhileALaterStagesIncidentCannotBeProbed(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{})
	r.crashes = func(h *host, build string) bool { return h.Region == "c" || build == BuildID("bad") }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	for _, h := range r.hosts {
		h.dead = h.Region == "c"
	}
	r.runFor(time.Minute)
	before := len(r.Svc().Rollouts)
	r.land("bad")
	if r.runFor(2 * time.Minute); len(r.Svc().Rollouts) != before+1 {
		t.Errorf("the bad build had %d rollouts", len(r.Svc().Rollouts)-before)
	}
	r.land("fix")
	r.runUntil("the fix in the second stage", func() bool { return r.Svc().StableIn(1).Commit == "fix" })
}

func TestAFailureDuringAnElectionRestartsASoakOnce(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{SoakMs: 300_000}, &api.RolloutStage{})
	shipped := r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	r.runFor(200 * time.Second)
	r.elect()
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.Region == "a" })].fail(shipped.Release)
	if r.runFor(180 * time.Second); !r.stagesRun("v2", "v1", "v1") {
		t.Fatal("the new leader did not count the failure")
	}
	r.elect()
	if r.runFor(200 * time.Second); r.Svc().StableIn(1).Id != shipped.Release.Id {
		t.Errorf("the next leader counted it again: the service waits for %s", r.waitingFor())
	}
}

func TestAnIgnoredHostStaysInTheStageWhoseRolloutMayCountItAgain(t *testing.T) {
	r := newRig(t, 9, ignoring(1))
	r.ending(r.ship("v1"))
	spec := proto.CloneOf(r.Svc().Spec)
	early := &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{"early"}}}}
	spec.Stages = []*api.RolloutStage{{Name: "early", Hosts: early}, {Name: "late", Approval: true}}
	spec.Policy.BakeMs, spec.Policy.DeadlineMs = 20_000, 120_000
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	label := func(h *host, ring string) *api.Command {
		change := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: map[string]string{"ring": ring}}
		return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: change}}
	}
	for _, h := range r.hosts[:4] {
		r.Must(label(h, "early"))
	}
	away := r.hosts[0]
	away.dead = true
	r.runFor(70 * time.Second)
	next := r.ship("v2")
	if r.Do(label(away, "late")).Err == nil {
		t.Error("the host has the labels of a stage that has not approved what it is about to get")
	}
	r.runFor(5 * time.Second)
	away.dead = false
	if ending := r.ending(next); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Error(ending)
	}

	// A move to an earlier stage is allowed, and waits for the rollout's end.
	away = r.hosts[8]
	away.dead = true
	r.runFor(70 * time.Second)
	r.Must(approve("v2"))
	r.runUntil("the later stage's rollout", func() bool { return r.Svc().Running() != nil })
	next = r.Svc().Running()
	r.Must(label(away, "early"))
	if r.runFor(5 * time.Second); next.IgnoredHosts == nil || !r.Svc().HostsIn(1).Contains(away.Number) {
		t.Error("the ignored host has left the stage whose rollout may count it again")
	}
	away.dead = false
	if ending := r.ending(next); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Error(ending)
	}
}
