package rollout_test

import (
	"testing"
	"time"
)

func TestBugM25OneDeadHostKeepsACommitFromASmallFleet(t *testing.T) {
	r := newRig(t, 4, nil)
	r.shipEach("first")
	r.hosts[0].dead = true
	r.land("sound")
	if r.runFor(30 * time.Minute); r.Svc().CommitByID("sound").Shipped == nil {
		t.Errorf("it waits for %s", r.waitingFor())
	}
}
