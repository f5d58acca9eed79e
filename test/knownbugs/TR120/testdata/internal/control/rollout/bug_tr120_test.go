package rollout_test

import "testing"

func TestBugTR120AHoldPutsOffTheRevertOfALaterCulprit(t *testing.T) {
	w := newWorld(t)
	w.merge("early")
	w.hold("early")
	w.merge("bad sound")
	w.wantInTheEnd("sound", "bad")
}
