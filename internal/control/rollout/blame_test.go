package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// secondRollout returns a fleet with a stable build, and a rollout whose first wave has one host and the full deadline.
func secondRollout(t *testing.T, hosts int, bake time.Duration) (*rig, *api.Rollout) {
	r := newRig(t, hosts, &api.Policy{WavesPercent: []float64{0.01, 50, 100}, BakeMs: bake.Milliseconds()})
	wantSuccess(t, r.ending(r.ship("v1")))
	return r, r.ship("v2")
}

func (r *rig) awaitBake(of *api.Rollout) *host {
	r.runUntil("the first bake", func() bool { return track.OpenWave(of).GetReached() != nil })
	return r.exposed(of)[0]
}

func (r *rig) wantEnd(of *api.Rollout, cause api.Cause, within time.Duration) {
	r.T.Helper()
	ending := r.ending(of)
	if took := time.Duration(ending.Ended.FleetMs-of.Accepted.FleetMs) * time.Millisecond; ending.Cause != cause || took > within {
		r.T.Fatalf("after %v the ending is %v, want %v within %v", took, ending, cause, within)
	}
	if barred := r.Svc().Barred(of.Release.Build) != nil; barred != (cause == api.Cause_CAUSE_VERDICT) {
		r.T.Errorf("barred is %v after %v", barred, ending)
	}
}

func (r *rig) wantExposed(to *api.Rollout, n int) {
	r.T.Helper()
	if got := len(r.exposed(to)); got != n {
		r.T.Errorf("%d hosts ran the build, want %d", got, n)
	}
}

func TestOneFailureStartsTheBakeAgainAndBarsNothing(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r, v2 := secondRollout(t, 24, 15*time.Second)
		first := r.awaitBake(v2)
		r.runFor(3 * time.Second)
		if first.fail(v2.Release); failover {
			r.elect()
		}
		failedAt := r.Time
		r.runUntil("the second wave", func() bool { return len(v2.Waves) > 1 || v2.Ending != nil })
		if r.Time < failedAt+15*time.Second {
			t.Errorf("with failover %v, the wave ended %v after the failure: %v", failover, r.Time-failedAt, v2.Ending)
		}
		r.wantEnd(v2, api.Cause_CAUSE_UNSPECIFIED, time.Minute)
		if shown := r.leader.HostStatus(first.Node, r.Services()).Services[0].Failures; shown != 1 {
			t.Errorf("%d failures are shown", shown)
		}
	}
}

func TestAFirstWaveOfOneTakesOneMoreHostToBlameABuild(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	r.crashes = is("v2")
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, 4*time.Second)
	r.wantExposed(v2, 2)
}

func TestABuildThatIsBadInOneRegionIsBlamedThere(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	first := r.awaitBake(v2)
	r.crashes = func(h *host, build string) bool { return is("v2")(h, build) && h.Region == first.Region }
	first.fail(v2.Release)
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, 5*time.Second)
	r.wantExposed(v2, 2)
}

func TestASecondHostRunsTheBuildForAsLongAsTheFirstDid(t *testing.T) {
	r := newRig(t, 12, &api.Policy{WavesPercent: []float64{1, 100}, BakeMs: 10_000})
	wantSuccess(t, r.ending(r.ship("v0")))
	v1 := r.ship("v1")
	first := r.awaitBake(v1)
	r.runUntil("an ending", func() bool {
		for _, h := range r.hosts {
			// The first host fails early in the last bake, and has baked again just before any other fails.
			lasts := 12700 * time.Millisecond
			if h == first {
				lasts = 12 * time.Second
			}
			if h.serving.GetId() == v1.Release.Id && r.Time-h.since > lasts {
				h.fail(v1.Release)
			}
		}
		return v1.Ending != nil
	})
	wantCause(t, v1.Ending, api.Cause_CAUSE_VERDICT)
}

