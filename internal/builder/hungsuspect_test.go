package builder

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestASuspectThatHangsLosesAfterOneWholeTimeoutAlone(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.BuildTimeoutMs = (40 * time.Second).Milliseconds()
	starts := t.TempDir() + "/starts"
	control := w.change("build", "echo control > out")
	result := w.mustClaim(w.builder(Config{}), w.change("build", "echo start >> "+starts+"; sleep 600"), control)
	text, _ := os.ReadFile(starts)
	if !strings.Contains(result.Failure, "still running after 40s") || result.ControlFailure != "" || strings.Count(string(text), "start") > 2 {
		t.Errorf("after the starts %q, the result is %v", text, result)
	}
	if log := w.logs.String(); !strings.Contains(log, "far longer than the build beside it") || strings.Contains(log, "has failed beside") {
		t.Errorf("the log is:\n%s", log)
	}
}
