package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// newRevertingRig returns a service that reverts its culprits. It has two canaries in each of three regions, and each is a group by itself.
func newRevertingRig(t *testing.T) *rig {
	r := newCanaryRig(t, 6, 1)
	source := r.Svc().Spec.Source
	source.OnCulprit, source.MaxRevertsPerHour, source.BuildTimeoutMs = api.Source_ON_CULPRIT_REVERT, 10, (2 * time.Minute).Milliseconds()
	return r
}

// mayRevert reports whether a builder that asked now would be told to revert a commit.
func (r *rig) mayRevert(id string) bool {
	c := r.Svc().CommitByID(id)
	return r.Svc().RevertPending(c) && !r.Svc().MayBeFixed(r.Time, c, nil)
}

// passElsewhere has "bad" convicted in one region, while the next commit has passed only in another.
func (r *rig) passElsewhere(next string) {
	r.T.Helper()
	r.land("bad", next)
	r.runUntil("a conviction", func() bool { return r.Culprits() != nil })
	line := r.Svc().Line()
	failedIn := line.Entry(r.Svc().CommitByID("bad")).Canaries.FailedIn()
	if runs := line.Head().Canaries; !runs.PassedIn() || runs.PassedIn(failedIn...) {
		r.T.Fatalf("the test needs a commit that has passed only outside %v: %v", failedIn, r.runsOf(next))
	}
}

func TestARevertWaitsForAFixThatHasPassedOnlyInAnotherRegion(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = is("bad")
	r.passElsewhere("fix")
	r.runUntil("the fix shipping", func() bool {
		if r.mayRevert("bad") {
			t.Fatal("the culprit may be reverted, although its fix is on the branch")
		}
		return r.Svc().CommitByID("fix").Shipped != nil
	})
}

func TestALaterCommitThatFailsFirstDoesNotEndTheWaitForTheLastChance(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = is("bad")
	r.passElsewhere("fix")
	r.Time += step
	r.Merge("bad2")
	r.Broke("bad2")
	r.runUntil("the fix shipping", func() bool {
		if r.mayRevert("bad") {
			t.Fatal("the culprit may be reverted, although its fix is on the branch")
		}
		return r.Svc().CommitByID("fix").Shipped != nil
	})
}

// newRegionalRig returns a service on which "bad" and "bad2" crash only in region a, and "fix" mends "bad". Its builder makes one build at each step.
func newRegionalRig(t *testing.T) *rig {
	r := newRevertingRig(t)
	broken := is("bad", "bad2", "fix", "bad2-bad", "fix-bad", "x", "y") // What follows a dash is left out.
	r.crashes = func(h *host, build string) bool { return h.Region == "a" && broken(h, build) }
	r.afterStep = func() {
		if i := slices.IndexFunc(r.Svc().Agenda(), func(e *state.Entry) bool { return e.Status == state.Unbuilt }); i >= 0 {
			e := r.Svc().Agenda()[i]
			r.BuiltAs(e.Id, strings.Join(append([]string{e.Id}, e.Without...), "-"))
		}
	}
	r.Merge("bad", "bad2", "fix")
	return r
}

func (r *rig) wantOnlyTheSecondReverted() {
	r.T.Helper()
	r.runUntil("a revert", func() bool { return r.mayRevert("bad") || r.mayRevert("bad2") })
	if r.mayRevert("bad") {
		r.T.Error("the culprit may be reverted, although its fix is on the branch")
	}
}

func TestAPassInAnotherRegionDoesNotEndTheSearchForASecondCulprit(t *testing.T) {
	newRegionalRig(t).wantOnlyTheSecondReverted()
}

func TestAFixThatIsBuiltWithoutASecondCulpritWaitsForTheRegionOfTheFirst(t *testing.T) {
	r := newRegionalRig(t)
	build := r.afterStep
	r.afterStep = nil
	r.Built("bad")
	r.runUntil("a conviction", func() bool { return r.Culprits() != nil })
	r.runUntil("a second conviction", func() bool {
		if slices.Equal(r.Svc().CommitByID("fix").Without, []string{"bad2"}) {
			return true
		}
		build()
		return false
	})
	r.runFor(canaryBake)
	for _, id := range []string{"x", "y"} { // These take the region's two canaries.
		r.land(id)
		r.runFor(3 * step)
	}
	r.afterStep = build
	r.wantOnlyTheSecondReverted()
}

