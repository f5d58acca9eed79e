package rollout_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func rollback() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}
}

// A string that is not UTF-8 cannot be marshalled, so one in a verdict would keep the rollout from ever ending.
func TestARelaysErrorTextCanBeLoggedAndPrinted(t *testing.T) {
	r := newRig(t, 1, nil)
	r.crashes = is("v1")
	r.lie = func(t *api.Aggregate) { t.Troubles = map[uint32]string{1: "\x1b[2J\n" + strings.Repeat("€", 200)} }
	ending := r.ending(r.ship("v1"))
	if _, err := proto.Marshal(ending); err != nil || strings.ContainsAny(ending.Reason, "\x1b\n") {
		t.Errorf("the reason is %q (%v)", ending.Reason, err)
	}
}

func TestOneRelaysWordRollsABuildBackAndDoesNotBarIt(t *testing.T) {
	for name, lie := range map[string]func(*rig, *api.Rollout){
		"failures": func(r *rig, of *api.Rollout) {
			r.hosts[0].failed = of.Id // One true failure is too few.
			r.lie = func(a *api.Aggregate) {
				for _, set := range a.Facts {
					if kind := set.Fact.Kind; set.Fact.Subject == of.Id &&
						(kind == api.Fact_KIND_FAILED || kind == api.Fact_KIND_GAVE_UP || kind == api.Fact_KIND_FALLBACK_STARTS) {
						set.Hosts = fleet.EncodeHosts(r.Svc().Counted())
					}
				}
			}
		},
		"traffic": func(r *rig, of *api.Rollout) {
			r.sendTraffic(of, highest)
			for _, h := range r.hosts[1:] {
				h.worse = false
			}
		},
		"silence": func(r *rig, _ *api.Rollout) { r.kills = is("v2") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 120, threeWaves())
			r.ending(r.ship("v1"))
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			v2 := r.ship("v2")
			lie(r, v2)
			ending := r.ending(v2)
			if wantCause(t, ending, api.Cause_CAUSE_STALLED); len(r.Svc().Bars) > 0 || !strings.Contains(ending.Reason, "no proof") {
				t.Errorf("the reason is %q, and the bars are %v", ending.Reason, r.Svc().Bars)
			}
		})
	}
}

func TestATrainWhoseBuildTurnsUpAtTheLastMomentGoesOn(t *testing.T) {
	r := newRig(t, 3, nil)
	for _, h := range r.hosts {
		h.slow = true
	}
	r.mergeAndBuild("c1")
	r.runUntil("the wave", func() bool { return len(r.goal.GetAssignments()) > 0 })
	first := r.Svc().Running()
	r.mergeAndBuild("c2")
	r.Register("c1")
	r.runUntil("the decision to make way", func() bool {
		return !r.granted(first.Release) && strings.Contains(r.waitingFor(), "permits")
	})
	r.Publish("c1")
	for _, h := range r.hosts {
		h.slow = false
	}
	wantSuccess(t, r.ending(first))
}

func TestAFloodOfOrdersDoesNotPutOffTheEnding(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 60_000})
	wantSuccess(t, r.ending(r.ship("v0")))
	r.crashes = is("v1")
	v1, began := r.ship("v1"), r.Time
	r.runUntil("the wave", func() bool { return len(v1.Waves) > 0 })
	r.runUntil("an ending", func() bool {
		if v1.Ending == nil && r.Time-began < time.Minute {
			r.order(&api.Command{Kind: &api.Command_ApplyService{ApplyService: r.Svc().Spec}})
		}
		return v1.Ending != nil
	})
	if wantCause(t, v1.Ending, api.Cause_CAUSE_VERDICT); r.Time-began >= time.Minute {
		t.Errorf("it ended after %v", r.Time-began)
	}
}

