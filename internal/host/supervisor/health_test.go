package supervisor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// expectNoVerdict has the host keep a serving program from being checked for a while.
func (r *rig) expectNoVerdict(p *api.Program, hinder, mend func()) {
	hinder()
	supervisortest.Eventually(r, "the host says that it cannot check", func() bool {
		return r.program(p.Id).WhyUnchecked != "" || !r.program(p.Id).Healthy
	})
	if got := r.fresh(p.Id); !got.Unchecked || got.HealthySinceNs != 0 || got.Fault != api.Program_FAULT_UNSPECIFIED {
		r.Fatalf("the program is {%v}", got)
	}
	mendedAt := r.state.Load().AtNs
	mend()
	supervisortest.Eventually(r, "its healthy time starts again", func() bool { return r.program(p.Id).HealthySinceNs > mendedAt })
}

func TestAHealthCommandThatCannotBeStartedIsNeitherAPassNorAFailure(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command, r.run.Health.Failures = []string{"true"}, 1
	r.expectNoVerdict(r.serve([]string{"sleep", "300"}), func() { r.touch("die") }, func() { os.Remove(filepath.Join(r.build, "die")) })
}

func TestACheckThatLacksAFileDescriptorIsNeitherAPassNorAFailure(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.Health.Failures = 1
	p := r.serve(supervisortest.Command("v1"))
	var usual unix.Rlimit
	pid := r.supervisorPID()
	_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual)
	r.expectNoVerdict(p,
		func() { _ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil) },
		func() { _ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil) })
}

func TestAProgramThatCouldNeverBeCheckedIsTheHostsFault(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command, r.run.Health.StartTimeoutMs = []string{"false"}, 10_000
	id := r.start([]string{"sleep", "300"})
	supervisortest.Eventually(t, "it runs", func() bool { return strings.Contains(r.log(), "started as process") })
	r.touch("die")
	r.awaitFault(id, api.Program_FAULT_HOST, "could not be checked")
}

func TestOnlyAFreezeAndNotASlowCheckRestartsTheHealthyTime(t *testing.T) {
	s, p := newSupervisor(t.TempDir()), newProgram(nil, 0)
	now := time.Hour
	s.now, s.programs, s.serving = func() time.Duration { return now }, []*program{p}, p
	s.noteAwake(now)
	p.markReady(now, nil)
	p.healthySince = now
	healthySince := func() time.Duration { return time.Duration(s.state().Programs[0].HealthySinceNs) }

	for ; now < time.Hour+3*fleet.ReportLife; now += awakeEvery {
		s.noteAwake(now)
	}
	if healthySince() != 0 {
		t.Error("it proves its health while a check is overdue")
	}
	if s.recordCheck(p, nil); healthySince() != time.Hour {
		t.Errorf("after a slow check it is healthy since %v", healthySince())
	}
	now += 2 * fleet.ReportLife
	if s.recordCheck(p, nil); healthySince() != now {
		t.Errorf("after a freeze it is healthy since %v", healthySince())
	}
}
