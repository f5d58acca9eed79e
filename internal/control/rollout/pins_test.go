package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// newPinRig returns a fleet that has shipped the commits "old" and "base".
func newPinRig(t *testing.T, hosts int, policy *api.Policy) *rig {
	t.Parallel()
	r := newRig(t, hosts, policy)
	r.landAndShip("old", "base")
	r.runFor(fleet.ReportLife)
	return r
}

func (r *rig) landAndShip(ids ...string) {
	r.T.Helper()
	for _, id := range ids {
		r.land(id)
		r.untilShipped(id)
	}
}

func pinOrder(order *api.PinRequest, selector ...string) *api.Command {
	order.Reason = "a test"
	order.Hosts, _ = fleet.ParseSelector(selector...)
	return &api.Command{By: "ann", Kind: &api.Command_Pin{Pin: order}}
}

// pin gives an order and builds its ref, on top of the stable commit.
func (r *rig) pin(order *api.PinRequest, selector ...string) *api.Pin {
	r.T.Helper()
	before := len(r.Svc().Pins)
	r.order(pinOrder(order, selector...))
	r.runUntil("the pin", func() bool { return len(r.Svc().Pins) > before })
	for _, job := range r.Svc().PinJobs() {
		done := &api.FinishCommitRequest{Job: job.Job, Build: r.Publish(order.Ref), RefCommit: order.Ref, Base: r.Svc().Stable().Commit}
		r.Must(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: done}})
	}
	return r.Svc().Pins[before]
}

func (r *rig) pinned(order *api.PinRequest, selector ...string) *api.Pin {
	r.T.Helper()
	pin := r.pin(order, selector...)
	r.runUntil("the pin being in force", func() bool { return pin.Settled != nil })
	return pin
}

func (r *rig) pinEnds(pin *api.Pin, want api.PinEnding_Cause) {
	r.T.Helper()
	r.runUntil("the end of the pin", func() bool { return state.PinIsOver(pin) })
	if r.runFor(5 * time.Second); pin.Ending.Cause != want {
		r.T.Errorf("the pin ended as %v, and should have as %v", pin.Ending, want)
	}
}

func (r *rig) mergePin(pin *api.Pin, as string, parts ...string) {
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
		After: r.Svc().Head, MergedPins: map[string]string{pin.Id: as}, MergedInParts: []*api.Pin{{Id: pin.Id, MergedParts: parts}},
	}}})
}

func (r *rig) unpin() {
	r.order(&api.Command{By: "ann", Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{}}})
}

func (r *rig) rollBackOverPins(req *api.RollbackRequest) {
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: req}})
	r.runUntil("the rollback", func() bool { return r.Svc().FrozenBecause != "" })
}

func (r *rig) hostsOn(word string) (n int) {
	for _, h := range r.hosts {
		if h.serving.GetBuild() == statetest.BuildID(word) {
			n++
		}
	}
	return n
}

func (r *rig) wantHostsOn(word string, want int) {
	r.T.Helper()
	if got := r.hostsOn(word); got != want {
		r.T.Errorf("%d hosts serve %s, and %d should", got, word, want)
	}
}

func TestOnlyATreeWithTheHotfixReplacesIt(t *testing.T) {
	r := newPinRig(t, 4, nil)
	pin := r.pinned(&api.PinRequest{Ref: "hotfix", UntilMerged: true})
	r.land("lacks-it")
	r.Merge("has-it")
	r.runFor(time.Minute)
	r.mergePin(pin, "has-it")
	r.elect()
	r.runFor(time.Minute)
	if r.wantHostsOn("hotfix", 4); r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID("base")).Stage != "live" {
		t.Error("the commit under the hotfix is not shown as live")
	}
	r.Built("has-it")
	r.pinEnds(pin, api.PinEnding_CAUSE_MERGED)
	r.wantHostsOn("has-it", 4)

	if r.rollBackOverPins(&api.RollbackRequest{}); pin.Ending != nil {
		t.Error("the hotfix is stable again, and its pin is not in force")
	}
}

func TestAHotfixWhoseMergeIsRevertedStays(t *testing.T) {
	r := newPinRig(t, 4, nil)
	pin := r.pinned(&api.PinRequest{Ref: "hotfix", UntilMerged: true})
	r.Merge("has-it")
	r.mergePin(pin, "has-it")
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{
		ObserveCommits: &api.ObserveCommitsRequest{After: "has-it", Commits: []*api.Commit{{Id: "revert", Reverts: []string{"has-it"}}}},
	}})
	r.mergePin(pin, "has-it") // Another builder's report is late.
	r.Built("revert")
	r.runFor(time.Minute)
	r.wantHostsOn("hotfix", 4)
}