// A host excuses a build twice for killing its supervisor, and is healthy in between.
func TestASecondHostsTimeStartsAgainAtEachFailureThatItExcuses(t *testing.T) {
	r, v2 := secondRollout(t, 3, time.Minute)
	first := r.awaitBake(v2)
	r.crashes = func(h *host, build string) bool { return is("v2")(h, build) && h == first }
	first.fail(v2.Release)
	r.runUntil("a second host", func() bool { return len(r.exposed(v2)) == 2 })
	second := r.exposed(v2)[1-slices.Index(r.exposed(v2), first)]

	var excused uint32
	r.lie = func(a *api.Aggregate) {
		for _, f := range a.Facts {
			if f.Fact.Kind == api.Fact_KIND_FAILURES && f.Fact.Subject == v2.Id && f.Fact.Count == excused {
				f.Hosts = fleet.EncodeHosts(roaring.BitmapOf(second.Number))
			}
		}
	}
	for excused = range 3 {
		r.runFor(2 * time.Second)
	}
	excused, r.crashes = 0, is("v2")
	second.fail(v2.Release)
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, 15*time.Second)
	r.wantExposed(v2, 2)
}

// A host that is between relays has no failures to its name. Those that it brings back are not new.
func TestASecondHostsTimeDoesNotStartAgainWhenItReconnects(t *testing.T) {
	r, v2 := secondRollout(t, 3, 20*time.Second)
	first := r.awaitBake(v2)
	r.runFor(10 * time.Second)
	r.crashes = func(h *host, build string) bool { return is("v2")(h, build) && h == first }
	first.fail(v2.Release)
	r.runUntil("a second host", func() bool { return len(r.exposed(v2)) == 2 })
	second := r.exposed(v2)[1-slices.Index(r.exposed(v2), first)]

	r.lie = func(a *api.Aggregate) {
		for _, f := range a.Facts {
			if f.Fact.Kind == api.Fact_KIND_FAILURES && f.Fact.Subject == v2.Id && f.Fact.Count == 1 {
				f.Hosts = fleet.EncodeHosts(roaring.BitmapOf(second.Number))
			}
		}
	}
	r.afterStep = func() { second.dead = r.Time%(5*time.Second) == 0 }
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 30*time.Second)
	r.wantExposed(v2, 2)
}

func TestABuildThatFailsOnOneHostAloneEndsSoonAndIsNotBarred(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	first := r.awaitBake(v2)
	r.crashes = func(h *host, build string) bool { return is("v2")(h, build) && h == first }
	first.fail(v2.Release)
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 10*time.Second)
	r.wantExposed(v2, 2)
	if !strings.Contains(v2.Ending.Reason, first.Name) {
		t.Errorf("the reason is %q", v2.Ending.Reason)
	}
}

func TestAFleetOfOneBlamesOnTheSecondFailure(t *testing.T) {
	for failures, cause := range []api.Cause{api.Cause_CAUSE_UNSPECIFIED, api.Cause_CAUSE_UNSPECIFIED, api.Cause_CAUSE_VERDICT} {
		r, v2 := secondRollout(t, 1, 5*time.Second)
		only := r.awaitBake(v2)
		for range failures {
			only.fail(v2.Release)
			r.runFor(time.Second)
		}
		r.wantEnd(v2, cause, time.Minute)
	}
}

func TestAFailureThatTheStableBuildSharesIsNotTheBuildsFault(t *testing.T) {
	for _, hosts := range []int{1, 24} {
		r, v2 := secondRollout(t, hosts, 5*time.Second)
		for _, h := range r.hosts[:min(hosts, 3)] {
			h.broken = true
		}
		r.crashes = func(h *host, _ string) bool { return h.broken }
		r.wantEnd(v2, api.Cause_CAUSE_INCIDENT, 3*time.Minute)
	}
}

func TestHostsThatCanRunNothingAreNoAccusers(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	r.crashes = is("v2")
	r.lie = func(aggregate *api.Aggregate) {
		for _, set := range aggregate.Facts {
			if set.Fact.Kind == api.Fact_KIND_HEALTHY || set.Fact.Kind == api.Fact_KIND_FALLBACK_STARTS {
				set.Fact.Subject = "nothing"
			}
		}
	}
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 3*time.Minute)
	r.wantExposed(v2, 2)
}

