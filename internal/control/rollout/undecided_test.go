package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// awaitsPerson reports whether a build has had its last try, and is not barred.
func (r *rig) awaitsPerson(name string) bool {
	build := statetest.BuildID(name)
	return rollout.AwaitsPerson(r.Svc(), build) != nil && r.Svc().Barred(build) == nil
}

func (r *rig) wantLeftToPerson(of *api.Rollout, within time.Duration) {
	r.T.Helper()
	if r.wantEnd(of, api.Cause_CAUSE_STALLED, within); !of.Ending.AwaitsPerson || len(r.Svc().Bars) > 0 {
		r.T.Errorf("it ended with %v, and the bars are %v", of.Ending, r.Svc().Bars)
	}
}

func TestTheTrainLeavesAnUndecidedBuildToAPersonAndGoesOnWithAFix(t *testing.T) {
	for _, next := range []string{"bad", "fix"} {
		r := newRig(t, 12, threeWaves())
		r.shipEach("base")
		r.failOnlyUnderTraffic()
		r.crashes = is("bad")
		r.land("bad")
		r.runFor(3 * time.Minute)
		r.elect()
		r.applyMode("other") // The success of new settings says nothing about it.
		r.runFor(10 * time.Minute)
		tries := slices.DeleteFunc(slices.Clone(r.Svc().Rollouts), func(o *api.Rollout) bool { return !is("bad")(nil, o.Release.Build) })
		if len(tries) != 2 || !r.awaitsPerson("bad") || len(r.Culprits()) > 0 || !strings.Contains(r.waitingFor(), "--commit bad") {
			t.Fatalf("after %d tries the train waits for %s", len(tries), r.waitingFor())
		}
		if r.crashes = is(); next == "fix" {
			r.land("fix")
		} else {
			r.Must(statetest.Start("bad"))
		}
		r.untilShipped(next)
	}
}

func TestABuildIsNotTriedWithoutEndIfItsWavesLeaveNoTimeToJudgeIt(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.DeadlineMs = 70_000
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "bad" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.land("bad")
	if r.runFor(20 * time.Minute); !r.awaitsPerson("bad") || len(r.Svc().Rollouts) > 4 {
		t.Errorf("there have been %d rollouts, and the train waits for %s", len(r.Svc().Rollouts), r.waitingFor())
	}
}

// Each of two outages ends the new program on a wave's hosts, fails its restart, and is over when they start the stable build.
func TestAnOutageInEachOfTwoRolloutsBarsNothing(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.failOnlyUnderTraffic()
	r.land("sound")
	for range 2 {
		r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
		rollout := r.Svc().Running()
		r.crashes = is("sound")
		r.ending(rollout)
		r.crashes = is()
		if r.Svc().Barred(rollout.Release.Build) != nil {
			t.Fatalf("the build is barred: %s", rollout.Ending.Reason)
		}
	}
}

// In the first rollout one host has an accident. Another crashes once and is well again, which looks like a host with less traffic.
func TestTwoAccidentsInOneRolloutAndAnOutageInTheNextBarNothing(t *testing.T) {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 20_000})
	r.ending(r.ship("v1"))
	v2 := r.ship("v2")
	r.failOnlyUnderTraffic()
	r.awaitBake(v2)
	r.exposed(v2)[1].fail(v2.Release)
	r.runFor(5 * time.Second)
	unlucky := r.exposed(v2)[0]
	r.crashes = func(h *host, build string) bool { return h == unlucky && is("v2")(h, build) }
	unlucky.fail(v2.Release)
	r.ending(v2)
	r.crashes = is()
	r.runFor(3 * time.Minute)
	r.crashes = is("v2")
	if ending := r.ending(r.ship("v2")); len(r.Svc().Bars) > 0 {
		t.Errorf("the build is barred: %s", ending.Reason)
	}
}

func TestAnOutageInEachOfTwoLastWavesBarsNothing(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	isSound := func(release *api.Release) bool { return release.Commit == "sound" }
	r.serveTraffic(func(*host) bool { return len(r.Svc().Rollouts) <= 3 && r.allHave(isSound) })
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("two outages have brought %v", r.Svc().Bars)
	}
}

// No program can start in the second stage, which has never had a success.
func TestALongOutageDoesNotBarALaterStagesFirstBuild(t *testing.T) {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000, DeadlineMs: 60_000})
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	r.crashes = func(h *host, _ string) bool { return h.Region == "b" }
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}

// The first outage stalls two rollouts. The second begins in the last wave of the third, after the pause.
func TestTwoOutagesThatFailAComparisonBarNothing(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	r.runFor(2 * time.Minute)
	outage = false
	r.untilWave(2)
	outage = true
	if r.runFor(time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("two outages have brought %v", r.Svc().Bars)
	}
}

// The query looks back for ten minutes without saying so, as through a recording rule. After the pause its figure is still rising.
func TestAnOutageBarsNothingThoughTheQueryLooksFarBack(t *testing.T) {
	outage := false
	r := newGaugeRig(t, ratioOf(1.05), 10*time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}

func TestAnUndecidedReleaseStaysAtItsGateUntilItIsApprovedOrOvertaken(t *testing.T) {
	for _, next := range []string{"sound", "fix"} {
		r := newRig(t, 9, &api.Policy{BakeMs: 1000, DeadlineMs: 60_000})
		r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
		r.crashes = func(h *host, _ string) bool { return h.Region == "b" }
		r.mergeAndBuild("sound")
		r.runUntil("its last try", func() bool { return r.Svc().Latest().GetEnding().GetAwaitsPerson() })
		last := r.Svc().Latest()
		r.crashes = is()
		if r.runFor(6 * time.Minute); r.Svc().Latest() != last || r.Svc().StableIn(0).GetCommit() != "sound" {
			t.Fatalf("the last rollout is %v", r.Svc().Latest())
		}
		if next == "fix" {
			r.mergeAndBuild("fix")
		} else {
			r.Must(&api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Service: service, Build: last.Release.Build}}})
		}
		r.runUntil("a success in the last stage", func() bool { return r.Svc().StableIn(2).GetCommit() == next })
	}
}