func TestAHotfixStaysWhileAPartOfItsMergeIsHeld(t *testing.T) {
	r := newPinRig(t, 4, nil)
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Source.Hold = true
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	pin := r.pinned(&api.PinRequest{Ref: "hotfix", UntilMerged: true})
	r.Merge("unrelated", "first", "last")
	for _, id := range []string{"unrelated", "first"} {
		r.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: id, Reason: "a test"}}})
	}
	r.mergePin(pin, "last", "first")
	r.BuiltAs("last", "half")
	r.runFor(time.Minute)
	r.wantHostsOn("hotfix", 4)

	r.Must(&api.Command{By: "ann", Kind: &api.Command_FreeCommit{FreeCommit: &api.CommitOrder{Commit: "first"}}})
	r.Built("first")
	r.BuiltAs("last", "whole")
	r.pinEnds(pin, api.PinEnding_CAUSE_MERGED)
	r.wantHostsOn("whole", 4)
}

func TestAHotfixStaysIfAPartOfItsMergeIsReverted(t *testing.T) {
	r := newPinRig(t, 4, nil)
	pin := r.pinned(&api.PinRequest{Ref: "hotfix", UntilMerged: true})
	r.Merge("first", "last")
	r.mergePin(pin, "last", "first")
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{
		ObserveCommits: &api.ObserveCommitsRequest{After: "last", Commits: []*api.Commit{{Id: "revert", Reverts: []string{"first"}}}},
	}})
	r.Built("revert")
	r.runFor(time.Minute)
	r.wantHostsOn("hotfix", 4)

	r.land("again")
	r.mergePin(pin, "again", "first", "last")
	r.pinEnds(pin, api.PinEnding_CAUSE_MERGED)
}

func TestTheNewestReleaseReturnsAfterAPinOfAnOlderOne(t *testing.T) {
	r := newPinRig(t, 4, nil)
	pin := r.pinned(&api.PinRequest{Release: "old", ForMs: time.Minute.Milliseconds()})
	r.wantHostsOn("old", 4)
	r.pinEnds(pin, api.PinEnding_CAUSE_TIME)
	r.wantHostsOn("base", 4)
}

func TestAPinForAWhileDoesNotReplaceAHotfix(t *testing.T) {
	r := newPinRig(t, 4, nil)
	hotfix := r.pinned(&api.PinRequest{Ref: "hotfix", UntilMerged: true})
	err := r.Do(pinOrder(&api.PinRequest{Release: "old", ForMs: time.Minute.Milliseconds()})).Err
	if err == nil || !strings.Contains(err.Error(), hotfix.Id) {
		t.Errorf("the answer is %v, and should name the hotfix's pin", err)
	}
	r.runFor(3 * time.Minute)
	r.wantHostsOn("hotfix", 4)
}

func TestAPinKeepsToTheWavesAndTheBound(t *testing.T) {
	r := newPinRig(t, 30, &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 20_000, MaxUnavailable: &api.Amount{Hosts: 2}})
	r.switchTakes, r.afterStep = time.Second, func() {
		if down := 30 - r.hostsOn("base") - r.hostsOn("pull"); down > 2 {
			t.Fatalf("%d hosts are down", down)
		}
	}
	pin := r.pin(&api.PinRequest{Ref: "pull", Count: 10})
	r.runFor(15 * time.Second)
	r.wantHostsOn("pull", 2)
	r.elect()
	r.runUntil("the pin being in force", func() bool { return pin.Settled != nil })
	r.wantHostsOn("pull", 10)
	r.unpin()
	r.pinEnds(pin, api.PinEnding_CAUSE_ORDER)
	r.wantHostsOn("base", 30)
}

func TestStagesWithNoReleaseYetHoldNoHostOnItsPin(t *testing.T) {
	r := newRig(t, 6, &api.Policy{BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 1}})
	r.stageRegions(&api.RolloutStage{Approval: true}, &api.RolloutStage{})
	r.land("base")
	r.runUntil("the first stage", func() bool { return r.hostsOn("base") == 2 && r.Svc().Running() == nil })
	pin := r.pinned(&api.PinRequest{}, "region=a")
	r.unpin()
	r.pinEnds(pin, api.PinEnding_CAUSE_ORDER)
}

