package diagnosis

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
)

// survey has three controllers, a relay and three stores. All work but the named ones.
func survey(down ...string) *Survey {
	leader := &api.DescribeResponse{IsLeader: true, Voters: []string{"c1", "c2", "c3"}}
	s := &Survey{}
	for _, name := range leader.Voters {
		c := Controller{Node: &api.Node{Name: name}, Answer: &api.DescribeResponse{Voters: leader.Voters}}
		if slices.Contains(down, name) {
			c.Answer, c.Err = nil, errors.New("no answer")
		}
		s.Controllers = append(s.Controllers, c)
	}
	for _, name := range []string{"r1", "s1", "s2", "s3"} {
		role := map[byte]api.Role{'r': api.Role_ROLE_RELAY, 's': api.Role_ROLE_STORE}[name[0]]
		leader.Servers = append(leader.Servers, &api.Node{Name: name, Role: role, Region: name[1:]})
		if !slices.Contains(down, name) {
			leader.Linked = append(leader.Linked, name)
		}
	}
	if voting, _, majority := s.votes(); voting >= majority {
		s.Leader = leader
	}
	return s
}

func TestEachCauseIsOneProblem(t *testing.T) {
	some := func(names ...string) *api.SomeHosts { return &api.SomeHosts{Count: uint32(len(names)), Names: names} }
	silent := func(service string, of uint32, names ...string) *api.ServiceStatus {
		return &api.ServiceStatus{Service: service, StableBuild: "b", Health: &api.ServiceHealth{Hosts: of, Silent: some(names...)}}
	}
	incident := &api.Incident{Kind: api.Incident_KIND_PROGRAMS}
	for name, c := range map[string]struct {
		nodes    *Survey
		services []*api.ServiceStatus
		want     []string
	}{
		"a large fleet always lacks a few hosts": {survey(), []*api.ServiceStatus{silent("a", 1000, "h1", "h2")}, nil},
		"a rollback is history": {survey(), []*api.ServiceStatus{
			{Rollout: &api.Rollout{Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_VERDICT}}},
		}, nil},
		"what is repeated in vain is not history": {survey(), []*api.ServiceStatus{{
			Service: "a", RefusedStep: "no grounds", PendingSettings: &api.PendingSettings{RollOut: true},
			Rollout: &api.Rollout{Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_STALLED}},
		}}, []string{"The controllers keep refusing a step of a", "New settings of a have not reached its hosts"}},
		"services share silent hosts": {survey(), []*api.ServiceStatus{silent("a", 9, "h1"), silent("b", 9, "h1", "h2")},
			[]string{"2 hosts are silent: h1, h2"}},
		"a silent service comes before a node": {survey("s1"), []*api.ServiceStatus{silent("a", 2, "h1", "h2")},
			[]string{"a may be down: every host is silent", "Store s1 does not answer"}},
		"a store's bucket is down": {func() *Survey { s := survey(); s.Leader.FailingStores = []string{"s1"}; return s }(), nil,
			[]string{"Store s1 cannot keep builds"}},
		"a store is refilling": {func() *Survey { s := survey(); s.Leader.StoresBehind = map[string]uint32{"s1": 4}; return s }(), nil,
			[]string{"Store s1 has yet to fetch 4 builds"}},
		"the relay explains the silence": {survey("r1"), []*api.ServiceStatus{silent("a", 2, "h1", "h2")},
			[]string{"Relay r1 does not answer"}},
		"services share builders": {survey(), []*api.ServiceStatus{
			{Service: "a", SourceTrouble: buildqueue.NoBuilder}, {Service: "b", SourceTrouble: buildqueue.NoBuilder},
		}, []string{"No builder is working"}},
		"the incident is the outage": {survey(), []*api.ServiceStatus{
			{Service: "a", Incident: incident, Health: &api.ServiceHealth{Hosts: 3, Healthy: 1, Down: some("h1", "h2")}},
		}, []string{"a is down on 2 of its 3 hosts"}},
		"a frozen service cannot see the end of spoilt builds": {survey(), []*api.ServiceStatus{
			{Service: "a", FrozenBecause: "the mirror", Incident: &api.Incident{Kind: api.Incident_KIND_BUILDS, SpoiltBuilds: true}},
		}, []string{"Incident in a, which may be over: commits that had passed were built into programs that fail", "a is frozen until someone thaws it"}},
		"what stops every rollout comes first among the nodes": {survey("c2", "s1", "s2"), nil,
			[]string{"2 stores do not answer: s1, s2", "Controller c2 does not answer"}},
		"canaries that were never labelled are not dead": {survey(), []*api.ServiceStatus{
			{Service: "a", Canaries: &api.CanaryStatus{}}, {Service: "b", Canaries: &api.CanaryStatus{Hosts: 2, Groups: 1}},
		}, []string{"No host of a is a canary", "No canary of b is alive"}},
		"a new leader has yet to hear from the hosts": {survey(), []*api.ServiceStatus{
			{Service: "a", StableBuild: "b", LeaderIsNew: true, Health: &api.ServiceHealth{Hosts: 1, Silent: some("h1")}},
		}, []string{"A controller has just begun to lead"}},
		"a host that has left explains the stuck rollout": {survey(), []*api.ServiceStatus{
			{Service: "a", Departed: some("h1"), StuckSinceFleetMs: 1, Rollout: &api.Rollout{HostCount: 3}},
			{Service: "b", Departed: some("h1"), StuckSinceFleetMs: 1, Rollout: &api.Rollout{HostCount: 1000}},
		}, []string{"The rollout of a counts 1 host that the service no longer has: h1", "The rollout of b has stopped making progress"}},
		"services share exclusions": {survey(), []*api.ServiceStatus{
			{Service: "a", ExcludedButHealthy: some("h1")}, {Service: "b", ExcludedButHealthy: some("h1", "h2")}, {Excluded: some("h3")},
		}, []string{"Healthy, but still excluded: h1, h2"}},
		"even a large fleet must know of a host that has missed a rollback": {survey(), []*api.ServiceStatus{
			{Service: "a", Unreturned: some("h1"), Health: &api.ServiceHealth{Hosts: 1000, Silent: some("h1")}},
		}, []string{"Host h1 is silent"}},
		"a service that has lost its hosts": {survey(), []*api.ServiceStatus{silent("a", 0)}, []string{"a has no hosts"}},
		"no majority":                       {survey("c1", "c2"), nil, []string{"1 of 3 controllers vote, and a majority is 2"}},
	} {
		var titles []string
		for _, p := range Diagnose(c.nodes, c.services) {
			titles = append(titles, p.Title)
		}
		if !slices.Equal(titles, c.want) {
			t.Errorf("%s: got %q, want %q", name, titles, c.want)
		}
	}
}

