package fleet

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

var (
	v1 = &api.Release{Id: "v1", Build: "b1", Rollout: "r1"}
	v2 = &api.Release{Id: "v2", Build: "b2", Rollout: "r2"}
	v3 = &api.Release{Id: "v3", Build: "b3", Rollout: "r3"}
)

// onV2 returns a goal whose stable release is v2, and whose fallback is v1.
func onV2(assignments ...*api.Assignment) *api.Goal {
	return &api.Goal{Service: "web", Stable: v2, Fallback: v1, Assignments: assignments}
}

// assignment includes every host if it is given none.
func assignment(group string, release, fallback *api.Release, hosts ...uint32) *api.Assignment {
	return &api.Assignment{
		Group: group, Release: release, Fallback: fallback,
		Hosts: EncodeHosts(roaring.BitmapOf(hosts...)), AllHosts: len(hosts) == 0,
	}
}

func TestAChangeRevokesExactlyWhatSomeHostLoses(t *testing.T) {
	wave := func(hosts ...uint32) *api.Goal { return onV2(assignment("", v3, v2, hosts...)) }
	repeat := &api.Release{Id: "v2", Build: "b2", Rollout: "again"}
	elsewhere := onV2()
	elsewhere.Hosts = &api.Selector{Labels: map[string]*api.Values{"team": {AnyOf: []string{"ads"}}}}
	idle, busy := assignment("a", v2, v1, 9), assignment("a", v3, v2, 9)

	for name, c := range map[string]struct {
		old, next *api.Goal
		want      string
	}{
		"the first wave":               {onV2(), wave(1), "[{ v2} { v1}]"},
		"a wider wave":                 {wave(1), wave(1, 2), "[{ v2} { v1}]"},
		"the same wave":                {wave(1), wave(1), "[]"},
		"a rollback":                   {wave(1), onV2(), "[{ v3}]"},
		"a success":                    {wave(), &api.Goal{Stable: v3, Fallback: v2}, "[]"},
		"a withdrawal":                 {onV2(), &api.Goal{Stable: v1}, "[{ v2}]"},
		"a repeat stops extensions":    {onV2(), onV2(assignment("", repeat, v2, 1)), "[{ v2} { v1}]"},
		"another selector":             {onV2(), elsewhere, "[{ v2} { v1}]"},
		"deletion":                     {wave(1), &api.Goal{Deleted: true}, "[{ v3} { v2} { v1}]"},
		"a group takes a candidate":    {onV2(idle), onV2(busy), "[{a v2} {a v1}]"},
		"a group drops a wave's build": {onV2(busy, assignment("", v3, v2)), onV2(idle, assignment("", v3, v2)), "[{a v3}]"},
	} {
		if got := fmt.Sprint(Revoked(c.old, c.next)); got != c.want {
			t.Errorf("%s revokes %s, want %s", name, got, c.want)
		}
	}
}

func TestAPermitOutlivesOnlyChangesToOtherGroups(t *testing.T) {
	old := onV2(assignment("a", v2, v1, 8), assignment("b", v2, v1, 9))
	old.Epoch = 5
	grant := &api.Grant{}
	for _, group := range []string{"", "a", "b"} {
		grant.Allowed = append(grant.Allowed, &api.Activation{Service: "web", Group: group, Release: "v2", Epoch: 5})
	}
	surviving := func(next *api.Goal) (groups []string) {
		next.Epoch = old.Epoch + 1
		next.UnchangedSince = UnchangedSince(old, next)
		old = next
		for _, a := range grant.Allowed {
			if Life(grant, next, ScopeOf(a)) > 0 {
				groups = append(groups, a.Group)
			}
		}
		return groups
	}
	withdrawal := onV2(assignment("a", v2, v1, 8), assignment("b", v2, v1, 9))
	withdrawal.Withdrawn = []string{"b0"}
	for _, c := range []struct {
		next *api.Goal
		want string
	}{
		{onV2(assignment("a", v3, v2, 8), assignment("b", v2, v1, 9)), `["" "b"]`},
		{onV2(assignment("a", v2, v1, 8), assignment("b", v2, v1, 9)), `["" "b"]`},
		{withdrawal, `[]`},
	} {
		if got := fmt.Sprintf("%q", surviving(c.next)); got != c.want {
			t.Errorf("at epoch %d the permits of groups %s are good, want %s", c.next.Epoch, got, c.want)
		}
	}
}
