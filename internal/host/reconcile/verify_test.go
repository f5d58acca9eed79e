package reconcile

import "testing"

// The disk changes a bit by itself, so only a reading can show it.
func TestALargeBuildThatWasDamagedWhileItWaitedNeverStarts(t *testing.T) {
	w := newWorld(t)
	w.play("reads-take 8s; holds A; goal 1 stable=A; goal 2 stable=A stage-large=B; holds B; wait 1m")
	if w.play("damage B; wait 3m; goal 3 stable=A candidate=B wave stage-large=B"); w.m.serving().Release.Build != "A" {
		t.Fatalf("the sound build no longer serves: %s", describe(w.m.Report()))
	}
	if w.play("holds B"); w.m.serving().Release.Build != "B" {
		t.Errorf("the build does not serve once it has been fetched again: %s", describe(w.m.Report()))
	}
}
