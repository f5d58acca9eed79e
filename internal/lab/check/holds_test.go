package check

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// trainWithout has a train take the commit "next" at 20 s, less another.
func (s *story) trainWithout(id string) *story {
	s.add(8, history.Event{Aside: &history.Aside{Service: "web", Commit: "aside", Program: "train", Sound: true, Of: "next", Without: []string{id}}})
	o := s.accepts(20, "train", "train")
	o.Release.Commit, o.Release.BuiltFrom, o.Release.Without, o.Policy.Canary = "next", "aside", []string{id}, &api.Canaries{}
	return s
}

// showsHold shows a trial that began at 10 s, and lost its first round at some time.
func (s *story) showsHold(lost float64, id string) *story {
	return s.showsCommit(lost+0.5, &api.Commit{Id: id, Seq: 1, Trial: &api.Trial{Began: stamp(10), Held: stamp(lost), Losses: 1}})
}

func TestWhatAReleaseMayLack(t *testing.T) {
	without := func(id string) *story { return newCanaryStory().trainWithout(id) }
	sound := func() *story { return without("bad").showsHold(15, "bad") }
	changed := func(s *story, change func(*story)) *story {
		change(s)
		return s
	}
	waits := func(s *story) { s.events[0].Begin.Scenario.Services[0].OnCulprit = scenario.OnCulpritWait }
	shownAsShipped := func() *story { return sound().showsCommit(22, &api.Commit{Id: "bad", ShippedIn: "train"}) }
	for name, c := range map[string]struct {
		*story
		want string
	}{
		"a held commit":                  {sound(), ""},
		"one that is not held":           {without("bad"), "had lost no round"},
		"one that is held only later":    {without("bad").showsHold(25, "bad"), "had lost no round"},
		"a sound one":                    {without("good").showsHold(15, "good"), "came to no harm"},
		"one that the service waits for": {changed(sound(), waits), "lets no commit be held"},
		"a live one": {changed(sound(), func(s *story) {
			s.rollouts["train"].Previous = &api.Release{Build: "old", Commit: "bad"}
		}), "which was live"},
		"a tree that was not pushed": {changed(sound(), func(s *story) {
			s.rollouts["train"].Release.BuiltFrom = "elsewhere"
		}), "no ref to its tree"},
		"a held one is shown as shipped": {shownAsShipped(), "was shown as shipped"},
		"and is reverted afterwards":     {shownAsShipped().merged(40, history.Merge{Commit: "revert", Removes: []string{"bad"}}), "was shown as shipped"},
	} {
		got := strings.Join(c.timesOut(21, "train").judge().Violations, "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: the violations are %q, want %q", name, got, c.want)
		}
	}
}

func TestOneLostRoundIsEnoughOnlyWhereCommitsAreHeld(t *testing.T) {
	for onCulprit, enough := range map[string]bool{scenario.OnCulpritRevert: true, scenario.OnCulpritWait: false} {
		s := newCanaryStory().showsHold(15, "bad").add(100, history.Event{Phase: history.Healed})
		s.events[0].Begin.Scenario.Services[0].OnCulprit = onCulprit
		if got := strings.Join(s.judge().Violations, "\n"); strings.Contains(got, "was never held") == enough {
			t.Errorf("with on_culprit: %s, the violations are %q", onCulprit, got)
		}
	}
}
