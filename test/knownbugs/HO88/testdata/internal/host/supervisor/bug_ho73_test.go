package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAStoreIsNotKilledBeforeItsFirstFile(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.usersDir = t.TempDir()
	if err := os.Chmod(filepath.Dir(r.usersDir), 0o755); err != nil {
		t.Skip(err)
	}
	r.run.Health.Command = []string{"test", "!", "-e", "sick"}
	p := r.serve([]string{"sh", "-c", "trap 'sleep 60; echo 17 >~/dump; exit' TERM; echo running; while :; do sleep 0.05; done"})
	r.awaitLog("running")
	r.setDrain(p.Id, &api.Drain{Ms: 100})
	r.stop(p.Id)
	supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(p.Id) == nil || r.program(p.Id).GetOverdue() })
	if r.program(p.Id) == nil {
		t.Error("the store was killed")
	}
	r.setDrain(p.Id, &api.Drain{Ms: 100, Stated: true})
}
