package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A shardRig has shards of three replicas, with consecutive hosts, on a stable stop-first build.
type shardRig struct {
	*rig
	// fewest is the lowest number of replicas that any shard has had up.
	fewest int
}

func newShardRig(t *testing.T, shards int, policy *api.Policy) *shardRig {
	t.Parallel()
	policy.MaxUnavailablePer = map[string]*api.Amount{"shard": {Hosts: 1}}
	r := &shardRig{rig: newRig(t, 3*shards, policy), fewest: 3}
	for i, h := range r.hosts {
		r.change(&api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: map[string]string{"shard": fmt.Sprint(i / 3)}})
	}
	spec := fleet.SpecWithoutLogins(r.Svc().Spec)
	spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.ending(r.ship("stable"))
	r.runFor(10 * time.Second)
	r.switchTakes = switchTakes
	r.afterStep = func() {
		for replicas := range slices.Chunk(r.hosts, 3) {
			r.fewest = min(r.fewest, len(up(replicas)))
		}
	}
	return r
}

func up(hosts []*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.dead || h.serving == nil })
}

func (r *shardRig) change(request *api.ChangeNodeRequest) {
	r.T.Helper()
	request.Reason = "repairs"
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: request}})
}

// drainsOrIsDeferred has a host obey a turn to drain, and reports whether it is to do nothing else.
func (r *rig) drainsOrIsDeferred(h *host) bool {
	if fleet.Assign(r.goal, h.Node).Group == fleet.DrainedGroup {
		if !h.dead && !h.slow && h.serving != nil && r.grantedIn(fleet.DrainedGroup, &api.Release{}) {
			h.serving = nil
		}
		return true
	}
	isDue := h.serving.GetId() != fleet.Assign(r.goal, h.Node).Release.GetId()
	return isDue && slices.Contains(r.goal.GetDeferral().GetReleases(), h.serving.GetId()) && fleet.Deferred(r.goal, h.Node)
}

// selector takes names, or one label with its values.
func selector(term string) *api.Selector {
	key, values, isLabel := strings.Cut(term, "=")
	if !isLabel {
		key, values = "name", term
	}
	return &api.Selector{Labels: map[string]*api.Values{key: {AnyOf: strings.Split(values, ",")}}}
}

func (r *shardRig) about(term string, action api.ChangeNodeRequest_Action) {
	r.T.Helper()
	hosts := selector(term)
	r.change(&api.ChangeNodeRequest{Hosts: hosts, Action: action, UntilIncluded: action == api.ChangeNodeRequest_ACTION_EXCLUDE})
}

func (r *shardRig) mustSucceed(rollout *api.Rollout) *api.Ending {
	r.T.Helper()
	if r.ending(rollout).Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		r.T.Fatal(rollout.Ending)
	}
	return rollout.Ending
}

func (r *shardRig) expectFewest(want int) {
	r.T.Helper()
	if r.fewest != want {
		r.T.Errorf("the emptiest shard had %d replicas up, and should have had %d", r.fewest, want)
	}
}

func (r *shardRig) needed() []string { return r.leader.Status(r.Svc()).NeededReplicas.GetNames() }

func TestOneReplicaOfAShardSwitchesAtATimeWhileLeadersDie(t *testing.T) {
	r := newShardRig(t, 4, &api.Policy{WavesPercent: []float64{33, 100}, BakeMs: 1000})
	r.switchTakes = 20 * time.Second
	next := r.ship("next")
	r.runUntil("the first wave", func() bool { return len(r.exposed(next)) > 0 })
	for replicas := range slices.Chunk(r.hosts, 3) {
		if len(up(replicas)) != 2 {
			t.Errorf("the first wave took %d replicas of the shard of %s", 3-len(up(replicas)), replicas[0].Name)
		}
	}
	for range 10 {
		r.elect()
		r.runFor(9 * time.Second)
	}
	r.mustSucceed(next)
	r.order(withdraw())
	r.runUntil("the first turns back", func() bool { return len(up(r.hosts)) < len(r.hosts) })
	r.elect()
	r.runUntil("the end of the rollback", func() bool { return r.serving(next.Previous) == len(r.hosts) })
	r.expectFewest(2)
}

func TestOneDeadReplicaBlocksNothingAndTheLastOutwaitsTheSuccess(t *testing.T) {
	r := newShardRig(t, 267, &api.Policy{}) // Four hosts may be missing.
	last, dead := r.hosts[2], []*host{r.hosts[0], r.hosts[1], r.hosts[3]}
	for _, h := range dead {
		h.dead = true
	}
	next := r.ship("next")
	missing := r.mustSucceed(next).Missing
	if len(missing) != 4 || missing[2].Name != last.Name || !strings.Contains(missing[2].Reason, "shard=0") {
		t.Errorf("missing: %v", missing)
	}
	r.elect()
	if r.runFor(10 * time.Second); last.serving.GetId() != next.Previous.Id || !slices.Equal(r.needed(), []string{last.Name}) {
		t.Fatalf("the last replica serves %v, and the status names %v", last.serving, r.needed())
	}
	for _, h := range dead { // They were only cut off, and still serve.
		h.dead = false
	}
	r.runUntil("every host catching up", func() bool { return r.serving(next.Release) == len(r.hosts) })
	r.expectFewest(1)
}