func TestALeaderThatHasJustLostItsMajorityIsNotSound(t *testing.T) {
	s := survey("c2", "c3")
	s.Leader = survey().Leader
	problems := Diagnose(s, nil)
	if !s.InElection(problems) || !slices.ContainsFunc(problems, func(p Problem) bool { return p.Grave }) {
		t.Errorf("the problems are %+v", problems)
	}
}

func TestOnlyAHostThatStillCountsIsToBeExcluded(t *testing.T) {
	some := func(names ...string) *api.SomeHosts { return &api.SomeHosts{Count: uint32(len(names)), Names: names} }
	for _, counted := range [][]string{nil, {"h2"}} {
		problems := silentHosts([]*api.ServiceStatus{{
			Service: "a", Excluded: some("h1"), Unreturned: some("h1"), Overdue: &api.OverdueHosts{Silent: 1, SilentNames: []string{"h1"}},
			Health: &api.ServiceHealth{Hosts: 3, Silent: some(counted...)},
		}})
		p, advised := problems[0], counted != nil
		if !slices.Equal(p.Hosts, counted) || strings.Contains(p.Next, "hosts exclude") != advised || (p.Order == "exclude") != advised {
			t.Errorf("with %v silent and in the count, the problem is %+v", counted, p)
		}
	}
}