// The build never gets ready, so each try takes the whole timeout. The first hosts cannot run it for a reason of their own, and say so at once.
func TestHostsThatGaveUpEarlyDoNotCutShortTheSecondLooksOfOthers(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		broken               uint32
		timeout, stableStart time.Duration
		cause                api.Cause
		within               time.Duration
	}{
		"two broken hosts":             {2, time.Minute, time.Second, api.Cause_CAUSE_VERDICT, 3 * time.Minute},
		"one, and a slow stable build": {1, 3 * time.Minute, 2 * time.Minute, api.Cause_CAUSE_VERDICT, 11 * time.Minute},
		"the looks never end":          {2, time.Minute, never, api.Cause_CAUSE_STALLED, 6 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
			spec := proto.CloneOf(r.Svc().Spec)
			spec.Run.Health = &api.Health{StartTimeoutMs: c.timeout.Milliseconds()}
			r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
			wantSuccess(t, r.ending(r.ship("v1")))
			r.crashes = is("v2")
			v2, began := r.ship("v2"), r.Time
			due := map[api.Fact_Kind]time.Duration{
				api.Fact_KIND_FAILED: c.timeout, api.Fact_KIND_GAVE_UP: 2*c.timeout + c.stableStart, api.Fact_KIND_FALLBACK_STARTS: 2 * (c.timeout + c.stableStart),
			}
			r.lie = func(aggregate *api.Aggregate) {
				broken := roaring.New()
				broken.AddRange(1, uint64(c.broken)+1)
				for _, set := range aggregate.Facts {
					if set.Fact.Subject == v2.Id && r.Time < began+due[set.Fact.Kind] {
						set.Hosts = fleet.EncodeHosts(roaring.And(fleet.Hosts(set.Hosts), broken))
					}
				}
				cannotTell := &api.Fact{Kind: api.Fact_KIND_CANNOT_TELL, Subject: v2.Id}
				aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: cannotTell, Hosts: fleet.EncodeHosts(broken)})
			}
			r.wantEnd(v2, c.cause, c.within)
		})
	}
}

func TestARolloutThatMakesNoProgressEndsInMinutes(t *testing.T) {
	for name, c := range map[string]struct {
		dead, failing int // of 1,200, of which 6 may be missing
		cause         api.Cause
		within        time.Duration
	}{
		"the build and the dead together": {4, 4, api.Cause_CAUSE_VERDICT, 3 * time.Minute},
		"mostly the dead":                 {7, 2, api.Cause_CAUSE_STALLED, 3 * time.Minute},
		"silence alone":                   {7, 0, api.Cause_CAUSE_DEADLINE, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1200, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000, DeadlineMs: 300_000})
			wantSuccess(t, r.ending(r.ship("v0")))
			for _, h := range r.hosts[:c.dead] {
				h.dead = true
			}
			r.crashes = func(h *host, build string) bool { return is("v1")(h, build) && int(h.Number) > len(r.hosts)-c.failing }
			r.wantEnd(r.ship("v1"), c.cause, c.within)
		})
	}
}

func TestAHostThatDropsOutOfABakeIsNotReplacedBeforeItCanSayWhy(t *testing.T) {
	r := newRig(t, 24, &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 60_000})
	v1 := r.ship("v1")
	first := r.awaitBake(v1)
	r.runFor(30 * time.Second)
	first.serving, first.slow = nil, true
	r.runFor(time.Second)
	r.wantExposed(v1, 5)
}

func TestTheTrainPausesAfterAStalledRollout(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 1000})
	r.crashes = func(h *host, _ string) bool { return h == r.hosts[0] }
	r.mergeAndBuild("c1", "c2")
	r.runUntil("a train", func() bool { return r.Svc().Running() != nil })
	r.wantEnd(r.Svc().Running(), api.Cause_CAUSE_STALLED, time.Minute)
	if r.runFor(2 * time.Minute); len(r.Svc().Rollouts) != 2 {
		t.Fatalf("two commits had %d rollouts in two minutes", len(r.Svc().Rollouts))
	}
	r.crashes = is()
	r.runUntil("a success", func() bool { return r.Svc().Stable() != nil })
}

// A build that stops its supervisor can get the next start of the stable release refused, which the host counts as its own error.
func TestAHostsOwnErrorIsNoFailureOfTheStableRelease(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	r.crashes = is("v2")
	r.lie = func(aggregate *api.Aggregate) {
		refused := roaring.New()
		for _, h := range r.exposed(v2) {
			refused.Add(h.Number)
		}
		fact := &api.Fact{Kind: api.Fact_KIND_FAILURES, Subject: v2.Previous.Rollout, Count: 1}
		aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(refused)})
	}
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, 10*time.Second)
}

func TestARolloutEndsAtOnceIfNoTwoHostsCanJudgeItsBuild(t *testing.T) {
	r, v2 := secondRollout(t, 4, 5*time.Second)
	for _, h := range r.hosts {
		h.broken = true
	}
	r.crashes = is("v2")
	// The stable build keeps failing, so each host is unhealthy at times.
	r.lie = func(aggregate *api.Aggregate) {
		for _, set := range aggregate.Facts {
			if set.Fact.Kind == api.Fact_KIND_HEALTHY && len(v2.Waves) == 0 {
				set.Hosts = fleet.EncodeHosts(roaring.New())
			}
		}
	}
	r.wantEnd(v2, api.Cause_CAUSE_INCIDENT, 10*time.Second)
}

