package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const triedCommit = "0123456789abcdef0123456789abcdef01234567"

func tryOrder(req *api.TryRequest) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Try{Try: req}}
}

// newTryoutRig returns a fleet that runs the commit "c1".
func newTryoutRig(t *testing.T, hosts int, policy *api.Policy) *rig {
	r := newRig(t, hosts, policy)
	r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{Result: rollout.Good} }
	r.land("c1")
	r.untilShipped("c1")
	r.lie = func(a *api.Aggregate) { // Hosts that wait for their turn to leave a tryout are healthy on it.
		for _, tried := range r.Svc().TryoutRollouts() {
			hosts := roaring.New()
			for _, h := range r.hosts {
				if !h.dead && h.serving.GetId() == tried.Release.Id {
					hosts.Add(h.Number)
				}
			}
			if tried.Ending != nil {
				a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: tried.Release.Id}, Hosts: fleet.EncodeHosts(hosts)})
			}
		}
	}
	return r
}

// try orders a tryout, and plays its builder, who makes the build of that name. It returns the tryout's id.
func (r *rig) try(req *api.TryRequest, build string) string {
	r.T.Helper()
	before := slices.Clone(r.Svc().Tryouts)
	r.order(tryOrder(req))
	r.runUntil("the order", func() bool { return !slices.Equal(before, r.Svc().Tryouts) })
	id := r.Svc().Tryouts[len(r.Svc().Tryouts)-1].Tryout.Id
	r.order(&api.Command{Kind: &api.Command_ReportTryout{ReportTryout: &api.TryoutReport{Tryout: id, Commit: triedCommit, Build: r.Publish(build)}}})
	return id
}

func (r *rig) running(build string) (names []string) {
	for _, h := range r.hosts {
		if h.serving.GetBuild() == statetest.BuildID(build) {
			names = append(names, h.Name)
		}
	}
	return names
}

func (r *rig) untilTried(id string, want api.Tryout_State) *api.Tryout {
	r.T.Helper()
	r.runUntil("the tryout's end", func() bool { return fleet.TryoutHasEnded(r.Svc().Tryout(id).Tryout) })
	t := r.Svc().Tryout(id).Tryout
	if t.State != want {
		r.T.Fatalf("the tryout is %v", t)
	}
	return t
}

func (r *rig) untilAllRun(build string) {
	r.T.Helper()
	r.runUntil("every host on "+build, func() bool { return len(r.running(build)) == len(r.hosts) && len(r.Svc().Pins) == 0 })
}

// reload sends the state through the log's records, and elects a new leader.
func (r *rig) reload() {
	check := func(data []byte, err error) []byte {
		if err != nil {
			r.T.Fatal(err)
		}
		return data
	}
	s, err := state.Restore(check(statelog.ToBackup(check(statelog.FromBackup(check(r.Snapshot()))))))
	check(nil, err)
	r.State = s
	r.elect()
}

func TestATryoutAndTheTrainRollOutAtOnce(t *testing.T) {
	for bad, want := range map[string]struct {
		state  api.Tryout_State
		stable string
	}{"": {api.Tryout_STATE_PASSED, "c2"}, "pr": {api.Tryout_STATE_FAILED, "c2"}, "c2": {api.Tryout_STATE_PASSED, "c1"}} {
		for _, newLeader := range []bool{false, true} {
			r := newTryoutRig(t, 20, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000})
			r.crashes = is(bad)
			r.land("c2")
			r.untilWave(1)
			train, id := r.Svc().Running().Id, r.try(&api.TryRequest{Ref: "pr", Count: 3, DurationMs: 60_000}, "pr")
			r.afterStep = func() {
				for _, h := range r.hosts {
					if tried := slices.Contains(r.Svc().Tryout(id).Tryout.Hosts, h.Name); h.started[id] && !tried || h.started[train] && h.started[id] && r.Svc().Rollout(train).Ending == nil {
						t.Fatalf("with %q bad, %s has started the other track's release", bad, h.Name)
					}
				}
			}
			r.runUntil("the tryout's wave", func() bool { return len(r.Svc().Rollout(id).GetWaves()) > 0 })
			if newLeader {
				r.reload()
			}
			tried := r.untilTried(id, want.state)
			r.untilAllRun(want.stable)
			if ending := r.Svc().Rollout(train).Ending; bad == "" && !slices.Equal(slices.Sorted(slices.Values(ending.Excluded)), tried.Hosts) {
				t.Errorf("the train has ended with %v, and the tryout had %v", ending, tried.Hosts)
			}
			isTried := func(release *api.Release) bool { return release.Build == tried.Build }
			if r.Svc().Barred(tried.Build) != nil || r.Svc().FrozenBecause != "" || slices.ContainsFunc(r.Svc().KeptReleases(), isTried) {
				t.Errorf("with %q bad, the tryout has left a bar, a freeze or a good release", bad)
			}
		}
	}
}

func TestTryoutsShareTheBoundOnSwitchingWithABusyTrain(t *testing.T) {
	r := newTryoutRig(t, 20, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 2}})
	r.switchTakes = switchTakes
	r.afterStep = func() {
		if down := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.serving != nil }); len(down) > 2 {
			t.Fatalf("%d hosts are switching at once", len(down))
		}
	}
	r.land("c2")
	r.untilWave(1)
	first, second := r.try(&api.TryRequest{Ref: "a", Count: 5, DurationMs: 5000}, "a"), r.try(&api.TryRequest{Ref: "b", Count: 5, DurationMs: 9000}, "b")
	r.untilShipped("c2")
	r.land("c3")
	r.untilTried(first, api.Tryout_STATE_PASSED)
	r.untilTried(second, api.Tryout_STATE_PASSED)
	r.untilAllRun("c3")
	if status := r.leader.Status(r.Svc()); status.Overdue != nil || status.Pins != nil {
		t.Errorf("the status has %v and %v", status.Overdue, status.Pins)
	}
}

