package judge

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// Whole histories are played in the package rollout, which has hosts to run them on.

const (
	unknown   = api.CanaryRun_RESULT_UNSPECIFIED
	passed    = api.CanaryRun_RESULT_PASSED
	failed    = api.CanaryRun_RESULT_FAILED
	cancelled = api.CanaryRun_RESULT_CANCELLED
)

func roundOf(suspect, control api.CanaryRun_Result) *api.Round {
	return &api.Round{Suspect: &api.Round_Side{Result: suspect}, Control: &api.Round_Side{Result: control}}
}

func TestARoundIsLostOnlyBesideAControlThatPassed(t *testing.T) {
	for _, suspect := range []api.CanaryRun_Result{unknown, passed, failed, cancelled} {
		for _, control := range []api.CanaryRun_Result{unknown, passed, failed, cancelled} {
			outcome := Outcome(roundOf(suspect, control))
			if (outcome == api.Round_OUTCOME_LOST) != (suspect == failed && control == passed) || (outcome == api.Round_OUTCOME_PASSED) != (suspect == passed) {
				t.Errorf("%v beside %v is %v", suspect, control, outcome)
			}
		}
	}
}

func TestWhichRoundsFreeACommit(t *testing.T) {
	// A round is lost (L), void (V), passed (P), or passed with something that may be the fix (F).
	sides := map[rune][2]api.CanaryRun_Result{'L': {failed, passed}, 'V': {failed, failed}, 'P': {passed, passed}, 'F': {passed, passed}}
	for rounds, want := range map[string]string{
		"V": "suspect", "P": "freed", "VP": "freed", "L": "held", "LV": "held", "LP": "held", "LPLP": "held", "LPP": "freed", "LLF": "freed",
	} {
		trial, freed := &api.Trial{}, false
		for _, kind := range rounds {
			trial.Open = roundOf(sides[kind][0], sides[kind][1])
			trial.Open.MayBeFixed = kind == 'F'
			trial, freed = End(trial, 0, Outcome(trial.Open), 1, &api.Stamp{FleetMs: 1})
		}
		if freed != (want == "freed") || (trial.Held != nil) != (want == "held") {
			t.Errorf("after %s the commit is not %s: %v", rounds, want, trial)
		}
	}
}