func TestABadRefStopsInItsFirstWave(t *testing.T) {
	for _, how := range []string{"crashes", "compares badly", "takes its hosts down"} {
		t.Run(how, func(t *testing.T) {
			r := newPinRig(t, 30, &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 5000, DeadlineMs: 300_000})
			switch how {
			case "crashes":
				r.crashes = is("pull")
			case "takes its hosts down":
				r.kills = is("pull")
			default:
				spec := proto.CloneOf(r.Svc().Spec)
				spec.Policy.Comparisons = []*api.Comparison{{Name: "errors", Command: []string{"compare"}, IntervalMs: 1000}}
				r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
				r.compare = func(a *rollout.Analysis) rollout.Finding {
					if a.Old.Build != statetest.BuildID("base") || len(a.Old.Hosts) != 28 {
						t.Errorf("the pin is compared with %v", a.Old)
					}
					return rollout.Finding{Result: rollout.Bad}
				}
			}
			pin := r.pin(&api.PinRequest{Ref: "pull", Count: 10})
			r.pinEnds(pin, api.PinEnding_CAUSE_FAILED)
			if exposed := r.exposed(&api.Rollout{Id: pin.Id}); len(exposed) != 2 || len(r.Svc().Bars) > 0 {
				t.Errorf("%d hosts have started the ref, and the bars are %v", len(exposed), r.Svc().Bars)
			}
		})
	}
}

func TestAHeldHostKeepsItsProgramAndIsNamed(t *testing.T) {
	r := newPinRig(t, 4, nil)
	r.pinned(&api.PinRequest{}, "h1")
	since := r.hosts[0].since
	for i := range 20 {
		r.landAndShip(fmt.Sprint("later", i))
	}
	ending := r.Svc().Latest().Ending
	if r.hosts[0].since != since || ending.HealthyCount != 3 || !slices.Equal(ending.Pinned, []string{"h1"}) {
		t.Errorf("h1 has served since %v, and the last ending is %v", r.hosts[0].since, ending)
	}
	if r.Svc().Build(statetest.BuildID("base")) == nil {
		t.Error("the stores no longer keep its build")
	}
}

func TestTheTrainWaitsWhileMostHostsArePinned(t *testing.T) {
	r := newPinRig(t, 4, nil)
	r.pinned(&api.PinRequest{}, "name!=h1")
	r.land("next")
	if r.runFor(time.Minute); r.hostsOn("next") > 0 || !strings.Contains(r.waitingFor(), "over half") {
		t.Errorf("the train waits for %q", r.waitingFor())
	}
	r.unpin()
	r.untilShipped("next")
}

func TestARunningRolloutWaitsOnceMostHostsArePinned(t *testing.T) {
	r := newPinRig(t, 4, &api.Policy{BakeMs: 5000, WavesPercent: []float64{25, 100}})
	r.land("next")
	r.runUntil("the first wave", func() bool { return r.hostsOn("next") == 1 })
	for _, h := range r.hosts {
		if h.serving.Build == statetest.BuildID("next") {
			r.pinned(&api.PinRequest{}, "name!="+h.Name)
		}
	}
	if r.runFor(30 * time.Second); r.Svc().Stable().Commit == "next" {
		t.Fatal("one host of four made a success")
	}
	r.unpin()
	r.untilShipped("next")
}

func TestAPinLeavesEachStageHostsToShipTo(t *testing.T) {
	r := newPinRig(t, 9, nil)
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	r.runFor(time.Second)
	if err := r.Do(pinOrder(&api.PinRequest{Ref: "pull", UntilMerged: true}, "region=a")).Err; err == nil {
		t.Fatal("a pin holds up its own merge")
	}
	pin := r.pinned(&api.PinRequest{Ref: "pull", Count: 4, UntilMerged: true})
	r.landAndShip("next")
	r.runUntil("the last stage", func() bool { return r.hostsOn("next") == 5 && r.Svc().Running() == nil })
	r.unpin()
	r.pinEnds(pin, api.PinEnding_CAUSE_ORDER)

	r.pinned(&api.PinRequest{}, "region=a")
	r.land("last")
	r.runUntil("the reason for the wait", func() bool { return strings.Contains(r.waitingFor(), "hold a whole stage") })
}

func TestHostsWithNoReleaseToFallBackOnAreNotPinned(t *testing.T) {
	r := newRig(t, 9, nil)
	r.stageRegions(&api.RolloutStage{Approval: true}, &api.RolloutStage{})
	r.ending(r.ship("v1"))
	if err := r.Do(pinOrder(&api.PinRequest{Ref: "pull"}, "region=b")).Err; err == nil || !strings.Contains(err.Error(), "has had no release") {
		t.Errorf("the answer is %v", err)
	}
}

func TestARollbackOverridesEveryPinThatMayHaveItsFault(t *testing.T) {
	for _, bound := range []*api.Amount{nil, {Hosts: 1}} {
		t.Run(fmt.Sprint(bound.GetHosts()), func(t *testing.T) {
			r := newPinRig(t, 10, &api.Policy{MaxUnavailable: bound})
			pull, held := r.pinned(&api.PinRequest{Ref: "pull"}, "h1,h2"), r.pinned(&api.PinRequest{}, "h3")
			older, ofPull := r.pinned(&api.PinRequest{Release: "old"}, "h4"), pull.Release
			r.rollBackOverPins(&api.RollbackRequest{})
			if r.step(); r.grantedIn(fleet.PinPrefix+pull.Id, ofPull) || fleet.Names(r.goal, ofPull.Id) {
				t.Error("the ref may still be started")
			}
			r.pinEnds(pull, api.PinEnding_CAUSE_ROLLBACK)
			r.pinEnds(held, api.PinEnding_CAUSE_ROLLBACK)
			r.runFor(time.Minute)
			if r.wantHostsOn("old", 10); older.Ending != nil {
				t.Errorf("the pin of the older release has ended: %v", older.Ending)
			}
		})
	}
}

