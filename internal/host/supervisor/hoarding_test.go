package supervisor

import (
	"crypto/rand"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// hoardsAfter serves a script, lets a start fail beside it once it has written "holding", and returns what it is said to hoard.
func (r *rig) hoardsAfter(script string) string {
	old := r.serve([]string{"sh", "-c", script + " echo hold''ing; exec sleep 600"})
	supervisortest.Eventually(r, "it has what it wants", func() bool { return strings.Contains(r.log(), "holding") })
	r.run.Health.Command = []string{"false"} // Otherwise it is ready if it is slow to exit.
	r.await(r.start([]string{"false"}), api.Program_PHASE_ENDED)
	return r.fresh(old.Id).Hoards
}

func TestAFailedStartShowsWhetherTheServingProgramHoldsALock(t *testing.T) {
	t.Parallel()
	for mode, want := range map[string]string{"unlock": "", "shared": "", "exclusive": "a lock on a file"} {
		t.Run(mode, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_NONE)
			r.touch("lock")
			if got := r.hoardsAfter("exec 9<lock; flock --" + mode + " 9;"); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

func TestAFailedStartShowsThatTheServingProgramHasTheThreads(t *testing.T) {
	r := newLimitedRig(t, nil)
	r.crowd(300)
	if got := r.hoardsAfter("for i in $(seq 220); do sleep 600 & done;"); got != "the host's threads" {
		t.Errorf("got %q", got)
	}
}

func TestTheHolderOfAnAbstractSocketIsFound(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("unix", "@"+rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	// The kernel writes the table in pieces, and may skip a line if other sockets are closed in between.
	supervisortest.Eventually(t, "the name is found", func() bool { return holdsAbstractName([]int{os.Getpid()}) })
	if holdsAbstractName(nil) {
		t.Error("it was found in no process")
	}
}
