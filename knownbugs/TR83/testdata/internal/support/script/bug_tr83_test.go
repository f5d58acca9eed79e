package script

import (
	"testing"
)

func TestBugTR83AFunctionThatFindsNothingFailsTheBuild(t *testing.T) {
	if run(t, `todos() { grep TODO /dev/null; }; if [ -n "$(todos)" ]; then exit 1; fi`, Build) == fails {
		t.Error("it fails")
	}
}