func TestAHoldOnACandidateEndsWithItsRollout(t *testing.T) {
	r := newPinRig(t, 4, &api.Policy{BakeMs: 30_000})
	r.land("next")
	r.runUntil("the switch", func() bool { return r.hostsOn("next") == 4 })
	pin := r.pinned(&api.PinRequest{}, "h1")
	r.order(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: r.Svc().Running().Id, Action: api.SteerRequest_ACTION_ABORT}}})
	r.pinEnds(pin, api.PinEnding_CAUSE_ROLLBACK)
	r.wantHostsOn("base", 4)
}

func TestAPinnedRefGetsNewSettings(t *testing.T) {
	r := newPinRig(t, 8, &api.Policy{WavesPercent: []float64{30, 100}, BakeMs: 2000})
	r.pinned(&api.PinRequest{Ref: "pull"}, "h1,h2,h3")
	r.afterStep = func() { r.wantHostsOn("pull", 3) }
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": "new"}
	r.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.runUntil("the new settings", func() bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.serving.Run.Env["MODE"] != "new" })
	})
}

func TestWrongPinsAreRefused(t *testing.T) {
	r := newPinRig(t, 4, nil)
	r.pinned(&api.PinRequest{}, "h1")
	for want, order := range map[string]*api.Command{
		"still has h1":          pinOrder(&api.PinRequest{Ref: "pull"}, "h1,h2"),
		"has 3 such hosts":      pinOrder(&api.PinRequest{Ref: "pull", Count: 4}),
		"never see its merge":   pinOrder(&api.PinRequest{Ref: "pull", Count: 3, UntilMerged: true}),
		"not the name of a ref": pinOrder(&api.PinRequest{Ref: "main:refs/heads/x"}),
		"no kept release":       pinOrder(&api.PinRequest{Release: "nothing"}),
	} {
		if err := r.Do(order).Err; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the answer is %v, and should say %q", err, want)
		}
	}
}

func TestKeptCanariesFindAFaultThatNeedsTime(t *testing.T) {
	const age = 4 * time.Minute
	names, _ := fleet.ParseSelector("h1,h2,h3,h4,h5,h6")
	r := newPinRig(t, 9, &api.Policy{BakeMs: 5000, Canary: &api.Canaries{Hosts: names, KeepMs: []int64{120_000, 420_000}}})
	const firstLeaky = 20
	leaks := func(release *api.Release) bool { return r.Svc().CommitByID(release.GetCommit()).GetSeq() >= firstLeaky }
	crashed := map[string]*roaring.Bitmap{}
	r.afterStep = func() {
		for _, h := range r.hosts {
			if release := h.serving; leaks(release) && r.Time-h.since > age {
				h.fail(release)
				subject := fleet.AgeSubject(release.Rollout, age)
				if crashed[subject] == nil {
					crashed[subject] = roaring.New()
				}
				crashed[subject].Add(h.Number)
			}
		}
	}
	r.lie = func(a *api.Aggregate) {
		for subject, hosts := range crashed {
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_FAILED_AT_AGE, Subject: subject}, Hosts: fleet.EncodeHosts(hosts)})
		}
	}
	var fault *api.AgedFault
	for i := 0; fault == nil && i < 100; i++ {
		r.landAndShip(fmt.Sprint("commit", i))
		if r.runFor(10 * time.Second); i == 9 {
			r.elect() // Neither leader sees the sound build for as long as the fault needs.
		}
		fault = r.leader.Status(r.Svc()).AgedFault
	}
	seq := func(id string) uint64 { return r.Svc().CommitByID(id).GetSeq() }
	inRange := seq(fault.GetAfterCommit()) < firstLeaky && seq(fault.GetUpToCommit()) >= firstLeaky
	if !inRange || fault.GoodLivedMs <= age.Milliseconds() || fleet.Millis(fault.AgeMs) > age*5/4 {
		t.Fatalf("the fault is shown as %v", fault)
	}
	r.rollBackOverPins(&api.RollbackRequest{To: fault.GoodRollout})
	r.runFor(30 * time.Second)
	if r.wantHostsOn(fault.AfterCommit, 9); r.leader.Status(r.Svc()).AgedFault != nil {
		t.Error("the fault is still shown")
	}
}
