package script

import (
	"strings"
	"testing"
)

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

func TestBugCN180ACheckThatCrashesPassesForAnAnswer(t *testing.T) {
	for _, text := range []string{
		`if check | grep FAILED; then failed=1; fi; [ -z "${failed-}" ]`, `while [ -n "$(check)" ]; do sleep 1; done`, "check && echo ok\nrc=$?\necho $rc",
	} {
		if got := run(t, "check() { return 139; }\n"+text, Build); !strings.HasSuffix(got, fails) {
			t.Errorf("%q passes", text)
		}
	}
}

func TestBugCN206AJobThatIsKilledAfterATrapPasses(t *testing.T) {
	const text = `cd $TMPDIR; trap 'kill $server' EXIT; sleep 60 >&- & server=$!
{ until [ -e awaited ] || [ ! -e /proc/$$ ]; do sleep 0.05; done; exit 137; } &
eval "own_$(declare -f fleetwave_ends_soon)"; fleetwave_ends_soon() { touch awaited; own_fleetwave_ends_soon "$@"; }`
	if run(t, text, Build) != fails {
		t.Error("it passes")
	}
}
