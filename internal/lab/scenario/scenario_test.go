package scenario

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func load(t testing.TB, name string) *Scenario {
	s, err := Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestFloorsAreThoseThatTheFilesState(t *testing.T) {
	for _, name := range []string{"nine-regions", "detour", "stragglers", "wide-racks", "deep-regions", "corvane"} {
		s := load(t, name)
		if got := s.ShipFloor("search", s.Service("search").SizeBytes()); got != 16 {
			t.Errorf("%s: floor is %g s, want 16", name, got)
		}
	}
	peak := load(t, "peak-commits")
	if got := peak.CommitsFloor(peak.Steps[0].Commits); got != 35 {
		t.Errorf("peak-commits: floor is %g s, want 35", got)
	}
}

func TestFloorTakesDetoursOnlyThroughRegionsThatCanForward(t *testing.T) {
	s := load(t, "detour")
	s.Services[0].Regions = []string{"us-east", "ap-south"}
	// What is left is the direct link and the one from the second store, at 10 Mbit/s each.
	if got := s.ShipFloor("search", 200e6); math.Abs(float64(got)-80) > 1e-9 {
		t.Errorf("floor is %g s, want 80", got)
	}
}

func TestFloorLeavesOutTheSlowestHalfPercent(t *testing.T) {
	for slow, want := range map[int]Seconds{2: 16, 3: 400} {
		s := load(t, "stragglers")
		s.Fleet.Regions = append(s.Fleet.Regions, Region{"far", 1, slow, 1, 50})
		s.Services[0].Regions = append(s.Services[0].Regions, "far")
		if got := s.ShipFloor("search", 50e6); got != want {
			t.Errorf("with %d slow hosts the floor is %g s, want %g", slow, got, want)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/split-rollback.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{"bake_s", "bakes", `"bakes"`},
		{"age_s", "ages", `"ages"`},
		{"kind: fresh", "kind: stale", `step 1: content.kind is "stale"`},
		{"kind: fresh", "kind: same, size_mb: 5", "content.size_mb goes with the kind fresh"},
		{"stores: [us-east", "stores: [mars", `"mars"`},
		{"step: 2", "step: 3", "fault 4: when needs at_s, or a step between 1 and 2"},
		{"[5, 25, 100]", "[5, 25]", "must end in 100"},
		{"service: search", "service: mail", `there is no service "mail"`},
	} {
		_, err := Parse([]byte(strings.Replace(string(text), c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want an error with %s", c.new, err, c.want)
		}
	}
}

func TestMistakesInIncidentsAreNamed(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/incident-day.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{"of: git", "of: dns", `fault 4: of is "dns"`},
		{"do: outage, of: git", "do: partition, of: git", "go with an outage"},
		{"target: {region: eu-west}", "target: {role: host}", "only a region"},
		{"target: {region: eu-west}", "target: {region: mars}", `"mars"`},
		{"do: kill", "do: wipe", "a program can only be killed"},
		{"builders: 8", "cores: {host: -4}", "cores cannot be negative"},
		{"builders: 8", "host_memory_mb: -100", "host_memory_mb must be between"},
	} {
		_, err := Parse([]byte(strings.Replace(string(text), c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want an error with %s", c.new, err, c.want)
		}
	}
}

func TestDraws(t *testing.T) {
	s := load(t, "stragglers")
	now := Situation{
		Leader:    "controller-3",
		SentBytes: func(name string) int64 { return int64(count(strings.HasPrefix(name, "us-east-r2-h"))) },
		Struck:    func(name string) bool { return strings.HasPrefix(name, "us-east-r2-h") && name != "us-east-r2-h5" },
	}
	draw := func(target Target) []Node { return target.Draw(s.Fleet.Nodes(), now, s.Rand("fault", 1)) }
	if got := draw(s.Faults[1].Target); len(got) != 1 || got[0].Name != "us-east-r2-h5" {
		t.Errorf("the busiest host that is not struck yet is %v", got)
	}
	if got := draw(s.Faults[2].Target); len(got) != 1 || got[0].Name != "controller-3" {
		t.Errorf("the leader is %v", got)
	}
	if got := draw(Target{Role: Agent, Rack: new(0)}); len(got) != 72 {
		t.Errorf("the first racks have %d agents, want 72", len(got))
	}
	some := Target{Role: Host, Percent: 1}
	if a, b := draw(some), draw(some); len(a) != 5 || !slices.Equal(a, b) {
		t.Errorf("one seed drew %v and %v, want the same 5", a, b)
	}
}

func FuzzParse(f *testing.F) {
	files, _ := filepath.Glob("../../../scenarios/*.yaml")
	inFolders, _ := filepath.Glob("../../../scenarios/servers/*.yaml")
	for _, file := range append(files, inFolders...) {
		if _, err := Load(file); err != nil {
			f.Error(err)
		}
		text, _ := os.ReadFile(file)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil {
			s.ShipFloor(s.Services[0].Name, 1e6)
		}
	})
}