func TestAFileCanKeepMoreReplicas(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{MinHealthy: map[string]uint32{"shard": 2}})
	r.hosts[0].dead = true
	r.about("h1", api.ChangeNodeRequest_ACTION_EXCLUDE)
	if r.runFor(time.Second); !strings.Contains(r.leader.Status(r.Svc()).LacksHosts, "needed by their shards: h2, h3") {
		t.Errorf("the train would start in vain: %q", r.leader.Status(r.Svc()).LacksHosts)
	}
	next := r.ship("next")
	if r.runFor(time.Minute); next.Ending != nil || r.serving(next.Release) != 3 || !strings.Contains(r.waitingFor(), "h2: waits, since shard=0") {
		t.Fatalf("%d hosts have switched, and it waits for %s", r.serving(next.Release), r.waitingFor())
	}
	r.hosts[0].dead = false
	r.mustSucceed(next)
	r.expectFewest(2)
}

func TestAReplicaThatDiesInItsTurnGivesUpItsPlace(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	next := r.ship("next")
	r.runUntil("a turn", func() bool { return r.hosts[0].serving == nil })
	r.hosts[0].dead = true
	r.about("h1", api.ChangeNodeRequest_ACTION_EXCLUDE)
	r.mustSucceed(next)
	r.expectFewest(1)
}

func TestATurnIsTakenBackFromWhatHasBecomeTheLastReplica(t *testing.T) {
	for name, begin := range map[string]func(*shardRig){
		"in a wave":     func(r *shardRig) { r.ship("third") },
		"in a rollback": func(r *shardRig) { r.order(withdraw()) },
		"to drain":      func(r *shardRig) { r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newShardRig(t, 2, &api.Policy{})
			r.mustSucceed(r.ship("next"))
			r.hosts[0].slow = true
			r.lie = func(a *api.Aggregate) { // It has the build, and is only slow to use its turn.
				for _, set := range a.Facts {
					if set.Fact.Kind == api.Fact_KIND_HOLDS {
						set.Hosts = fleet.EncodeHosts(r.AllHosts())
					}
				}
			}
			begin(r)
			r.runUntil("its turn", func() bool {
				return fleet.Hosts(r.Svc().Turns.GetAdmitted()).Contains(1) || r.Svc().Drained().Contains(1)
			})
			r.hosts[1].dead, r.hosts[2].dead = true, true
			if name != "in a rollback" { // They have died while there was no leader.
				r.elect()
			}
			r.hosts[0].slow = false
			r.runFor(time.Minute)
			if r.expectFewest(1); !slices.Equal(r.needed(), []string{"h1"}) {
				t.Errorf("the status names %v", r.needed())
			}
		})
	}
}

func TestTheLastReplicaKeepsTheRollbackDeadline(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{RollbackDeadlineMs: time.Minute.Milliseconds()})
	next := r.ship("next")
	r.mustSucceed(next)
	r.hosts[0].dead, r.hosts[1].dead = true, true
	r.order(withdraw())
	r.runFor(29 * time.Second)
	r.expectFewest(1)
	if r.runFor(30 * time.Second); r.hosts[2].serving.GetId() != next.Previous.Id {
		t.Errorf("it serves %v", r.hosts[2].serving)
	}
}

func TestAHostThatStoodInForCanariesTakesATurnToGoBack(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{BakeMs: 5000})
	r.Must(&api.Command{Kind: &api.Command_BeginIncident{BeginIncident: &api.Fail{Reason: "an outage", FailedHosts: fleet.EncodeHosts(r.HostsNamed([]string{"h1"}))}}})
	r.runUntil("the run", func() bool { return r.hosts[0].serving != nil && r.hosts[0].serving.Id != r.Svc().Stable().Id })
	r.hosts[1].dead, r.hosts[2].dead = true, true
	r.runFor(time.Minute)
	r.hosts[1].dead = false
	r.runUntil("its return", func() bool { return r.hosts[0].serving.GetId() == r.Svc().Stable().Id })
	r.expectFewest(1)
}

