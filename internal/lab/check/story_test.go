package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	h1, h2 = "east-r0-h0", "west-r0-h0"
	thief  = history.ThiefPrefix + "1"
	fleet  = `
fleet:
  regions: [{name: east, racks: 1, hosts_per_rack: 1}, {name: west, racks: 1, hosts_per_rack: 1}]
  host_mbit: 100
  rack_uplink_mbit: 100
  wan: {mbit: 100, rtt_ms: 10}
  controllers: [east, east, west]
  stores: [east, west]
  store_mbit: 100
services: [{name: web, size_mb: 1, bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}]
`
)

// A story is a hand-written history, with times in seconds. A build, its program and its rollout have one name, and the
// one called "bad" crashes. It begins with both hosts on "old", which succeeded at 5 s.
type story struct {
	events   []history.Event
	rollouts map[string]*api.Rollout
	pids     map[string]int // by host and build
	previous *api.Release
}

func at(s float64) time.Duration { return scenario.Seconds(s).Duration() }

func stamp(s float64) *api.Stamp {
	return &api.Stamp{FleetMs: int64(s * 1000), WallUnixMs: int64(s * 1000)}
}

func newStory() *story {
	spec, err := scenario.Parse([]byte(fleet))
	if err != nil {
		panic(err)
	}
	s := &story{rollouts: map[string]*api.Rollout{}, pids: map[string]int{}}
	s.add(0, history.Event{Begin: &history.Begin{Scenario: spec}})
	for _, n := range spec.Fleet.Nodes() {
		s.add(0, history.Event{Node: &n})
	}
	s.ship(1, "old").runs(2, "old", h1, h2).succeeds(5, "old")
	s.previous = s.rollouts["old"].Release
	return s
}

func (s *story) judge() *result.Result {
	s.add(200, history.Event{Phase: history.Finished})
	slices.SortStableFunc(s.events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	r := new(result.Result)
	Judge(s.events, r)
	return r
}

func (s *story) add(t float64, e history.Event) *story {
	e.At = at(t)
	s.events = append(s.events, e)
	return s
}

// call takes a tenth of a second, and returns at t.
func (s *story) call(t float64, method string, fate history.Fate, request, response proto.Message) *story {
	c := &history.Call{Invoked: at(t - 0.1), Client: history.WriterPrefix, Server: "controller-0", Method: method, Fate: fate}
	c.Request, _ = protojson.Marshal(request)
	if response != nil {
		c.Response, _ = protojson.Marshal(response)
	}
	return s.add(t, history.Event{Call: c})
}

func (s *story) shows(t float64, id string, change func(*api.Rollout)) *story {
	change(s.rollouts[id])
	return s.call(t, "GetRollout", history.OK, &api.GetRolloutRequest{Rollout: id}, s.rollouts[id])
}

func (s *story) accepts(t float64, id, build string) *api.Rollout {
	made := &history.Program{ID: build, Build: build, Behaviour: scenario.Behaviour{Kind: scenario.Healthy}}
	if build == "bad" {
		made.Behaviour.Kind = scenario.CrashAfter
	}
	s.add(0, history.Event{Program: made})
	s.rollouts[id] = &api.Rollout{
		Id: id, Service: "web", Release: &api.Release{Build: build}, Previous: s.previous, Accepted: stamp(t), HostCount: 2,
		Policy: &api.Policy{BakeMs: 2000, DeadlineMs: 60000, RollbackDeadlineMs: 20000},
	}
	return s.rollouts[id]
}

func (s *story) ship(t float64, build string) *story {
	return s.call(t, "StartRollout", history.OK, &api.StartRolloutRequest{Key: build, Build: build},
		s.accepts(t, build, build))
}

func (s *story) ends(t float64, id string, e *api.Ending) *story {
	e.Decided, e.Ended, e.Reason = stamp(t-0.1), stamp(t-0.1), cmp.Or(e.Reason, "because")
	return s.shows(t, id, func(r *api.Rollout) { r.Ending = e })
}

func (s *story) succeeds(t float64, id string) *story {
	return s.ends(t, id, &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 2})
}

func (s *story) rollsBack(t float64, id string, cause api.Cause) *story {
	return s.ends(t, id, &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: cause})
}

func (s *story) timesOut(t float64, id string) *story {
	return s.rollsBack(t, id, api.Cause_CAUSE_DEADLINE)
}

func (s *story) withdraws(t float64, id string) *story {
	s.rollouts[id].Withdrawal = &api.Withdrawal{Ordered: stamp(t), Committed: stamp(t)}
	return s.call(t, "Rollback", history.OK, &api.RollbackRequest{Key: id, Service: "web"}, s.rollouts[id])
}

