package script

import "testing"

func TestBugK10AFailureInEvalGoesUnseen(t *testing.T) {
	if run(t, "eval 'false && true; true'", Build) != fails {
		t.Error("it passes")
	}
}

func TestBugCN151TestsThatCrashBeforeTheirReportIsReadPass(t *testing.T) {
	if run(t, "tests() { return 139; }; if tests -o log && grep FAILED log; then exit 1; fi", Build) != fails {
		t.Error("it passes")
	}
}
