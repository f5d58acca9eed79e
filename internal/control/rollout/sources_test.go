package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheStatusSaysWhyCommitsGoUnseen(t *testing.T) {
	r := newRig(t, 3, nil)
	expect := func(start string) {
		t.Helper()
		if got := r.leader.Status(r.Svc()).SourceTrouble; !strings.HasPrefix(got, start) || start == "" && got != "" {
			t.Errorf("the trouble is %q, want %q", got, start)
		}
	}
	ask := func(builder, why string) {
		r.leader.NoteBranches(r.Stamp(), builder, &api.ClaimCommitRequest{Unreadable: map[string]string{service: why}})
		r.leader.Claim(r.Stamp(), builder)
	}
	expect("") // Builders have yet to find a new leader.
	r.runFor(20 * time.Second)
	expect("no builder is working")

	ask("b1", "no such host")
	ask("b2", "")
	expect("b1 cannot follow")
	ask("b1", "")
	expect("")

	ask("b1", "no such host")
	r.runFor(20 * time.Second)
	ask("b2", "")
	expect("")
}

func TestWhereSaysWhyACommitMayNotHaveBeenSeen(t *testing.T) {
	r := newRig(t, 3, nil)
	r.leader.NoteBranches(r.Stamp(), "b1", &api.ClaimCommitRequest{Unreadable: map[string]string{service: "no such host"}})
	if _, err := r.leader.WhereInAll(r.Stamp(), r.Services(), "abcdef12"); err == nil || !strings.Contains(err.Error(), "no such host") {
		t.Errorf("it says: %v", err)
	}
}
