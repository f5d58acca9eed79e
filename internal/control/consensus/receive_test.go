package consensus

import (
	"fmt"
	"testing"

	"github.com/hashicorp/raft"
)

// The follower has a snapshot up to entry 10 of term 2, then 11 to 14 of term 3, and has applied up to 12.
var follower = localLog{snapshot: position{2, 10}, applied: 12, last: 14, termAt: func(index uint64) (uint64, bool) {
	term, known := map[uint64]uint64{0: 0, 10: 2, 11: 3, 12: 3, 13: 3, 14: 3}[index]
	return term, known
}}

func describe(needed bool, err error) string {
	if c, ok := err.(*logConflict); ok {
		return map[bool]string{false: "go back", true: "start over"}[c.startOver]
	}
	return map[bool]string{false: "no", true: "yes"}[needed]
}

func TestFitEntries(t *testing.T) {
	for _, c := range []struct {
		name     string
		previous position
		terms    []uint64
		want     string
	}{
		{"the next entries", position{3, 14}, []uint64{3, 4}, "yes: 2 after 14, commit 16"},
		{"a tail that was not applied is Raft's to replace", position{3, 12}, []uint64{4}, "yes: 1 after 12, commit 13"},
		{"a tail that was not compared is not committed", position{3, 12}, nil, "yes: 0 after 12, commit 12"},
		{"a tail that differs", position{4, 14}, []uint64{4}, "no"},
		{"entries sent again, just after the snapshot", position{2, 10}, []uint64{3, 3}, "yes: 2 after 0, commit 12"},
		{"entries sent again, from inside the snapshot", position{2, 8}, []uint64{2, 2, 3}, "yes: 1 after 0, commit 11"},
		{"an applied entry would be replaced", position{3, 11}, []uint64{4}, "go back"},
		{"an applied entry is not the leader's", position{4, 12}, nil, "go back"},
		{"the snapshot's last entry is not the leader's", position{4, 10}, nil, "start over"},
		{"the leader's log ends inside the snapshot", position{2, 7}, []uint64{4}, "start over"},
	} {
		req := &raft.AppendEntriesRequest{PrevLogTerm: c.previous.term, PrevLogEntry: c.previous.index, LeaderCommitIndex: 99}
		for i, term := range c.terms {
			req.Entries = append(req.Entries, &raft.Log{Index: c.previous.index + uint64(i) + 1, Term: term})
		}
		got := describe(follower.fitEntries(req))
		if got == "yes" {
			got += fmt.Sprintf(": %d after %d, commit %d", len(req.Entries), req.PrevLogEntry, req.LeaderCommitIndex)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestFitSnapshot(t *testing.T) {
	for at, want := range map[position]string{
		{3, 15}: "yes", {3, 13}: "no", {2, 5}: "no", {4, 13}: "start over", {4, 5}: "start over",
	} {
		if got := describe(follower.fitSnapshot(at)); got != want {
			t.Errorf("a snapshot at %v: got %q, want %q", at, got, want)
		}
	}
}
