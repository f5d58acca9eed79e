package rollout_test

import "testing"

// The oldest bad commit cannot be named, here because it has no parent that has succeeded.
func TestNoFixIsAskedForWhileCommitsFailOnTopOfAnUnnamedFault(t *testing.T) {
	r := newRig(t, 3, nil)
	r.crashes = is(commits(0, 12)...)
	r.mergeAndBuild("c0")
	r.runUntil("a departure", func() bool { return r.Svc().Running() != nil })
	r.ending(r.Svc().Running())
	r.mergeAndBuild(commits(1, 12)...)
	r.runUntil("ten rollouts", func() bool { return len(r.Svc().Rollouts) == 10 })
	if !r.leader.Status(r.Svc()).NeedsFix {
		t.Fatalf("nine rollouts have failed, the head's too, and no fix is asked for (named: %v, last: %v)", r.Culprits(), r.Svc().Rollouts[8].Ending.Cause)
	}
}
