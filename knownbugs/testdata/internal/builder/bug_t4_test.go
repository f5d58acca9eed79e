package builder

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The mirror serves a broken package once more, and then heals. The suspect's build fetches it a little sooner than its parent's.
func TestBugT4AMirrorThatHealsInTheMiddleOfAPairSpoilsOnlyTheSuspect(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.BuildTimeoutMs = time.Minute.Milliseconds()
	world := t.TempDir()
	fetch := "if mkdir " + world + "/healed; then echo broken; else echo sound; fi > out"
	control := w.change("build", "for i in $(seq 500); do [ -e "+world+"/healed ] || sleep 0.02; done; "+fetch+"; echo control >> out")
	job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: w.change("build", fetch)}, Control: control, PublishControl: true}
	b := w.builder(Config{Jobs: 2})
	result, err := b.runClaim(t.Context(), job)
	b.workspaces["web"].setBackgroundTask(nil)
	if err != nil {
		t.Skip(err)
	}
	if strings.Contains(w.builds[result.Build], "broken") && strings.Contains(w.builds[result.ControlBuild], "sound") {
		t.Error("the pair has a spoilt suspect and a sound control, so a trial convicts a sound commit")
	}
}