func TestARollbackThatAVerdictOvertakesUndoesNothingElse(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 5000})
	r.ending(r.ship("v1"))
	r.ending(r.ship("v2"))
	v3 := r.ship("v3")
	r.order(rollback())
	r.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: v3.Id}}})
	r.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: v3.Id, Cause: api.Cause_CAUSE_VERDICT}}})
	r.Time += time.Minute
	for _, p := range r.leader.Step(r.Stamp()).Proposals {
		r.Apply(r.Index()+1, p.Command)
	}
	if r.Svc().Stable().Build != statetest.BuildID("v2") {
		t.Error("the order was about v3, and took back v2")
	}
}

// The host says that it is healthy, ignores challenges, and keeps a permit alive that the success has to wait for.
func TestOneStolenHostCannotHoldUpASuccess(t *testing.T) {
	r := newRig(t, 200, &api.Policy{DeadlineMs: 60_000})
	r.ending(r.ship("v1"))
	r.ending(r.ship("v2"))
	fallback := r.Svc().Goal.Fallback
	r.hosts[7].mute = true
	v3 := r.ship("v3")
	r.runUntil("an ending", func() bool { r.granted(fallback); return v3.Ending != nil })
	wantSuccess(t, v3.Ending)
}

func TestWithdrawnCommitsWaitForTheFixAndAreNotBisected(t *testing.T) {
	for _, succeeded := range []bool{true, false} {
		r := newRig(t, 3, &api.Policy{BakeMs: 5000})
		r.mergeAndBuild("c1")
		r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
		r.mergeAndBuild("c2", "c3", "c4")
		r.runUntil("c4 out",
			func() bool { return r.stageOf("c4") == map[bool]string{true: "live", false: "rolling_out"}[succeeded] })
		r.order(rollback())
		r.runFor(10 * time.Second)
		for _, c := range r.Svc().Commits {
			if (c.ShippedIn != "") != (c.Id == "c1") || (r.stageOf(c.Id) == "live") != (c.Id == "c1") {
				t.Errorf("after the rollback, %v is %s", c, r.stageOf(c.Id))
			}
		}

		// The health checks passed what the operator objects to, so bisecting would send it to every host again.
		r.Must(&api.Command{Kind: &api.Command_Thaw{}})
		r.runFor(time.Minute)
		r.mergeAndBuild("fix")
		r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
		if n := len(r.Svc().Rollouts); n != 3 || r.Svc().Stable().Commit != "fix" {
			t.Errorf("rollout %d shipped %s", n, r.Svc().Stable().Commit)
		}
	}
}

func TestALostBuildIsRebuiltThoughTheHeadIsBroken(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Merge("c1", "c2", "c3")
	for _, id := range []string{"c1", "c2"} {
		r.Must(&api.Command{
			Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: id, Build: r.Register(id)}},
		})
	}
	r.Broke("c3")
	r.runFor(time.Minute)
	claim := func() string { c := r.leader.Claim(r.Stamp(), "builder").GetCommit(); return c.GetId() }
	if got := []string{claim(), claim(), claim()}; !slices.Equal(got, []string{"c2", "c3", ""}) {
		t.Errorf("builders were given %q, and not c2 and then the next round of c3", got)
	}
}

// A rollback at the deadline is shown before it is durable, and would expose the earlier entries of the service.
func TestNoRolloutStartsOnTopOfAnEndingThatMayYetBeLost(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 60_000})
	r.Publish("v2")
	v1 := r.ship("v1")
	r.loseDurabilityUnderAnIntent()
	wantSuccess(t, r.ending(v1))
	r.order(statetest.Start("v2"))
	if r.runFor(2 * time.Minute); !r.intentOpen && (r.leader.MayShow(r.Svc()) || r.goal.Stable != nil) {
		t.Error("a success was shown that one lost disk would undo")
	}
	r.cannotMakeDurable = false
	if r.runFor(time.Minute); r.Svc().Latest() != v1 {
		t.Error("the order was to be refused, and ran")
	}
}

func TestTheLeaderDecidesNothingForADeletedService(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	deleted := r.DecidedIndex()
	if r.runFor(time.Minute); r.DecidedIndex() != deleted {
		t.Errorf("the leader went on deciding, from entry %d to entry %d", deleted, r.DecidedIndex())
	}
}