// passElsewhereWithoutTheSecond has "fix" pass without "bad2", which crashes everywhere, before "bad" is built. That crashes only in the region
// of its first run, which is another.
func (r *rig) passElsewhereWithoutTheSecond(alsoCrashThere ...string) {
	r.T.Helper()
	build, region := r.afterStep, ""
	r.crashes = func(h *host, build string) bool {
		if region == "" && is("bad")(h, build) {
			region = h.Region
		}
		return is("bad2", "fix", "bad2-bad", "fix-bad")(h, build) || h.Region == region && is(append(alsoCrashThere, "bad")...)(h, build)
	}
	r.afterStep = nil
	r.Built("bad2", "fix")
	r.runUntil("a build without the second", func() bool { return len(r.Svc().CommitByID("fix").Without) > 0 })
	r.BuiltAs("fix", "fix-bad2")
	r.runUntil("its pass", func() bool { return r.runsOf("fix-bad2") != nil })
	r.afterStep = build
	if r.runUntil("a failure", func() bool { return region != "" }); r.Svc().Line().Head().Canaries.PassedIn(region) {
		r.T.Fatalf("the test needs a build that has passed only outside %s: %v", region, r.runsOf("fix-bad2"))
	}
}

func TestAFixThatHasPassedElsewhereWithoutASecondCulpritIsTriedWhereTheFirstFailed(t *testing.T) {
	r := newRegionalRig(t)
	r.passElsewhereWithoutTheSecond()
	r.wantOnlyTheSecondReverted()
}

// The build without the second culprit takes any group, since that one has failed in no region.
func TestASecondCulpritThatDoesNotBuildDoesNotHideAFixThatPassesElsewhere(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = is("bad")
	r.land("bad")
	r.runUntil("a failure", func() bool { return r.runsOf("bad") != nil })
	r.Merge("bad2", "fix")
	r.Broke("bad2", "fix")
	r.runUntil("a conviction", func() bool { return r.Svc().RevertPending(r.Svc().CommitByID("bad")) })
	if without := r.Svc().CommitByID("fix").Without; !slices.Equal(without, []string{"bad2"}) {
		t.Fatalf("the fix is built without %v", without)
	}
	r.BuiltAs("fix", "fix-bad2")
	r.runUntil("the culprit being found fixed", func() bool {
		if r.mayRevert("bad") {
			t.Fatal("the culprit may be reverted, although its fix is on the branch")
		}
		return !r.Svc().RevertPending(r.Svc().CommitByID("bad"))
	})
	if runs := r.runsOf("fix-bad2"); len(runs) != 2 {
		t.Errorf("the test needs a first run in another region: %v", runs)
	}
}

func TestARevertGoesAheadOnceAFixWithoutASecondCulpritHasFailedWhereTheFirstDid(t *testing.T) {
	r := newRegionalRig(t)
	r.passElsewhereWithoutTheSecond("fix-bad2")
	r.runUntil("the revert", func() bool { return r.mayRevert("bad") })
	runs := r.runsOf("fix-bad2")
	failedWithin := func(run *api.CanaryRun, d time.Duration) bool {
		return run.Result == api.CanaryRun_RESULT_FAILED && r.Time <= fleet.Millis(run.Ended.FleetMs)+d
	}
	if len(runs) != 3 || !failedWithin(runs[1], 2*canaryBake) || !failedWithin(runs[2], canaryBake) { // A sound run comes between the two.
		t.Errorf("the revert is due at %v, and the runs are %v", r.Time, runs)
	}
}

func TestARevertGoesAheadOnceACommitThatPassedElsewhereHasFailedWhereTheCulpritDid(t *testing.T) {
	r := newRevertingRig(t)
	r.Svc().Spec.Policy.EveryMs = time.Hour.Milliseconds()
	r.crashes = func(h *host, build string) bool {
		runs := r.runsOf("bad")
		return is("bad")(h, build) || build != r.Svc().Stable().Build && len(runs) > 0 && h.Region == runs[0].Regions[0]
	}
	r.passElsewhere("next")
	for i := 0; i < 10 && !r.mayRevert("bad"); i++ {
		r.Time += step
		r.land(fmt.Sprint("later", i), fmt.Sprint("latest", i)) // Newer commits must not keep it off the canaries.
		r.runFor(time.Second)
	}
	if runs := r.runsOf("next"); !r.mayRevert("bad") || runs[len(runs)-1].Result != api.CanaryRun_RESULT_FAILED {
		t.Errorf("the revert may go ahead: %v; the runs of the next commit are %v", r.mayRevert("bad"), r.runsOf("next"))
	}
}

