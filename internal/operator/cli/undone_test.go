package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestARollbackIsNotSaidToHaveDoneWhatItDidNot(t *testing.T) {
	release := func(build string, sequence uint64, secretVersion uint32) *api.Release {
		run := &api.Run{Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "db", Version: secretVersion}}}
		return &api.Release{Id: build, Build: build, Sequence: sequence, Run: run}
	}
	r := &api.Rollout{
		Release: release("bad", 3, 1), Previous: release("withdrawn", 2, 1), Accepted: &api.Stamp{},
		Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_OPERATOR, Ended: &api.Stamp{}},
	}
	var said strings.Builder
	for _, stable := range []*api.Release{release("good", 1, 2), release("later", 4, 2)} {
		(&app{stdout: &said}).printUndone(r, &api.GetServiceResponse{Goal: &api.GoalView{Stable: stable}})
	}
	for _, word := range []string{"PASSWORD", "later", "withdrawn"} {
		if text := said.String() + describeEnding(r); strings.Contains(text, word) || !strings.Contains(text, "good") {
			t.Errorf("it should name the good build, and not say %q:\n%s", word, text)
		}
	}
}
