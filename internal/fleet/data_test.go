package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func filledIn(run *api.Run, startFirstStated bool) *api.Service {
	run.Command = []string{"./db"}
	s := &api.Service{Name: "db", Run: run, StartFirstStated: startFirstStated}
	FillDefaults(s)
	return s
}

func TestAProgramWithDataMustStateHowItIsReplaced(t *testing.T) {
	const container = api.Run_RUNTIME_CONTAINER
	for name, c := range map[string]struct {
		run             *api.Run
		stated, refused bool
	}{
		"data":               {run: &api.Run{Data: "db"}, refused: true},
		"a writable mount":   {run: &api.Run{Runtime: container, Mounts: []string{"/a", "/b:rw"}}, refused: true},
		"read-only mounts":   {run: &api.Run{Runtime: container, Mounts: []string{"/a", "/b:ro"}}},
		"stop-first":         {run: &api.Run{Data: "db", Replace: api.Run_REPLACE_STOP_FIRST}},
		"start-first stated": {run: &api.Run{Data: "db"}, stated: true},
	} {
		err := CheckService(filledIn(c.run, c.stated))
		if refused := err != nil && strings.Contains(err.Error(), "run.replace"); refused != c.refused || err != nil && !refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyAStatedDrainKillsAProgramWithData(t *testing.T) {
	for want, runs := range map[bool][]*api.Run{
		true:  {{}, {Data: "db", DrainMs: 5000}, {Data: "db", DrainMs: 30_000, DrainStated: true}},
		false: {{Data: "db"}, {Data: "db", DrainMs: 30_000}, {Mounts: []string{"/a:rw"}}},
	} {
		for _, run := range runs {
			if MayKill(&api.Program{Release: &api.Release{Run: filledIn(run, false).Run}}) != want {
				t.Errorf("MayKill of {%v} is not %v", run, want)
			}
		}
	}
}

func TestStatingWhatWasAlreadySoKeepsAReleasesID(t *testing.T) {
	for _, pair := range [][2]*api.Service{
		{filledIn(&api.Run{Data: "db"}, false), filledIn(&api.Run{Data: "db"}, true)},
		{filledIn(&api.Run{}, false), filledIn(&api.Run{}, true)},
		{filledIn(&api.Run{User: "root"}, false), filledIn(&api.Run{User: "root", DrainMs: 30_000, DrainStated: true}, true)},
		{filledIn(&api.Run{Data: "db", DrainMs: 9000}, false), filledIn(&api.Run{Data: "db", DrainMs: 9000, DrainStated: true}, false)},
	} {
		if ReleaseID("b", pair[0].Run) != ReleaseID("b", pair[1].Run) {
			t.Errorf("{%v} and {%v} are different releases", pair[0].Run, pair[1].Run)
		}
	}
}

func TestStatedDefaultsAreDescribedUnderTheFilesKeys(t *testing.T) {
	before := DescribeService(filledIn(&api.Run{Data: "db"}, false))
	after := DescribeService(filledIn(&api.Run{Data: "db", DrainStated: true, SignalMainFirst: true}, true))
	if got := strings.Join(DifferingKeys(before, after), " "); got != "run.drain run.replace run.stop_signal_to" {
		t.Errorf("these differ: %s", got)
	}
}
