package agent

import "testing"

// The agent before is of version 0.1.0. An outage begins at each of two hand-overs, and ends as the new agent's time is up.
func TestBugX70ASecondOutageCountsAgainstASoundAgent(t *testing.T) {
	dataDir := t.TempDir()
	handsBackBesideAnOldAgent(t, dataDir, "r1")
	if !handsBackBesideAnOldAgent(t, dataDir, "r1") {
		t.Error("the trial was not put off, so the agent before will report the new one as failed")
	}
}
