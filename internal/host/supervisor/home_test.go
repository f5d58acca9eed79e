package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramIsWaitedForOnlyIfItsHomeHasFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives out homes")
	}
	r := newRig(t, api.Run_FRONT_NONE)
	r.usersDir = t.TempDir()
	if err := os.Chmod(filepath.Dir(r.usersDir), 0o755); err != nil {
		t.Fatal(err)
	}
	stubborn := func(name, first string) uint64 {
		p := r.serve([]string{"sh", "-c", "trap '' TERM; " + first + " && echo " + name + "; exec sleep 600"})
		r.awaitLog(name)
		r.setDrain(p.Id, &api.Drain{Ms: 100})
		r.stop(p.Id)
		return p.Id
	}
	r.await(stubborn("stateless", "touch ~/.lock"), forgotten)
	store := stubborn("store", "echo 17 >~/orders")
	supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(store) == nil || r.program(store).GetOverdue() })
	if r.program(store) == nil {
		t.Error("the store was killed")
	}

	// That file is older than this program, which fails its checks.
	r.run.Health.Command = []string{"test", "!", "-e", "sick"}
	hung := r.serve([]string{"sh", "-c", "trap '' TERM; echo hung; exec sleep 600"})
	r.awaitLog("hung")
	r.touch("sick")
	supervisortest.Eventually(r, "it is unhealthy", func() bool { return !r.program(hung.Id).GetHealthy() })
	r.setDrain(hung.Id, &api.Drain{Ms: 100})
	r.stop(hung.Id)
	r.await(hung.Id, forgotten)
}