func TestARejectedCommandBacksOffAndDoesNotPutOffTheEnding(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 600_000})
	wantSuccess(t, r.ending(r.ship("v0")))
	r.crashes = is("v1")
	rejected := 0
	r.rejects = func(cmd *api.Command) error {
		if cmd.GetFail().GetCause() != api.Cause_CAUSE_VERDICT {
			return nil
		}
		rejected++
		return errors.New("no grounds")
	}
	v1 := r.ship("v1")
	if r.runFor(90 * time.Second); !strings.Contains(r.waitingFor(), "refused (no grounds)") || r.leader.Status(r.Svc()).RefusedStep == "" {
		t.Errorf("the service waits for %q", r.waitingFor())
	}
	if r.wantEnd(v1, api.Cause_CAUSE_DEADLINE, 10*time.Minute); rejected < 2 || rejected > 20 {
		t.Errorf("the command was proposed %d times", rejected)
	}
}

func TestNoReportIsAVerdictBeforeTheFirstWave(t *testing.T) {
	r := newRig(t, 20, &api.Policy{BakeMs: 5000, DeadlineMs: 120_000})
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.Register("v1", "store-a")
	r.Must(statetest.Start("v1"))
	v1 := r.Svc().Running()
	r.sendTraffic(v1, highest)
	r.runFor(10 * time.Second)
	r.sendTraffic(v1, lowest)
	r.runFor(10 * time.Second)
	r.Publish("v1")
	wantSuccess(t, r.ending(v1))
}

// Each seed has the relay report a few facts about the running rollout that need not fit together, while hosts are excluded.
func TestNoMixtureOfFactsCrashesTheLeaderOrKeepsARolloutFromEnding(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, 1+random.IntN(4), &api.Policy{WavesPercent: []float64{30, 100}, BakeMs: 2000, DeadlineMs: 20_000})
		v1 := r.ship("v1")
		r.ending(v1)
		v2 := r.ship("v2")
		var lies []*api.FactSet
		r.lie = func(a *api.Aggregate) { a.Facts = append(a.Facts, lies...) }
		for v2.Ending == nil && r.Time < track.GiveUpAt(v2)+fleet.PermitDrain+time.Second {
			h := r.hosts[random.IntN(len(r.hosts))]
			if random.IntN(40) == 0 {
				r.Do(exclude(h))
			}
			fact := &api.Fact{
				Kind: api.Fact_Kind(random.IntN(len(api.Fact_Kind_name))), Count: uint32(random.IntN(2)),
				Subject: []string{v2.Id, v2.Id, v1.Id, v2.Release.Id, v1.Release.Id}[random.IntN(5)],
			}
			lies = append(lies[max(0, len(lies)-5):], &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(roaring.BitmapOf(h.Number))})
			r.step()
		}
		if v2.Ending == nil {
			t.Errorf("seed %d: the rollout has no ending", seed)
		}
	}
}

func exclude(h *host) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{
		ChangeNode: &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Reason: "it looks broken"},
	}}
}

func TestARolloutGoesOnWhenItsOnlyFailedHostIsExcluded(t *testing.T) {
	r := newRig(t, 2, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 5000, DeadlineMs: 120_000})
	v1 := r.ship("v1")
	r.ending(v1)
	r.hosts[1].slow = true
	v2 := r.ship("v2")
	r.runUntil("a bake", func() bool { return track.OpenWave(v2).GetReached() != nil })
	r.hosts[0].fail(v2.Release)
	r.hosts[1].serving = nil
	r.lie = func(a *api.Aggregate) { // The other host serves the stable release, and fails its checks.
		serves := &api.Fact{Kind: api.Fact_KIND_SERVES, Subject: v1.Release.Id}
		a.Facts = append(a.Facts, &api.FactSet{Fact: serves, Hosts: fleet.EncodeHosts(roaring.BitmapOf(2))})
	}
	r.runFor(2 * time.Second)
	r.Must(exclude(r.hosts[0]))
	r.hosts[1].slow = false
	wantSuccess(t, r.ending(v2))
}
