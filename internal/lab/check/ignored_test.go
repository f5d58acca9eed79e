package check

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestASuccessMayLeaveOutOnlyAHostThatItsRuleIgnores(t *testing.T) {
	rule := &api.IgnoreSilent{AfterMs: 20_000, Max: &api.Amount{Percent: 50}}
	for name, c := range map[string]struct {
		rule        *api.IgnoreSilent
		silentSince float64
		ignored     []string
		want        string
	}{
		"long silent":       {rule, 10, []string{h2}, ""},
		"only just silent":  {rule, 39, []string{h2}, "had not been silent"},
		"without the rule":  {nil, 10, []string{h2}, "does not allow"},
		"without its name":  {rule, 10, nil, "without naming"},
		"with a sound host": {rule, 10, []string{h1, h2}, "does not allow"},
	} {
		s := newStory().fault(c.silentSince, 100, scenario.Kill, scenario.Host, h2).ship(40, "new").runs(41, "new", h1)
		s.rollouts["new"].HostCount, s.rollouts["new"].Policy.IgnoreSilent = 1, c.rule
		s.ends(45, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1, Ignored: c.ignored})
		if got := strings.Join(s.judge().Violations, "; "); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: the violations are %q, want %q", name, got, c.want)
		}
	}
}

func TestASuccessMayNotLeaveOutAHostThatWasLostAfterItsSwitch(t *testing.T) {
	s := newStory().ship(10, "new").runs(11, "new", h1).runs(11, "new", h2).fault(15, 100, scenario.Kill, scenario.Host, h2)
	s.rollouts["new"].HostCount, s.rollouts["new"].Policy.IgnoreSilent = 1, &api.IgnoreSilent{AfterMs: 20_000, Max: &api.Amount{Percent: 50}}
	s.ends(45, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1, Ignored: []string{h2}})
	if got := strings.Join(s.judge().Violations, "; "); !strings.Contains(got, "after it had started the build") {
		t.Errorf("the violations are %q", got)
	}
}
