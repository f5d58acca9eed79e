package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
)

// The agent before is of version 0.1.0. An outage begins at the hand-over, and ends as the new agent's time is up.
func TestATrialIsPutOffIfTheAgentBeforeCannotAsk(t *testing.T) {
	if !handsBackBesideAnOldAgent(t, t.TempDir(), "r1") {
		t.Error("the trial was not put off, so the agent before will report the new one as failed")
	}
}

// handsBackBesideAnOldAgent reports whether an agent that gets no permit puts its trial off, where the agent before cannot ask for one.
func handsBackBesideAnOldAgent(t *testing.T, dataDir, rollout string) (handedBack bool) {
	synctest.Test(t, func(t *testing.T) {
		old, p := agentOf("old", 1), programOf(agentOf("new", 2))
		p.Release.Rollout = rollout
		tried, stopped := p.agent(), make(stopAtHandover)
		client := &launcher.Client{Launch: launcher.Launch{Agent: tried, OnTrial: true}}
		u := newUpgrader(dataDir, client, func() bool { return false }, slog.New(slog.NewTextHandler(stopped, nil)))
		check(u.folder.Write(launcher.Record{Confirmed: []launcher.Agent{old}, OnTrial: &tried}))
		check(os.RemoveAll(u.folder.Binary("old")))
		check(os.MkdirAll(filepath.Dir(u.folder.Binary("old")), 0o700))
		check(os.Symlink("/bin/false", u.folder.Binary("old")))
		go u.run(t.Context(), func(*api.SupervisorState) {})
		time.Sleep(askBeforeAfter + askBeforeFor - time.Second)
		if u.folder.Read().OnTrial == nil {
			t.Error("the agent had too little time to get a permit")
		}
		select {
		case <-stopped:
			handedBack = u.folder.Read().OnTrial == nil
		case <-time.After(proveWithin - askBeforeAfter - askBeforeFor):
		}
	})
	return handedBack
}
