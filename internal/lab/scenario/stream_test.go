package scenario

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func loadDay(t *testing.T, name string, seed uint64) *Scenario {
	s, err := LoadWithSeed("../../../scenarios/days/"+name+".yaml", &seed)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEachSeedDrawsOtherCommitsAndTheSameMix(t *testing.T) {
	mix := func(bad map[int]Behaviour) map[string]int {
		counts := map[string]int{}
		for _, b := range bad {
			counts[fmt.Sprint(b.Kind, b.S)]++
		}
		return counts
	}
	one, again, other := loadDay(t, "rough", 1).Steps[0].Commits.Bad, loadDay(t, "rough", 1).Steps[0].Commits.Bad, loadDay(t, "rough", 2).Steps[0].Commits.Bad
	if !reflect.DeepEqual(one, again) || reflect.DeepEqual(one, other) {
		t.Errorf("seed 1 drew %v and %v, and seed 2 %v", one, again, other)
	}
	if want := mix(load(t, "rough-hour").Steps[0].Commits.Bad); !maps.Equal(mix(one), want) || !maps.Equal(mix(other), want) {
		t.Errorf("the mixes are %v and %v, want %v", mix(one), mix(other), want)
	}
}

func TestASharedStreamKeepsItsCommitsAndTheirTimes(t *testing.T) {
	whole, seen, bad := loadDay(t, "rough", 3).MergeTimes(1), map[time.Duration]int{}, 0
	dealt := loadDay(t, "rough-services", 3)
	for i, step := range dealt.Steps {
		bad += len(step.Commits.Bad)
		for _, at := range dealt.MergeTimes(i + 1) {
			nearest, _ := slices.BinarySearch(whole, at-time.Microsecond)
			seen[whole[nearest]]++
		}
	}
	times := slices.Sorted(maps.Values(seen))
	if len(dealt.Steps) != 8 || len(times) != 600 || times[598] != 1 || times[599] != 8 || bad != 30+8 {
		t.Errorf("%d steps have %d commits, of which %d are bad, and the most widespread land %v times", len(dealt.Steps), len(times), bad, times[598:])
	}
}

// The checker completes the scenario that it finds in a history.
func TestCompletingAgainDrawsNothingMore(t *testing.T) {
	for _, name := range []string{"rough-harsh", "rough-services"} {
		s := loadDay(t, name, 4)
		before, _ := json.Marshal(s)
		err := s.Complete()
		if after, _ := json.Marshal(s); err != nil || string(before) != string(after) {
			t.Errorf("%s has changed, with the error %v", name, err)
		}
	}
}

func TestDrawsThatCannotBeMadeAreRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"service: s, draw: [{count: 4, within: 3, of: [{kind: build_fails}]}]": "only 3 are left",
		"service: s, draw: [{of: [{kind: build_fails}]}]":                      "either count or percent",
		"service: s, draw: [{count: 1, of: [{kind: broken}]}]":                 "must be one of",
		"service: s, draw_needs: {percent: 5}":                                 "within must be a positive",
		"service: s, needs: {3: {commit: 3}}":                                  "come after commit 3",
		"service: s, everywhere: [2]":                                          "goes with services",
		"service: s, bad: {2: {kind: build_fails, every_tree: true}}":          "every_tree goes with",
		"services: {s: 1}":          "needs at_s",
		"services: {t: 1}, at_s: 0": `no service "t"`,
		"services: {s: 0}, at_s: 0": "the weight of s",
	} {
		_, err := Parse([]byte(`
fleet: {regions: [{name: a, racks: 1, hosts_per_rack: 1}], host_mbit: 1, rack_uplink_mbit: 1, controllers: [a], stores: [a], store_mbit: 1}
services: [{name: s, size_mb: 1}]
steps: [{commits: {count: 10, ` + keys + `}}]`))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", keys, err, want)
		}
	}
}
