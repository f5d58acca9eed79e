package day

import (
	"reflect"
	"slices"
	"testing"
)

func TestTheSeedsDrawEveryActAndManner(t *testing.T) {
	drawn, manners := map[Act]bool{}, map[Manner]bool{}
	for seed := range uint64(50) {
		if !reflect.DeepEqual(Draw(seed), Draw(seed)) {
			t.Errorf("seed %d gives two days", seed)
		}
		for _, step := range Draw(seed).Steps {
			drawn[step.Act], manners[step.Manner] = true, true
		}
	}
	if len(drawn) != len(acts) || len(manners) != 5 {
		t.Errorf("they have %d of %d acts, and the manners %v", len(drawn), len(acts), manners)
	}
}

func TestShrinkingKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	long := Draw(1)
	long.Setup = Setup{Stages: true, Hold: true, Data: true, Canaries: true}
	long.Steps = slices.Insert(long.Steps, 20, Step{Act: Rollback, Manner: Twice, Choice: 3, Operator: 2})
	long.Steps = slices.Insert(long.Steps, 5, Step{Act: Apply, Manner: Late})
	short := Shrink(long, func(d Day) bool {
		applied := slices.IndexFunc(d.Steps, func(s Step) bool { return s.Act == Apply })
		return d.Stages && applied >= 0 && slices.ContainsFunc(d.Steps[applied:], func(s Step) bool { return s.Act == Rollback && s.Manner == Twice })
	})
	want := Day{Seed: 1, Setup: Setup{Stages: true}, Steps: []Step{{Pause: plainPause, Act: Apply}, {Pause: plainPause, Act: Rollback, Manner: Twice}}}
	if !reflect.DeepEqual(short, want) {
		t.Errorf("it has shrunk to\n%v", short)
	}
}
