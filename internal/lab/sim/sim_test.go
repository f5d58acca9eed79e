package sim

import (
	"encoding/json"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const smallFleet = `
fleet:
  regions:
    - {name: a, racks: 2, hosts_per_rack: 4}
    - {name: b, racks: 2, hosts_per_rack: 4}
    - {name: c, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [a, b, c]
  stores: [a, b]
  store_mbit: 200
  disk_mb_s: 1000
services:
  - {name: search, size_mb: 50, build_s: 2, waves_percent: [20, 100], bake_s: 3, deadline_s: 120, rollback_deadline_s: 40}
`

const oneShip = `
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
`

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func play(t *testing.T, s *scenario.Scenario, res Resolution) (*result.Result, []history.Event) {
	t.Helper()
	r, events, err := Run(s, res, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 {
		t.Fatal(r.Summary())
	}
	return r, events
}

func TestAPushIsNearItsFloorAndNeverUnderIt(t *testing.T) {
	for name, floor := range map[string]struct {
		old, new string
		seconds  float64
	}{
		"the hosts' links": {"", "", 4},
		"the WAN":          {"mbit: 100, rtt", "mbit: 10, rtt", 20}, // by two ways
		"the racks":        {"rack_uplink_mbit: 200", "rack_uplink_mbit: 40", 10},
		"the disks":        {"disk_mb_s: 1000", "disk_mb_s: 5", 20}, // to read the program, and then to write it
	} {
		r, _ := play(t, parse(t, strings.Replace(smallFleet, floor.old, floor.new, 1)+oneShip), Resolution{})
		step := r.Steps[0]
		if staged := *step.Staged; staged < floor.seconds || staged > 1.6*floor.seconds {
			t.Errorf("held to %v s by %s, it was staged in %v s", floor.seconds, name, staged)
		}
		if least := min(*step.WANCopiesPerRegion, *step.CopiesPerRack, *step.HostCopies); least < 1 {
			t.Errorf("held by %s, only %v copies crossed some link", name, least)
		}
	}
}

func TestARelinkTravelsAsADelta(t *testing.T) {
	relink := strings.Replace(oneShip, "kind: fresh", "kind: relink, percent: 1, spots: 5, every_bytes: 256", 1)
	r, _ := play(t, parse(t, smallFleet+relink), Resolution{})
	if copies := *r.Steps[0].HostCopies; copies < 0.01 || copies > 0.03 {
		t.Errorf("a change of 1%% took %v copies into each host", copies)
	}
}

const everything = smallFleet + `
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: same}, behaviour: {kind: unhealthy_after, s: 1}, expect: rolled_back}
  - rollback: {service: search, expect: rolled_back}
  - wait: {s: 2}
  - commits:
      service: search
      count: 12
      mean_gap_s: 3
      content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}
      bad: {3: {kind: build_fails}, 8: {kind: crash_on_start}}
faults:
  - {when: {step: 1, before: true}, do: slow, mbit: 30, target: {role: host, count: 1}, for_s: 5}
  - {when: {step: 1, before: true}, do: lie, target: {role: host, count: 1}, for_s: 5}
  - {when: {step: 1, after_s: 1}, do: slow_disk, mb_s: 5, target: {role: store, region: b}, for_s: 2}
  - {when: {step: 1, after_s: 2}, do: kill, target: {role: host, busiest: true, count: 2}, for_s: 5}
  - {when: {step: 1, "on": build_ready}, do: wipe, target: {role: store, region: a}, for_s: 1}
  - {when: {step: 1, hosts_with_build_percent: 30}, do: kill, target: {role: controller, leader: true}, for_s: 5}
  - {when: {step: 1, hosts_switched_percent: 10}, do: kill, target: {role: agent, percent: 50}, for_s: 1}
  - {when: {step: 1, "on": terminal}, do: join, region: c, count: 2}
  - {when: {step: 2, "on": rollback_committed}, do: pause, target: {role: host, count: 2}, for_s: 8}
  - {when: {step: 4, before: true}, do: wipe, target: {role: host, count: 1}, for_s: 1}
  - {when: {step: 5, after_s: 3}, do: partition, sides: [[a, b], [c]], for_s: 7}
  - {when: {step: 5, after_s: 4}, do: power_loss, target: {role: builder, count: 1}, for_s: 5}
  - {when: {step: 5, after_s: 15, every_s: 6, times: 3}, do: isolate, target: {role: infra, count: 2}, for_s: 5}
`

func TestEveryStepAndFault(t *testing.T) {
	r, _ := play(t, parse(t, everything), Resolution{})
	if r.FaultsApplied != 15 {
		t.Errorf("%d faults were applied, of 15", r.FaultsApplied)
	}
	if exposed := r.Steps[1].HostsExposed; exposed == 0 || exposed > 5 {
		t.Errorf("the bad build reached %d hosts, and its first wave had 5", exposed)
	}
	if back := r.Steps[2]; back.Rollback == nil || *back.Rollback == 0 {
		t.Errorf("the rollback took %v", back.Rollback)
	}
	if !slices.Contains(r.Steps[4].Culprits, 3) ||
		slices.ContainsFunc(r.Steps[4].Culprits, func(c int) bool { return c != 3 && c != 8 }) {
		t.Errorf("the culprits are %v", r.Steps[4].Culprits)
	}
}

func TestARunIsTheSameOnAnyNumberOfCores(t *testing.T) {
	run := func(cores int) string {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		r, events := play(t, parse(t, everything), Resolution{})
		text, err := json.Marshal([]any{r, events})
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	if run(1) != run(4) {
		t.Error("two runs differ")
	}
}

func TestAWrongExpectationIsAViolation(t *testing.T) {
	for _, text := range []string{
		strings.Replace(oneShip, "kind: healthy", "kind: never_ready", 1),
		oneShip + "faults: [{when: {step: 1, before: true}, do: kill, target: {role: host, count: 1}}]",
		oneShip + "faults: [{when: {step: 1, before: true}, do: partition, sides: [[leader], [others]]}]",
		oneShip + "faults: [{when: {step: 1, before: true}, do: kill, target: {role: controller, count: 2}}]",
	} {
		r, _, err := Run(parse(t, smallFleet+text), Resolution{}, slog.New(slog.DiscardHandler))
		if err != nil || len(r.Violations) != 1 || !strings.Contains(r.Violations[0], "expected succeeded") {
			t.Errorf("%s\ngave %v, %v", text, r.Violations, err)
		}
	}
}

func TestFaultsWithNoMeaningAreRefusedByName(t *testing.T) {
	s := parse(t, smallFleet+oneShip+"faults: [{when: {at_s: 1}, do: clock_skew, s: 5, target: {role: host}}]")
	if _, _, err := Run(s, Resolution{}, slog.New(slog.DiscardHandler)); err == nil ||
		!strings.Contains(err.Error(), "clock_skew") {
		t.Errorf("got %v", err)
	}
}

func TestWhatNeedsRealProcessesIsRefusedByName(t *testing.T) {
	for name, text := range map[string]string{
		"delay":            oneShip + "faults: [{when: {at_s: 1}, do: delay, rtt_ms: 900, target: {role: host}}]",
		"supervisor":       oneShip + "faults: [{when: {at_s: 1}, do: pause, target: {role: supervisor}}]",
		"forks_away":       "steps: [{ship: {service: search, behaviour: {kind: forks_away}}}]",
		"writes_to_build":  "steps: [{commits: {service: search, count: 1, behaviour: {kind: writes_to_build}}}]",
		"kills_supervisor": "steps: [{commits: {service: search, count: 1, bad: {1: {kind: kills_supervisor}}}}]",
	} {
		_, _, err := Run(parse(t, smallFleet+text), Resolution{}, slog.New(slog.DiscardHandler))
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestRacksThatRunSideBySideGiveTheSameRunOnAnyNumberOfCores(t *testing.T) {
	run := func(cores int) string {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		large := strings.NewReplacer("racks: 2", "racks: 6", "percent: 50", "count: 6").Replace(everything)
		r, events := play(t, parse(t, large), Resolution{Lag: 20 * ms, Pieces: 400, DeltaPieces: 64})
		text, err := json.Marshal([]any{r, events})
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	if run(1) != run(4) {
		t.Error("two runs differ")
	}
}

func TestLagAndCoarsePiecesCostTime(t *testing.T) {
	staged := func(res Resolution) float64 {
		r, _ := play(t, parse(t, smallFleet+oneShip), res)
		return *r.Steps[0].Staged
	}
	exact := staged(Resolution{})
	for _, res := range []Resolution{{Lag: 40 * ms}, {Pieces: 64}} {
		if got := staged(res); got <= exact {
			t.Errorf("%+v staged in %v s, and the exact run in %v", res, got, exact)
		}
	}
}

func TestDefaultsKeepEveryHostAndAsManyPiecesAsTimeAllows(t *testing.T) {
	of := func(name string) Resolution {
		s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		return Resolution{}.orDefault(s)
	}
	if got := of("machines-252"); got != (Resolution{NoLag, unlimited, unlimited, unlimited}) {
		t.Errorf("4,032 hosts can be simulated exactly, but get %+v", got)
	}
	if got := of("corvane"); got.RackHosts != unlimited || got.Lag <= 0 || got.Pieces < 9537/2 || got.Pieces >= 9537 {
		t.Errorf("Corvane gets %+v", got)
	}
}

func TestFoldingKeepsEveryRackAndTheShareOfFaults(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/corvane.yaml")
	if err != nil {
		t.Fatal(err)
	}
	folded := Resolution{RackHosts: 8}.fold(s)
	hosts, struck := len(folded.Fleet.Hosts()), folded.Faults[0].Target.Count+folded.Faults[1].Target.Count
	if hosts != 3000*8 || struck != hosts/200 || folded.Faults[2].Target.Count != 0 || len(s.Fleet.Hosts()) != 120_000 {
		t.Errorf("%d hosts are left, and %d are struck", hosts, struck)
	}
}
