package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func countOrder(change *api.ChangeNodeRequest) *api.Command {
	change.Reason = "an outage"
	return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: change}}
}

func exclusionOf(key string, values ...string) *api.Command {
	hosts := &api.Selector{Labels: map[string]*api.Values{key: {AnyOf: values}}}
	return countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Hosts: hosts})
}

func (r *rig) excludedNames() (names []string) {
	for _, h := range r.hosts {
		if r.Host(h.Number).ExcludedBecause != "" {
			names = append(names, h.Name)
		}
	}
	return names
}

func TestTheStatusGivesTheOrderThatEndsAWaitForLostHosts(t *testing.T) {
	scattered := func(h *host) bool { return h.Number <= 2 }
	for want, place := range map[string]func(*host) bool{"region=a": inRegionA, "rack=r0 region=a": inOneRack, "name=h1,h2": scattered} {
		r := settledRig(t, twoWaves())
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 2)
		r.setDead(true, place)
		r.runFor(20 * time.Second)
		orders := r.status().Absentees
		if len(orders) != 1 || fleet.DescribeSelector(orders[0].Selector) != want || orders[0].AreMost || v1.Ending != nil {
			t.Fatalf("want a wait for %s, and got %v for %v", want, orders, v1)
		}
		r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Hosts: orders[0].Selector}))
		if ending := r.ending(v1); len(ending.Excluded) != int(orders[0].Count) || ending.AllCount != 60 || r.status().Absentees != nil {
			t.Fatal(ending)
		}

		r.runFor(time.Second)
		r.hosts[0].slow, r.hosts[0].serving = true, nil
		r.setDead(false, place)
		r.elect()
		if r.runFor(8 * time.Second); !slices.Equal(r.excludedNames(), []string{"h1"}) {
			t.Errorf("only the host that lacks the build should still be excluded, and not %v", r.excludedNames())
		}
	}
}

func TestAnExclusionEndsOnlyAfterAnAbsenceAndUnlessTheOrderSaysOtherwise(t *testing.T) {
	r := settledRig(t, twoWaves())
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Name: "h1", UntilIncluded: true}))
	r.Must(exclusionOf("region", "a"))
	goAwayFor := func(d time.Duration) int {
		r.runFor(time.Minute)
		r.setDead(true, inRegionA)
		r.runFor(d)
		r.setDead(false, inRegionA)
		r.runFor(2 * time.Second)
		return len(r.excludedNames())
	}
	if n := goAwayFor(2 * time.Second); n != 20 {
		t.Errorf("%d hosts are excluded after they moved to another relay", n)
	}
	if goAwayFor(time.Minute); !slices.Equal(r.excludedNames(), []string{"h1"}) {
		t.Errorf("%v are excluded after a reboot", r.excludedNames())
	}
}

func TestAnExclusionEndsThoughItsHostIsBackAtOnce(t *testing.T) {
	for _, leaderAge := range []time.Duration{fleet.ReportLife + time.Second, time.Minute} {
		for phase := range 4 {
			r := settledRig(t, twoWaves())
			r.elect()
			r.hosts[0].dead = true
			r.runFor(leaderAge + time.Duration(phase)*step)
			r.Must(exclusionOf("name", "h1"))
			r.hosts[0].dead = false
			if r.runFor(3 * time.Second); r.excludedNames() != nil {
				t.Errorf("it is still excluded, with a leader of %v, in phase %d", leaderAge, phase)
			}
		}
	}
}

func TestAHostWhoseKeyIsRevokedIsNotBack(t *testing.T) {
	r := settledRig(t, twoWaves())
	r.hosts[0].dead = true
	r.runFor(time.Second)
	r.Must(exclusionOf("name", "h1"))
	r.changeNode("h1", api.ChangeNodeRequest_ACTION_REVOKE)
	r.hosts[0].dead = false // Its relay has yet to hang up on it.
	if r.runFor(5 * time.Second); r.excludedNames() == nil {
		t.Error("it counts again")
	}
}

func TestIncludeTakesASelectorAndReachesTheRunningRollout(t *testing.T) {
	r := settledRig(t, twoWaves())
	v1 := r.ship("v1")
	r.Must(exclusionOf("region", "a"))
	include := exclusionOf("rack", "r0")
	include.GetChangeNode().Action = api.ChangeNodeRequest_ACTION_INCLUDE
	r.Must(include)
	if ending := r.ending(v1); v1.HostCount != 50 || len(ending.Excluded) != 10 {
		t.Error(ending)
	}
}

func TestAnOrderThatTakesMostOfAServiceMustBeConfirmed(t *testing.T) {
	r := settledRig(t, twoWaves())
	r.Must(exclusionOf("region", "a"))
	r.setDead(true, func(h *host) bool { return h.Region == "b" })
	if r.runFor(time.Second); !r.status().Absentees[0].AreMost {
		t.Errorf("the status suggests %v", r.status().Absentees)
	}
	second := exclusionOf("region", "b")
	if err := r.Apply(r.Index()+1, second).Err; err == nil || !strings.Contains(err.Error(), fleet.TakesMostHosts+" "+service) {
		t.Fatal(err)
	}
	second.GetChangeNode().Confirmed = true
	if r.Must(second); len(r.excludedNames()) != 40 {
		t.Error(r.excludedNames())
	}
}

func TestAMistakenSelectorChangesNothing(t *testing.T) {
	r := newRig(t, 6, nil)
	with := func(change func(*api.ChangeNodeRequest)) *api.Command {
		order := exclusionOf("region", "a")
		change(order.GetChangeNode())
		return order
	}
	for want, order := range map[string]*api.Command{
		"no host has region=z":     exclusionOf("region", "z"),
		"has no value":             exclusionOf("region"),
		"no node is called h99":    exclusionOf("name", "h1", "h99"),
		"only hosts are counted":   exclusionOf("name", "h1", "store-a"),
		"up to 1000 names":         exclusionOf("name", slices.Repeat([]string{"h1"}, 1001)...),
		"at least one label":       with(func(c *api.ChangeNodeRequest) { c.Hosts.Labels = nil }),
		"either the name":          with(func(c *api.ChangeNodeRequest) { c.Name = "h1" }),
		"needs a reason":           with(func(c *api.ChangeNodeRequest) { c.Reason = "" }),
		"only exclude and include": with(func(c *api.ChangeNodeRequest) { c.Action = api.ChangeNodeRequest_ACTION_RETIRE }),
		"only an exclusion": with(func(c *api.ChangeNodeRequest) {
			c.Action, c.UntilIncluded = api.ChangeNodeRequest_ACTION_INCLUDE, true
		}),
	} {
		if err := r.Apply(r.Index()+1, order).Err; err == nil || !strings.Contains(err.Error(), want) || r.excludedNames() != nil {
			t.Errorf("want %q, and got %v, with %v excluded", want, err, r.excludedNames())
		}
	}
}

// The status suggests an exclusion as soon as a new leader has had time for reports, and a script may give it at once.
func TestAnExclusionEndsThoughItCameAsSoonAsANewLeaderMissedItsHost(t *testing.T) {
	for phase := range 8 {
		r := settledRig(t, twoWaves())
		r.elect()
		r.hosts[0].dead = true
		for r.step(); !r.leader.Term.HadTimeForReports(); {
			r.step()
		}
		r.runFor(time.Duration(phase) * step)
		r.Must(exclusionOf("name", "h1"))
		r.hosts[0].dead = false
		if r.runFor(3 * time.Second); r.excludedNames() != nil {
			t.Errorf("it is still excluded, in phase %d", phase)
		}
	}
}
