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
}

func TestAProgramThatFailsItsChecksIsKilledOnlyIfItsHomeShowsNoStore(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives out homes")
	}
	t.Parallel()
	// The first two are what an earlier program does. The last is done by each check that passes.
	for name, c := range map[string]struct {
		earlierStart, earlierStop, start, serving string
		waitedFor                                 bool
	}{
		"a dump":                     {earlierStop: "echo 17 >~/dump", waitedFor: true},
		"a hidden dump":              {earlierStop: "echo 17 >~/.dump", waitedFor: true},
		"a hidden dump, rewritten":   {earlierStop: "echo 17 >~/.dump", start: "echo 17 >~/.dump", waitedFor: true},
		"a new store":                {start: "echo 1 >~/format", waitedFor: true},
		"a tool's file":              {earlierStart: "echo 1 >~/.toolrc"},
		"a tool's file, and its log": {earlierStart: "echo 1 >~/.toolrc", earlierStop: "echo bye >~/log", start: "echo 1 >~/.toolrc", serving: "echo GET >>~/log"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_NONE)
			r.usersDir = t.TempDir()
			if err := os.Chmod(filepath.Dir(r.usersDir), 0o755); err != nil {
				t.Fatal(err)
			}
			r.run.Health.Command = []string{"sh", "-c", "test -e ~/.first"}
			earlier := r.serve([]string{"sh", "-c", "trap 'sleep 0.05\n" + c.earlierStop + "\nexit' TERM\n" + c.earlierStart + "\n: >~/.first; while :; do sleep 0.05; done"})
			supervisortest.Eventually(r, "its start is noted", func() bool {
				notes, _ := filepath.Glob(r.usersDir + "/*.set-up")
				return c.earlierStart == "" || len(notes) > 0
			})
			r.stop(earlier.Id)
			r.await(earlier.Id, forgotten)

			r.run.Health.Command = []string{"sh", "-ec", "test -e ~/.second -a ! -e sick\n" + c.serving + "\ntest ! -e ready || : >~/.served"}
			sick := r.serve([]string{"sh", "-c", "trap '' TERM\n" + c.start + "\n: >~/.second; until [ -e ~/.served ]; do sleep 0.05; done; echo served; exec sleep 600"})
			r.touch("ready")
			r.awaitLog("served")
			r.touch("sick")
			supervisortest.Eventually(r, "it is unhealthy", func() bool { return r.program(sick.Id).GetFault() == api.Program_FAULT_UNHEALTHY })
			r.setDrain(sick.Id, &api.Drain{Ms: 100})
			r.stop(sick.Id)
			supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(sick.Id) == nil || r.program(sick.Id).GetOverdue() })
			if waitedFor := r.program(sick.Id) != nil; waitedFor != c.waitedFor {
				t.Errorf("waited for: %v", waitedFor)
			}
			r.setDrain(sick.Id, &api.Drain{Ms: 100, Stated: true})
			r.await(sick.Id, forgotten)
		})
	}
}
