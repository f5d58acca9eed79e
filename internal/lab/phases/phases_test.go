package phases

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// madeUp is the history of one commit, on two computers with ten hosts each. The last two hosts start 8 s after the others, on the
// computer whose disk is slow.
func madeUp() (events []history.Event) {
	at := func(seconds int, e history.Event) {
		e.At = time.Hour + time.Duration(seconds)*time.Second
		events = append(events, e)
	}
	s := &scenario.Scenario{
		Name:     "made-up",
		Fleet:    scenario.Fleet{Regions: []scenario.Region{{Name: "east", Racks: 2, HostsPerRack: 10}}},
		Services: []scenario.Service{{Name: "web", Regions: []string{"east"}}},
		Steps:    []scenario.Step{{Commits: &scenario.Commits{Service: "web"}}},
	}
	at(0, history.Event{Begin: &history.Begin{Scenario: s, WallUnixMs: 1000_000}})
	at(0, history.Event{Step: &history.Step{Number: 1}})
	at(1, history.Event{Merge: &history.Merge{Service: "web", Commit: "c"}})
	at(20, history.Event{Reading: &history.Reading{Service: "web", Rollout: "r", Build: "b", Holding: 20}})
	for i, host := range s.HostsOf("web") {
		at(22+8*(i/18), history.Event{Process: &history.Process{What: history.Started, Host: host.Name, Service: "web", Build: "b"}})
	}
	at(35, history.Event{Reading: &history.Reading{Service: "web", Rollout: "r", Build: "b", Outcome: scenario.Succeeded}})
	at(36, history.Event{Commit: &history.Commit{Service: "web", Shown: []byte(`{"id": "c", "build": "b", "shippedIn": "r",
		"seen": {"wallUnixMs": 1003000}, "buildTookMs": 10000, "built": {"wallUnixMs": 1016000}}`)}})
	for second := range 40 {
		for machine := range 2 {
			passed := time.Duration(second) * time.Second
			at(second, history.Event{Use: &history.Use{
				Machine: machine, Racks: []string{fmt.Sprint("east-r", machine)}, AwaitedDisk: scenario.Seconds(second*machine) / 2,
				Roles: map[scenario.Role]history.RoleUse{scenario.Host: {Nodes: 10, CPU: passed, BytesReceived: int64(second) * 5e6}},
			}})
		}
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

func TestTheTablesSayWhereTheTimeWent(t *testing.T) {
	var tables strings.Builder
	if err := Write(&tables, madeUp()); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"| Until a builder has seen that | 2.0 | 2.0 |",
		"| Waiting for a builder, or a trial | 3.0 | 3.0 |",
		"| The build and its upload | 10.0 | 10.0 |",
		"| The canaries' run | 0.0 | 0.0 |",
		"| Waiting for the train | 4.0 | 4.0 |",
		"| **From merge to healthy** | 34.0 | 34.0 |",
		"| The program has started | 2.0 | 2.0 | 10.0 | 8.0 |",
		"| It is ready | not seen | not seen | not seen |  |",
		"| host | 10.0% | 4.00 | 0.00 | 0% | 25% |",
		"Half of them were in 1 of the 2 racks.",
		"and for a disk 50%. On the others it was 0% and 0%.",
	} {
		if !strings.Contains(tables.String(), want) {
			t.Errorf("the tables lack %q", want)
		}
	}
	if t.Failed() {
		t.Log(tables.String())
	}
}