func TestOneFailureOnEachOfTwoHostsBarsNothing(t *testing.T) {
	for failures, cause := range []api.Cause{api.Cause_CAUSE_UNSPECIFIED, api.Cause_CAUSE_VERDICT} {
		r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 10_000})
		wantSuccess(t, r.ending(r.ship("v1")))
		v2 := r.ship("v2")
		r.awaitBake(v2)
		for range 1 + failures {
			for _, h := range r.exposed(v2) {
				h.fail(v2.Release)
			}
			r.runFor(time.Second)
		}
		r.wantEnd(v2, cause, time.Minute)
	}
}

func TestHostsThatCannotTellGetNoBuildBarredAndShowNoIncident(t *testing.T) {
	for _, hosts := range []int{1, 24} {
		r, v2 := secondRollout(t, hosts, 5*time.Second)
		r.crashes = is("v2")
		r.lie = func(aggregate *api.Aggregate) {
			for _, set := range aggregate.Facts {
				if set.Fact.Kind == api.Fact_KIND_FALLBACK_STARTS {
					set.Fact.Kind = api.Fact_KIND_CANNOT_TELL
				}
			}
		}
		r.wantEnd(v2, api.Cause_CAUSE_STALLED, 10*time.Second)
	}
}

func TestNoWaveOpensWhileHostsOweASecondLook(t *testing.T) {
	r := newRig(t, 100, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 1000})
	wantSuccess(t, r.ending(r.ship("v1")))
	v2 := r.ship("v2")
	r.awaitBake(v2)
	for _, h := range r.exposed(v2)[:4] { // The wave can do without five.
		h.fail(v2.Release)
		h.slow = true
	}
	if r.runFor(20 * time.Second); len(v2.Waves) != 1 {
		t.Fatalf("%d waves are open", len(v2.Waves))
	}
	for _, h := range r.hosts {
		h.slow = false
	}
	r.wantEnd(v2, api.Cause_CAUSE_UNSPECIFIED, time.Minute)
}

func TestASecondHostThatGoesDownGetsTimeToComeBackBeforeAThirdIsAdded(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	first := r.awaitBake(v2)
	r.runFor(3 * time.Second)
	first.fail(v2.Release)
	r.runUntil("a second host", func() bool { return len(r.exposed(v2)) == 2 })
	r.step()
	for _, h := range r.exposed(v2) {
		h.dead = h != first
	}
	r.runFor(30 * time.Second)
	r.wantExposed(v2, 2)
}

func TestAHostThatGoesDownTwiceEndsARolloutOnlyIfAnotherHasTooAndBarsNothing(t *testing.T) {
	for wentDown, cause := range map[int]api.Cause{1: api.Cause_CAUSE_UNSPECIFIED, 2: api.Cause_CAUSE_STALLED} {
		r, v2 := secondRollout(t, 40, 20*time.Second)
		r.runUntil("the second wave", func() bool { return len(r.exposed(v2)) == 20 })
		failing, down := r.exposed(v2)[:2], roaring.New()
		for _, h := range failing[:wentDown] {
			down.Add(h.Number)
		}
		r.lie = func(a *api.Aggregate) {
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_WENT_DOWN_TWICE, Subject: v2.Id}, Hosts: fleet.EncodeHosts(down)})
		}
		for range 2 {
			for _, h := range failing {
				h.fail(v2.Release)
			}
			r.runFor(time.Second)
		}
		wantCause(t, r.ending(v2), cause)
	}
}

func TestABuildThatTakesEveryHostDownIsStoppedOnTheFirstTwo(t *testing.T) {
	for _, hosts := range []int{1, 2, 3, 24} {
		r, v2 := secondRollout(t, hosts, 20*time.Second)
		r.afterStep = func() {
			for _, h := range r.hosts {
				if h.serving.GetId() == v2.Release.Id && r.Time >= h.since+5*time.Second {
					h.fail(h.serving)
				}
			}
		}
		r.lie = func(a *api.Aggregate) {
			for _, set := range a.Facts {
				if set.Fact.Kind == api.Fact_KIND_FAILED_TWICE {
					a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_WENT_DOWN_TWICE, Subject: set.Fact.Subject}, Hosts: set.Hosts})
				}
			}
		}
		r.wantEnd(v2, api.Cause_CAUSE_STALLED, time.Minute)
		r.wantExposed(v2, min(hosts, 2))
		again := r.ship("v2")
		r.wantLeftToPerson(again, time.Minute)
		r.wantExposed(again, min(hosts, 2))
	}
}

