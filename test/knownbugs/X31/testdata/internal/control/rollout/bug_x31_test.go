package rollout_test

import (
	"testing"
	"time"
)

func TestBugX31ABadCommitWhoseParentDidNotBuildIsNotNamed(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	r.Merge("does-not-build", "bad")
	r.Built("bad") // It mends the build.
	r.Broke("does-not-build")
	if r.runFor(30 * time.Minute); r.Svc().CommitByID("bad").CulpritBecause == "" {
		t.Errorf("the culprits are %v", r.Culprits())
	}
}
