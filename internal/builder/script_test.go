package builder

import (
	"strings"
	"testing"
)

func TestAFailingLineFailsABuildOrItsVerification(t *testing.T) {
	w := newWorld(t)
	b, commit := w.builder(Config{}), w.commit("any")
	for _, command := range []string{"sh -c 'exit 3'\necho built > out", "echo built > out; false | cat || exit 1", "echo $(false) > out", "echo built > out; false & wait"} {
		w.service.Source.BuildCommand = command
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed: the build command failed") {
			t.Errorf("%q gave %q", command, got)
		}
	}
	w.service.Source.BuildCommand, w.service.Source.VerifyCommand = "yes | head -1 > out", "test ! -s out\ntrue"
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "unclear: source.verify refused") {
		t.Errorf("the verification gave %q", got)
	}
}
