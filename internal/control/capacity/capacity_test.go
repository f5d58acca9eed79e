package capacity

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// merged returns commits that are a gap apart, and have each had 65 s on canaries, and the time of the last.
func merged(count int, gap time.Duration) (commits []*api.Commit, now time.Duration) {
	for i := range count {
		now = time.Hour + time.Duration(i)*gap
		seen := &api.Stamp{FleetMs: now.Milliseconds()}
		run := &api.CanaryRun{Result: api.CanaryRun_RESULT_PASSED, Started: seen, Ended: &api.Stamp{FleetMs: seen.FleetMs + 65_000}}
		commits = append(commits, &api.Commit{Seen: seen, Canary: run})
	}
	return commits, now
}

func supplyFor(d Demand, builders, groups int) Supply {
	return Supply{Builders: builders, Builds: 2 * builders, BuildLoad: d.BuildLoad(), Groups: groups, GroupSize: 2}
}

func TestAPeakHourNeedsBuildersAndCanaries(t *testing.T) {
	commits, now := merged(600, 5800*time.Millisecond)
	d := Measure(now, commits, 5*time.Minute, nil)
	if short := d.Shortage(supplyFor(d, 40, 24)); short != nil {
		t.Errorf("a fleet with enough of both is told %v", short)
	}
	short := d.Shortage(supplyFor(d, 10, 6))
	if short.CommitsPerHour != 622 || short.BuildersWanted != 39 || short.CanaryGroupsWanted != 19 || short.CanaryHostsWanted != 38 {
		t.Errorf("a fleet with a quarter of each is told %v", short)
	}
	if after := d.Shortage(supplyFor(d, int(short.BuildersWanted), int(short.CanaryGroupsWanted))); after != nil {
		t.Errorf("a fleet that has taken the advice is told %v", after)
	}
	shared := supplyFor(d, 40, 24)
	shared.BuildLoad *= 3
	if short := d.Shortage(shared); short.GetBuildersWanted() != 117 || short.CanaryGroupsWanted != 0 {
		t.Errorf("beside two more such services it is told %v", short)
	}
}

func TestRoundsNeedCanariesToo(t *testing.T) {
	commits, now := merged(600, 5800*time.Millisecond)
	if d := Measure(now, commits, 5*time.Minute, nil); d.Shortage(supplyFor(d, 40, 12)) != nil {
		t.Fatal("twelve groups are too few for sound commits")
	}
	for i := 0; i < len(commits); i += 25 {
		commits[i].Trial = &api.Trial{OnHosts: true, Last: &api.Round{Number: 4}}
	}
	if d := Measure(now, commits, 5*time.Minute, nil); d.Shortage(supplyFor(d, 40, 12)).GetCanaryGroupsWanted() != 22 {
		t.Errorf("with one bad commit in 25, the fleet is told %v", d.Shortage(supplyFor(d, 40, 12)))
	}
}

func TestNothingIsShortWithoutASteadyStreamOfSlowBuilds(t *testing.T) {
	peak, end := merged(600, 5800*time.Millisecond)
	onePush, pushed := merged(500, 0)
	few, last := merged(2, time.Second)
	for name, d := range map[string]Demand{
		"quick builds":       Measure(end, peak, 20*time.Second, nil),
		"after the peak":     Measure(end+time.Hour, peak, 5*time.Minute, nil),
		"one push of many":   Measure(pushed, onePush, 5*time.Minute, nil),
		"two merges at once": Measure(last, few, 4*time.Minute, nil),
	} {
		if short := d.Shortage(supplyFor(d, 1, 0)); short != nil {
			t.Errorf("%s: %v", name, short)
		}
	}
}