func TestAnEarlierRollbacksLastCallDoesNotEndTheTurnsOfTheNext(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{RollbackDeadlineMs: time.Minute.Milliseconds()})
	second := r.ship("second")
	r.mustSucceed(second)
	third := r.ship("third")
	r.mustSucceed(third)
	r.hosts[0].dead, r.hosts[1].dead = true, true // Their shard's last replica waits until the last call.
	r.order(withdraw())
	r.runFor(25 * time.Second)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: second.Id}}})
	r.runUntil("both rollbacks", func() bool {
		if len(up(r.hosts[3:])) == 0 {
			t.Fatal("the second shard is down")
		}
		return r.serving(second.Previous) == 4
	})
}

func TestAShardThatIsCutOffDuringARollbackTakesTurnsWhenItReturns(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	next := r.ship("next")
	r.mustSucceed(next)
	watch := r.afterStep
	r.hosts[0].dead, r.hosts[1].dead, r.hosts[2].dead, r.afterStep = true, true, true, nil
	r.order(withdraw())
	r.runFor(time.Minute)
	r.hosts[0].dead, r.hosts[1].dead, r.hosts[2].dead, r.afterStep = false, false, false, watch
	r.runUntil("the end of the rollback", func() bool { return r.Svc().Turns == nil && r.serving(next.Previous) == len(r.hosts) })
	r.expectFewest(2)
}

func TestHostsThatCannotCheckTheirProgramsStillTakeTurns(t *testing.T) {
	r, most := newTurnsRig(t, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 10}})
	stable := r.Svc().Stable().Id
	r.lie = func(a *api.Aggregate) {
		for _, set := range a.Facts {
			if set.Fact.Kind == api.Fact_KIND_HEALTHY && set.Fact.Subject == stable {
				set.Fact.Kind = api.Fact_KIND_SERVES
			}
		}
	}
	ending := r.ending(r.ship("next"))
	if total, _ := most(); total != 10 || ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("%d hosts switched at once: %v", total, ending)
	}
}

func TestAReplicaThatComesBackJustAfterItsTurnIsKept(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	last, stable := r.hosts[2], r.Svc().Stable()
	r.hosts[0].dead, r.hosts[1].dead, last.serving, last.stoppedAt = true, true, nil, r.Time
	r.ship("next")
	r.runUntil("its turn", func() bool { return fleet.Hosts(r.Svc().Turns.GetAdmitted()).Contains(last.Number) })
	r.step()
	last.serving = stable
	if r.follow(last); last.serving != stable {
		t.Error("it stopped before the leader had heard that it was up")
	}
}

func TestAReplicaThatComesBackDuringAnothersTurnWaitsForItsOwn(t *testing.T) {
	for name, excluded := range map[string]bool{"counted": false, "excluded": true} {
		t.Run(name, func(t *testing.T) {
			r := newShardRig(t, 1, &api.Policy{})
			late, stable := r.hosts[0], r.Svc().Stable()
			if excluded {
				r.change(&api.ChangeNodeRequest{Name: late.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE})
			}
			late.serving, late.stoppedAt = nil, r.Time+time.Hour
			next := r.ship("next")
			r.runUntil("the turn of another", func() bool {
				return fleet.Hosts(r.Svc().Turns.GetAdmitted()).Contains(late.Number) && len(up(r.hosts)) == 1
			})
			late.serving, r.fewest = stable, 3
			r.runUntil("every switch", func() bool { return r.serving(next.Release) == 3 })
			r.mustSucceed(next)
			r.expectFewest(2)
		})
	}
}

func TestALoneReplicaSwitchesUnlessTheFileKeepsIt(t *testing.T) {
	r := newShardRig(t, 1, &api.Policy{})
	r.change(&api.ChangeNodeRequest{Name: "h1", Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: map[string]string{"shard": "lone"}})
	r.mustSucceed(r.ship("next"))
}

func TestAServiceKeepsItsMinHealthyAsAWhole(t *testing.T) {
	r := newRig(t, 300, &api.Policy{MinHealthy: map[string]uint32{fleet.WholeService: 200}})
	r.ending(r.ship("stable"))
	fewest := len(r.hosts)
	r.switchTakes, r.afterStep = switchTakes, func() { fewest = min(fewest, len(up(r.hosts))) }
	r.hosts[0].dead = true
	if ending := r.ending(r.ship("next")); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || fewest != 200 {
		t.Errorf("%d hosts stayed up: %v", fewest, ending)
	}
}

func TestALastReplicaOutwaitsTheMemoryOfItsRelease(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{})
	first := r.Svc().Stable()
	r.hosts[0].dead, r.hosts[1].dead = true, true
	r.about("shard=0", api.ChangeNodeRequest_ACTION_EXCLUDE)
	for i := range 8 {
		r.mustSucceed(r.ship(fmt.Sprint("build ", i)))
	}
	if r.runFor(time.Minute); r.hosts[2].serving.GetId() != first.Id {
		t.Errorf("it serves %v", r.hosts[2].serving)
	}
	r.expectFewest(1)
}

