package reconcile

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostWithoutAMemoryLearnsOfAFormerHomeFromTheGoal(t *testing.T) {
	for files, want := range map[string]api.Run_Home{"empty": api.Run_HOME_UNSPECIFIED, "used": api.Run_HOME_DATA} {
		w := newWorld(t)
		w.play("home " + files + "; restart; holds A; goal 1 stable=A#1 former-home=1")
		if p := w.m.serving(); p == nil || p.Home != want {
			t.Errorf("with a home that is %s, the program is %v", files, p)
		}
	}
}

func TestLaterReleasesInheritAFormerHomeUntilAFileStatesAnother(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B C~; goal 1 stable=A#1; home empty; restart; goal 2 stable=B#2")
	p := w.m.serving()
	if !w.m.inheritsFormerHome(p.Release) {
		t.Fatal("a later build does not")
	}
	p.Home, p.InheritedHome = api.Run_HOME_UNSPECIFIED, true
	if w.play("wait 6s; goal 3 stable=C~#3"); w.m.homeOf(p.Release) != api.Run_HOME_READ_ONLY {
		t.Error("it counts as a release from before the upgrade, which shares the machine's /tmp")
	}
	if w.m.inheritsFormerHome(w.m.serving().Release) {
		t.Error("one that states a read-only home does")
	}
}

func TestTemporaryFoldersGoOnceTheServicesLastProgramHas(t *testing.T) {
	w := newWorld(t)
	w.play("home empty; restart; holds A; goal 1 stable=A#1; drains slowly")
	for _, step := range []struct {
		events string
		times  int
	}{{"goal 2 deleted", 0}, {"exit A; wait 1m", 1}, {"goal 3 stable=A#1", 0}} {
		if said := w.play(step.events); strings.Count(said, "delete the service's temporary folders") != step.times {
			t.Errorf("after %q:\n%s", step.events, said)
		}
	}
}

func TestAProgramIsRestartedOnceSoThatItsHomeCanMove(t *testing.T) {
	w := newWorld(t)
	w.play("holds A; goal 1 stable=A#1 unshared; wait 1m; home used; restart")
	w.m.HomeAwaitsRestart = func() bool { return true }
	if said := w.play("wait 1m"); strings.Count(said, "stop build A") != 1 || w.m.serving() == nil {
		t.Errorf("the host does this:\n%s", said)
	}
}