// failOnlyUnderTraffic has every build that crashes do well in its second look.
func (r *rig) failOnlyUnderTraffic() {
	r.lie = func(aggregate *api.Aggregate) {
		for _, set := range aggregate.Facts {
			if set.Fact.Kind == api.Fact_KIND_FALLBACK_STARTS {
				set.Fact.Kind = api.Fact_KIND_CANNOT_TELL
				aggregate.Facts = append(aggregate.Facts, &api.FactSet{
					Fact: &api.Fact{Kind: api.Fact_KIND_WELL_WITHOUT_TRAFFIC, Subject: set.Fact.Subject}, Hosts: set.Hosts,
				})
			}
		}
	}
}

func TestABuildThatFailsOnlyUnderTrafficStallsOnceAndThenAwaitsAPerson(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	r.crashes = is("v2")
	r.failOnlyUnderTraffic()
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 10*time.Second)
	r.wantLeftToPerson(r.ship("v2"), 10*time.Second)
}

// The second host has less traffic, so it has failed only once when the first gives up.
func TestABuildThatFailsUnderUnevenTrafficAwaitsAPersonTheSecondTime(t *testing.T) {
	r, v2 := secondRollout(t, 2, time.Minute)
	r.failOnlyUnderTraffic()
	r.afterStep = func() {
		for i, h := range r.hosts {
			if lasts := []time.Duration{5 * time.Second, 9 * time.Second}[i]; is("v2")(h, h.serving.GetBuild()) && r.Time >= h.since+lasts {
				h.fail(h.serving)
			}
		}
	}
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 2*time.Minute)
	r.wantLeftToPerson(r.ship("v2"), 2*time.Minute)
}

func TestAStallUnderTrafficIsNoEvidenceAgainstAnUnrelatedBuild(t *testing.T) {
	r, v2 := secondRollout(t, 24, 5*time.Second)
	r.crashes = is("v2", "v3")
	r.failOnlyUnderTraffic()
	r.wantEnd(v2, api.Cause_CAUSE_STALLED, 10*time.Second)
	if r.wantEnd(r.ship("v3"), api.Cause_CAUSE_STALLED, 10*time.Second); r.awaitsPerson("v3") {
		t.Error("it has had only one try")
	}
}

func TestAStallForOneHostsAccidentIsNoEvidenceAgainstTheBuild(t *testing.T) {
	for hosts, counts := range map[int]bool{1: true, 2: false, 24: false} {
		r, v2 := secondRollout(t, hosts, 5*time.Second)
		r.runUntil("a wave", func() bool { return len(v2.Waves) > 0 })
		unlucky := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return fleet.Assign(r.Svc().Goal, h.Node).Release.Id == v2.Release.Id })]
		r.crashes = func(h *host, build string) bool { return h == unlucky && is("v2")(h, build) }
		r.failOnlyUnderTraffic()
		r.wantEnd(v2, api.Cause_CAUSE_STALLED, time.Minute)
		r.crashes = is("v2") // One outage meets the next rollout.
		if r.wantEnd(r.ship("v2"), api.Cause_CAUSE_STALLED, time.Minute); r.awaitsPerson("v2") != counts {
			t.Errorf("among %d hosts: %v", hosts, r.Svc().Latest().Ending)
		}
	}
}

func TestAStallUnderTrafficCountsAgainstALaterBuildWithTheSameCommits(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.crashes = is("bad", "next")
	r.failOnlyUnderTraffic()
	r.land("bad")
	r.runUntil("a stall", func() bool { return r.Svc().Latest().Ending.GetFailedOnlyUnderTraffic() })
	stalled := r.Svc().Latest()
	r.land("next")
	r.runUntil("another ending", func() bool { return r.Svc().Latest().Id != stalled.Id && r.Svc().Running() == nil })
	if last := r.Svc().Latest(); last.Release.Build == stalled.Release.Build || !last.Ending.AwaitsPerson {
		t.Errorf("the next rollout is %v", last)
	}
}