func TestARevertDoesNotWaitForEverForARegionWhoseCanariesHaveDied(t *testing.T) {
	r := newRevertingRig(t)
	r.Svc().Spec.Policy.EveryMs = time.Hour.Milliseconds()
	r.crashes = is("bad")
	r.passElsewhere("next")
	for _, h := range r.hosts[:6] {
		h.dead = h.Region == r.runsOf("bad")[0].Regions[0]
	}
	r.runUntil("the revert", func() bool { return r.mayRevert("bad") })
}

func TestTheLeaderHasTheSearchGoOnPastASecondCulprit(t *testing.T) {
	r := newRevertingRig(t)
	r.Merge("bad", "needs", "next", "fix")
	r.Broke("bad")
	for _, id := range []string{"fix", "next", "needs"} {
		r.FailedOn("builder-a", id)
	}
	r.Broke("needs") // without the culprit
	r.FailedOn("builder-a", "fix")
	if r.mayRevert("bad") {
		t.Fatal("the revert does not wait for the search")
	}
	r.runFor(time.Second)
	if without := r.Svc().CommitByID("next").Without; len(without) != 2 || r.mayRevert("bad") {
		t.Errorf("the next commit is built without %v; the revert may go ahead: %v", without, r.mayRevert("bad"))
	}
}

func TestTheCommitsThatARevertWaitsForDoNotQueueForTheRegionOfTheFault(t *testing.T) {
	r := newRevertingRig(t)
	chances := []string{"a", "b", "c", "d"}
	r.crashes = is(append(chances, "bad")...)
	r.land("bad")
	r.Merge(chances...)
	r.runUntil("a conviction", func() bool { return r.Culprits() != nil })
	r.Built(chances...)
	most := 0
	r.runUntil("a result for each", func() bool {
		most = max(most, len(r.Svc().CanaryRounds))
		return !slices.ContainsFunc(chances, func(id string) bool { return r.runsOf(id) == nil })
	})
	if most != len(chances) {
		t.Errorf("at most %d were tried at once", most)
	}
}

func TestAFailureOnTopOfCommitsThatDoNotBuildIsPutDownToTheWholeRange(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("mends")
	r.Merge("breaks", "between", "mends")
	r.Built("mends")
	r.Broke("breaks", "between")
	r.runFor(time.Minute)
	for _, said := range []string{r.waitingFor(), r.whereIs("mends").Explanation} {
		if !strings.Contains(said, "any of the 3 commits from breaks to it") {
			t.Errorf("it says only: %s", said)
		}
	}
}

// Nothing can start for a while from the moment at which the fix is merged.
func TestAnOutageThatFailsAFixDoesNotHaveItsCulpritReverted(t *testing.T) {
	for merged := time.Duration(0); merged <= 10*time.Second; merged += 2 * time.Second {
		for _, lasts := range []time.Duration{time.Second, 10 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("after %v for %v", merged, lasts), func(t *testing.T) {
				r := newRevertingRig(t)
				r.crashes = is("bad")
				r.land("bad")
				r.runFor(merged)
				ends := r.Time + lasts
				r.crashes = func(h *host, build string) bool { return is("bad")(h, build) || r.Time < ends }
				r.land("fix")
				r.runUntil("the fix shipping", func() bool {
					if r.mayRevert("bad") {
						t.Fatalf("the culprit may be reverted, although its fix is on the branch: %v", r.runsOf("fix"))
					}
					return r.Svc().CommitByID("fix").Shipped != nil
				})
			})
		}
	}
}

func TestARevertGoesAheadOnceAPossibleFixHasFailedAgainAfterASoundRun(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = is("bad", "other")
	r.land("bad")
	r.runUntil("a second round", func() bool { return len(r.runsOf("bad")) == 2 })
	r.land("other")
	r.runUntil("a conviction", func() bool { return r.Culprits() != nil })
	convicted := r.Time
	r.runUntil("the revert", func() bool { return r.mayRevert("bad") })
	if runs := r.runsOf("other"); len(runs) != 2 || r.Time > convicted+3*canaryBake {
		t.Errorf("the revert is due %v after the conviction, and the runs are %v", r.Time-convicted, runs)
	}
}