func (s *story) logs(t float64, what, build, host string) *story {
	if what == history.Started {
		s.pids[host+build] = len(s.events)
	}
	return s.add(t, history.Event{Process: &history.Process{
		What: what, Host: host, Service: "web", Program: build, Build: build, PID: s.pids[host+build], Forked: at(t),
	}})
}

func (s *story) answers(t float64, build, host string) *story {
	return s.add(t, history.Event{Probe: &history.Probe{
		Host: host, Service: "web", Program: build, Build: build, PID: s.pids[host+build], PreviousSent: at(t - 0.1),
	}})
}

func (s *story) runs(t float64, build string, hosts ...string) *story {
	for _, host := range hosts {
		s.logs(t, history.Started, build, host).logs(t, history.Ready, build, host).answers(t+0.1, build, host)
	}
	return s
}

func (s *story) fails(t float64) *story {
	return s.add(t, history.Event{Probe: &history.Probe{Host: h1, Service: "web", Error: "refused",
		Sent: at(t), PreviousSent: at(t - 0.1)}})
}

// recovers makes the host answer again, so that a test of a failed request does not also break the recovery rule.
func (s *story) recovers() *story { return s.answers(15, "old", h1) }

func (s *story) fault(from, until float64, do string, role scenario.Role, nodes ...string) *story {
	f := history.Fault{ID: len(s.events), Began: at(from),
		Spec: scenario.Fault{Do: do, Target: scenario.Target{Role: role}}, Nodes: nodes}
	undone := f
	undone.Undone, undone.Began = true, at(until)
	return s.add(from, history.Event{Fault: &f}).add(until, history.Event{Fault: &undone})
}

func (s *story) task(from, until float64, what string, nodes ...string) *story {
	return s.add(until, history.Event{Maintenance: &history.Maintenance{Began: at(from), What: what, Nodes: nodes}})
}

// replaces puts controller-3 in the place of controller-1.
func (s *story) replaces(t float64) *story {
	return s.task(t-3, t-2, history.Add, "controller-3").
		add(t-2, history.Event{Node: &scenario.Node{Name: "controller-3", Role: scenario.Controller, Region: "east"}}).
		task(t-1, t, history.Replace, "controller-3", "controller-1")
}

func (s *story) restores(backup, t float64) *story {
	return s.task(backup-0.5, backup, history.Backup).task(t, t+1, history.Restore, "controller-0")
}

func (s *story) steals(t float64) *story {
	s.put(t, "", history.OK).events[len(s.events)-1].Call.Client = thief
	return s
}

func (s *story) noMajority(from, until float64) *story {
	return s.fault(from, until, scenario.Pause, scenario.Controller, "controller-1", "controller-2")
}

func (s *story) goal(t float64, active string, g *api.GoalView) *story {
	return s.call(t, "GetService", history.OK, &api.GetServiceRequest{Service: "web"},
		&api.GetServiceResponse{Goal: g, ActiveRollout: active})
}

func (s *story) reads(t float64, r history.Reading) *story {
	r.Service, r.Server = "web", "east-relay-0"
	return s.add(t, history.Event{Reading: &r})
}

func marked(mark string) *api.Service {
	return &api.Service{Name: "register", Run: &api.Run{Env: map[string]string{history.MarkEnv: mark}}}
}

func (s *story) put(t float64, mark string, fate history.Fate) *story {
	return s.call(t, "ApplyService", fate, &api.ApplyServiceRequest{Key: mark, Service: marked(mark)}, nil)
}

func (s *story) get(t float64, mark string) *story {
	return s.call(t, "GetService", history.OK, &api.GetServiceRequest{Service: "register"},
		&api.GetServiceResponse{Service: marked(mark)})
}

func (s *story) merges(t float64, commit string) *story {
	return s.add(t, history.Event{Merge: &history.Merge{
		Began: at(t), Service: "web", Step: 1, Commit: commit, Program: commit, Sound: true,
	}})
}

// train rolls a commit out with success.
func (s *story) train(t float64, commit string) *story {
	s.accepts(t, commit, commit).Release.Commit = commit
	return s.shows(t, commit, func(*api.Rollout) {}).runs(t+1, commit, h1, h2).succeeds(t+4, commit)
}

func (s *story) heals(t float64, stable string) *story {
	return s.add(t, history.Event{Phase: history.Healed}).goal(t+1, "", &api.GoalView{Stable: &api.Release{Build: stable}})
}

func (s *story) copies(t float64, build string, final bool, stores ...int) *story {
	c := &history.Copies{Build: build, Final: final}
	for _, i := range stores {
		c.Whole = append(c.Whole, fmt.Sprint("store-", i))
	}
	return s.add(t, history.Event{Copies: c})
}