func TestARepeatReplacesATryoutAndTakesNoMoreHosts(t *testing.T) {
	r := newTryoutRig(t, 20, threeWaves())
	first := r.try(&api.TryRequest{Ref: "pr"}, "old")
	r.runUntil("the first build", func() bool { return len(r.running("old")) == 2 })
	hosts := r.running("old")
	r.afterStep = func() {
		if taken := fleet.Count(r.Svc().TryoutHosts()); taken > 2 {
			t.Fatalf("tryouts have %d hosts", taken)
		}
	}
	second := r.try(&api.TryRequest{Ref: "pr"}, "new")
	r.runUntil("the second build", func() bool { return slices.Equal(r.running("new"), hosts) })
	if old := r.untilTried(first, api.Tryout_STATE_STOPPED); !strings.Contains(old.Outcome, "replaced by tryout "+second) {
		t.Error(old)
	}
	r.order(tryOrder(&api.TryRequest{End: true}))
	r.untilTried(second, api.Tryout_STATE_STOPPED)
	r.untilAllRun("c1")
}

func TestARollbackReachesTheHostsOfATryout(t *testing.T) {
	r := newTryoutRig(t, 20, threeWaves())
	r.land("c2")
	r.untilShipped("c2")
	id := r.try(&api.TryRequest{Ref: "pr"}, "pr")
	r.runUntil("the tryout", func() bool { return len(r.running("pr")) == 2 })
	r.order(withdraw())
	r.untilTried(id, api.Tryout_STATE_STOPPED)
	r.untilAllRun("c1")
}

func TestNewSettingsReachTheHostsOfATryout(t *testing.T) {
	r := newTryoutRig(t, 20, threeWaves())
	id := r.try(&api.TryRequest{Ref: "pr"}, "pr")
	r.runUntil("the tryout", func() bool { return len(r.running("pr")) == 2 })
	r.applyMode("off")
	r.untilTried(id, api.Tryout_STATE_STOPPED)
	r.runFor(10 * time.Second)
	if !r.allHave(func(release *api.Release) bool { return release.Run.Env["MODE"] == "off" }) {
		t.Error("some host lacks them")
	}
}

func TestABarReachesATryoutOfTheSameBytes(t *testing.T) {
	r := newTryoutRig(t, 20, threeWaves())
	id := r.try(&api.TryRequest{Ref: "pr"}, "c2")
	r.runUntil("the tryout", func() bool { return len(r.running("c2")) == 2 })
	r.crashes = is("c2")
	r.land("c2")
	if tried := r.untilTried(id, api.Tryout_STATE_STOPPED); !strings.Contains(tried.Outcome, "barred") {
		t.Error(tried)
	}
	r.untilAllRun("c1")
}

func TestATryoutIsComparedWithWhatTheOtherHostsRunNow(t *testing.T) {
	r := newTryoutRig(t, 8, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000, Comparisons: []*api.Comparison{byRatio}})
	id := r.try(&api.TryRequest{Ref: "pr"}, "pr")
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Rollout == id && (len(q.Old.Hosts) == 0 || q.Old.AsOfUnixMs != 0 || slices.Contains(q.Old.Hosts, q.New.Hosts[0])) {
			t.Errorf("%v is compared with %v", q.New, q.Old)
		}
		if q.Rollout == id && q.Old.Build == statetest.BuildID("c2") {
			return rollout.Finding{Result: rollout.Bad, Saw: "more errors"}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.runFor(time.Minute)
	r.land("c2")
	if tried := r.untilTried(id, api.Tryout_STATE_FAILED); !strings.Contains(tried.Outcome, "more errors") {
		t.Error(tried)
	}
	r.untilAllRun("c2")
}

func TestATryoutWithADeadHostEndsAtItsDeadlineEvenUnderABareMajority(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		r := newTryoutRig(t, 8, threeWaves())
		id := r.try(&api.TryRequest{Ref: "pr", DurationMs: 60_000}, "pr")
		r.runUntil("the tryout", func() bool { return len(r.running("pr")) == 2 })
		r.runFor(time.Second)
		r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.started[id] })].dead, r.cannotMakeDurable = true, stuck
		r.untilTried(id, api.Tryout_STATE_STOPPED)
		r.runFor(10 * time.Second)
		tried := r.Svc().Rollout(id)
		if late := r.Time > fleet.Millis(tried.Accepted.FleetMs+tried.Policy.DeadlineMs); late || len(r.running("pr")) != 1 || r.leader.Inevitable(tried) != stuck {
			t.Errorf("%v still run it, after %v; is that ending shown although it is not durable: %t", r.running("pr"), tried.Ending, r.leader.Inevitable(tried))
		}
	}
}

func TestATryoutThatNobodyBuildsIsGivenUp(t *testing.T) {
	r := newTryoutRig(t, 4, threeWaves())
	id := r.Must(tryOrder(&api.TryRequest{Ref: "pr"})).Rollout
	r.runFor(10 * time.Minute)
	if tried := r.untilTried(id, api.Tryout_STATE_STOPPED); !strings.Contains(tried.Outcome, "a builder") {
		t.Error(tried)
	}
}
