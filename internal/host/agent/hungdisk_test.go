package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestAnAgentGoesByAWithdrawalThatAHungDiskDoesNotTake(t *testing.T) {
	t.Parallel()
	old, bad := agentOf("old", 1), agentOf("bad", 2)
	u := beginUpgrader(t, launcher.Record{Confirmed: []launcher.Agent{bad, old}}, launcher.Launch{Agent: bad, PassesStuck: true}, true)
	record := filepath.Join(string(u.folder), "record.json")
	check(os.Remove(record))
	check(unix.Mkfifo(record, 0o600)) // Opening it blocks until it has a writer.
	u.goal = &api.Goal{Stable: programOf(old).Release, Withdrawn: []string{"bad"}}
	confirmed := make(chan struct{})
	go func() { u.confirm(); close(confirmed) }()
	select {
	case <-confirmed:
	case <-time.After(time.Minute):
		t.Fatal("it waits for the disk")
	}
	if u.fallback().SHA256 != "old" || !u.diskHangs() {
		t.Errorf("it would go back to %q, and knows that it cannot exit: %t", u.fallback().SHA256, u.diskHangs())
	}

	check(os.WriteFile(record, nil, 0o600))
	waittest.Poller(10*time.Millisecond, time.Minute)(t, "the end of the hang", func() bool { return !u.diskHangs() })
	if confirmed := u.folder.Read().Confirmed; len(confirmed) != 1 || confirmed[0].SHA256 != "old" {
		t.Errorf("once the disk is back, the record has %v", confirmed)
	}
}
