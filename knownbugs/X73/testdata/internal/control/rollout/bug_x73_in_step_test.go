package rollout_test

import (
	"testing"
	"time"
)

// A dependency that every build needs is out of reach of one host at a time, three times. Each time that host happens to have the commit.
func TestBugX73OutagesInStepWithATrialGetACommitReverted(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = func(h *host, _ string) bool {
		run := r.Svc().Line().Head().Canaries.Running
		return len(r.runsOf("sound")) < 3 && r.HostsNamed(run.GetHosts()).Contains(h.Number)
	}
	r.land("sound")
	if r.runFor(time.Minute); r.mayRevert("sound") {
		t.Error("the commit is to be reverted, because of three outages")
	}
}
