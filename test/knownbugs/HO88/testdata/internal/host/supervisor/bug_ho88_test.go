package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHungProgramThatKeepsAReportInItsHomeIsKilled(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.usersDir = t.TempDir()
	if err := os.Chmod(filepath.Dir(r.usersDir), 0o755); err != nil {
		t.Skip(err)
	}
	r.run.Health.Command = []string{"test", "!", "-e", "sick"}
	p := r.serve([]string{"sh", "-c", "trap '' TERM; echo 1 >~/report; echo running; while :; do sleep 0.05; done"})
	r.awaitLog("running")
	r.touch("sick")
	supervisortest.Eventually(r, "it is unhealthy", func() bool { return !r.program(p.Id).GetHealthy() })
	r.setDrain(p.Id, &api.Drain{Ms: 100})
	r.stop(p.Id)
	supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(p.Id) == nil || r.program(p.Id).GetOverdue() })
	if r.program(p.Id) != nil {
		t.Error("it is waited for without limit")
	}
	r.setDrain(p.Id, &api.Drain{Ms: 100, Stated: true})
}
