package script

import "testing"

func TestBugK10AFailureInEvalGoesUnseen(t *testing.T) {
	if run(t, "eval 'false && true; true'", Build) != fails {
		t.Error("it passes")
	}
}
