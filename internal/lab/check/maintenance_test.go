package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestStoriesOfChores(t *testing.T) {
	const ok, kill, controller = history.OK, scenario.Kill, scenario.Controller
	s := newStory
	shipped := func() *story { return s().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new") }
	// Only h1 runs the build, and it succeeds with so many hosts counted, and all of those healthy.
	counting := func(hosts uint32) *story {
		st := s().ship(10, "new").runs(11, "new", h1)
		st.rollouts["new"].HostCount = hosts
		return st.ends(15, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: hosts})
	}
	late := func(down ...string) *story {
		return s().replaces(10).ship(30, "new").fault(40, 50, kill, controller, down...).timesOut(95, "new")
	}
	unready := func(revoked, read float64) *story {
		return shipped().task(revoked, revoked+1, history.Revoke, "store-0").task(30, 31, history.Enrol, "store-0").
			call(read, "GetBuild", history.OK, &api.GetBuildRequest{}, &api.Build{Id: "new"})
	}
	judgeAll(t, map[string]telling{
		"an excluded host is not waited for": {counting(1).task(7, 8, history.Exclude, h2), ""},
		"nor one that is excluded meanwhile": {counting(1).task(12, 13, history.Exclude, h2), ""},
		"one that was put back is":           {counting(1).task(6, 7, history.Exclude, h2).task(8, 9, history.Include, h2), "P6.*without naming west.*\nP6.*counted 1"},
		"an excluded host that counts":       {shipped().task(7, 8, history.Exclude, h2), "P6.*counted 2"},
		"health from a revoked host":         {shipped().task(7, 8, history.Revoke, h2), "P6.*without naming west.*\nP6"},
		"a request that a restart fails":     {s().task(8, 10, history.Restart, h1).fails(9).recovers(), "P3"},

		"late without the new majority":   {late("controller-2", "controller-3"), ""},
		"late without the old majority":   {late("controller-2", "controller-1"), "P1"},
		"a write by a removed controller": {s().replaces(10).fault(20, 30, kill, controller, "controller-2", "controller-3").put(25, "a", ok), "P8.*no majority"},

		"unready while a store is revoked": {unready(20, 22), ""},
		"started while it is":              {unready(9, 22), "P7.*not ready"},
		"unready before it is":             {unready(20, 18), "P7.*not ready"},
		"unready long after it is back":    {unready(20, 90), "P7.*not ready"},

		"a thief before the revocation": {s().steals(10).task(11, 12, history.Revoke, thief), ""},
		"a thief after it":              {s().steals(13).task(11, 12, history.Revoke, thief), "P11"},
		"a thief after the retirement":  {s().steals(13).task(11, 12, history.Retire, thief), "P11"},

		"a success since the backup is undone": {shipped().restores(8, 20).runs(22, "old", h1, h2).heals(30, "old"), ""},
		"one from before it is not":            {shipped().restores(17, 20).heals(30, "old"), "P10.*newest success"},
		"what is undone is not started again":  {shipped().restores(8, 20).runs(22, "old", h1, h2).logs(60, history.Started, "new", h1), "P4"},
		"it is judged before it is undone":     {shipped().timesOut(17, "new").restores(8, 20), "P1.*two endings"},
		"a write since the backup is undone":   {s().put(6, "a", ok).put(10, "b", ok).restores(8, 20).get(25, "a"), ""},
		"a write from before it is lost":       {s().put(6, "a", ok).put(7, "b", ok).restores(8, 20).get(25, "a"), "P10.*no order"},
		"an epoch that a restore takes back":   {s().goal(10, "", &api.GoalView{Epoch: 5}).restores(8, 20).goal(25, "", &api.GoalView{Epoch: 4}), "P10.*gave epoch 4"},
		"a write that a refounding loses":      {s().put(6, "a", ok).put(10, "b", ok).task(20, 21, history.Refound, "controller-0").get(25, "a"), "P10.*no order"},
	})
}