func TestAnUnpinnedLastReplicaWaitsForAsLongAsItTakesAndHoldsUpNothing(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{})
	first := r.Svc().Stable()
	r.order(&api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: selector("shard=0")}}})
	r.runFor(10 * time.Second)
	r.mustSucceed(r.ship("second"))
	r.hosts[0].dead, r.hosts[1].dead = true, true
	r.about("shard=0", api.ChangeNodeRequest_ACTION_EXCLUDE)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{}}})
	r.runFor(10 * time.Second)
	third := r.ship("third")
	r.mustSucceed(third)
	if r.runFor(fleet.MaxDeadline); r.hosts[2].serving.GetId() != first.Id {
		t.Fatalf("it serves %v", r.hosts[2].serving)
	}
	r.hosts[0].dead, r.hosts[1].dead, r.fewest = false, false, 3
	r.runUntil("every host catching up", func() bool { return r.serving(third.Release) == len(r.hosts) })
	r.expectFewest(2)
}

func TestAHostThatStoodInForCanariesTakesATurnWhenTheIncidentEnds(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.bakeInWaves()
	r.applyChange(func(s *api.Service) { s.Policy.MinHealthy = map[string]uint32{fleet.WholeService: 1} })
	r.crashes = func(h *host, _ string) bool { return h.Number <= 2 }
	r.land("sound")
	var borrowed *host
	r.runUntil("a run on a borrowed host", func() bool {
		if groups := r.Svc().CanaryGroups; len(groups) == 2 {
			borrowed = r.hosts[fleet.Hosts(groups[1].Hosts).Minimum()-1]
		}
		return borrowed != nil && !fleet.Deferred(r.goal, borrowed.Node) && fleet.HasCandidate(r.goal, fleet.Assign(r.goal, borrowed.Node))
	})
	r.Svc().Incidents = nil // As when canaries pass again.
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "any change"}}})
	if len(r.Svc().CanaryGroups) != 1 || !r.Svc().Deferred().Contains(borrowed.Number) {
		t.Errorf("the groups are %v, and %v are deferred", r.Svc().CanaryGroups, r.Svc().Deferred())
	}
}

func TestABuildThatFailsInOneShardOnlyIsTriedOnAnotherOfItsReplicas(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{WavesPercent: []float64{33, 100}, BakeMs: 1000})
	r.crashes = func(h *host, build string) bool { return h.Number > 6 && is("next")(h, build) }
	if ending := r.ending(r.ship("next")); ending.Cause != api.Cause_CAUSE_VERDICT {
		t.Error(ending)
	}
}

func TestARollbacksTurnsOutlastASilentReplicaThatItsShardNeeds(t *testing.T) {
	t.Run("counted", func(t *testing.T) { cutOffInARollback(t, false) })
	t.Run("out of the count", func(t *testing.T) { cutOffInARollback(t, true) })
}

func cutOffInARollback(t *testing.T, excluded bool) {
	r := newShardRig(t, 1, &api.Policy{MinHealthy: map[string]uint32{"shard": 2}})
	stable, next := r.Svc().Stable(), r.ship("next")
	r.mustSucceed(next)
	r.runFor(fleet.ReportLife)
	r.order(withdraw())
	r.runUntil("the first replica going back", func() bool { return r.hosts[0].serving.GetId() == stable.Id })
	if r.hosts[1].dead, r.hosts[2].dead = true, true; excluded {
		r.change(&api.ChangeNodeRequest{Hosts: selector("h2,h3"), Action: api.ChangeNodeRequest_ACTION_EXCLUDE, UntilIncluded: true, Confirmed: true})
	}
	r.runFor(time.Minute)
	r.hosts[2].dead = false // It was only cut off.
	if r.runFor(time.Minute); r.hosts[2].serving.GetId() != next.Release.Id {
		t.Error("it went back at once, and left one replica")
	}
	r.hosts[1].dead = false
	r.runUntil("the others going back", func() bool { return r.serving(stable) == 3 })
}

func TestAPinnedReplicaMayWaitAsLongAsAnyOtherInASecondRollback(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{WavesPercent: []float64{100}})
	r.mustSucceed(r.ship("second"))
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: selector("h1")}}})
	r.mustSucceed(r.ship("third"))
	r.Must(withdraw())
	r.Time += time.Minute
	r.Must(withdraw())
	pinned, other := fleet.Assign(r.Svc().Goal, r.hosts[0].Node), fleet.Assign(r.Svc().Goal, r.hosts[1].Node)
	if pinned.LeaveWithinMs == 0 || pinned.LeaveWithinMs != other.LeaveWithinMs {
		t.Errorf("it may wait for %d ms, and the others for %d", pinned.LeaveWithinMs, other.LeaveWithinMs)
	}
}
