package fleet

import (
	"testing"
)

func TestBugK39AnAgentOfTheFirstVersionFromAnArchiveIsServed(t *testing.T) {
	if !IsTooOld("(devel)") {
		t.Error("it passes for a later version")
	}
}
