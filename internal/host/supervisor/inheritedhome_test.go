package supervisor

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAnInheritedHomeKeepsWhatIsSavedAtAStopAndNoSuccessorReplacesThat(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives programs a view of their own")
	}
	r := newHomeRig(t, api.Run_HOME_READ_ONLY)
	r.inheritsHome, r.homeDir = true, t.TempDir()
	runs := func(name, atStop string) *api.Program {
		return r.says("trap '"+atStop+"; exit 0' TERM; echo "+name+" runs; while :; do sleep 0.05; done", name+" runs")
	}
	runs("empty", "true")
	store := runs("store", "echo 17 >~/orders")
	supervisortest.Eventually(r, "it has the home", func() bool { return r.program(store.Id).GetInheritedHome() })
	next := runs("next", "echo none >~/orders")
	r.await(store.Id, forgotten)
	if home := r.fresh(next.Id).Home; home != api.Run_HOME_READ_ONLY {
		t.Errorf("the agent is told that the successor has %v", home)
	}
	r.stop(next.Id)
	r.await(next.Id, forgotten)
	if saved, err := os.ReadFile(r.homeDir + "/orders"); string(saved) != "17\n" {
		t.Errorf("the home has %q and %v", saved, err)
	}
}
