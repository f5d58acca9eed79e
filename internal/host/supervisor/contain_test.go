package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

var runtimes = map[string]func(dir string) (contain.Runtime, error){
	"cgroup-v2": contain.CgroupV2,
	"cgroup-v1": contain.CgroupV1,
	"no-cgroup": func(string) (contain.Runtime, error) { return nil, nil },
}

// eachRuntime runs a test with every way of containing programs that this machine has.
func eachRuntime(t *testing.T, front api.Run_Front, test func(*rig)) {
	t.Parallel()
	for name, open := range runtimes {
		if _, err := open(t.TempDir()); err != nil {
			t.Logf("%s is not tested here: %v", name, err)
			continue
		}
		t.Run(name, func(t *testing.T) {
			r := newRig(t, front)
			if err := os.MkdirAll(filepath.Join(r.dir, name), 0o700); err != nil {
				t.Fatal(err)
			}
			test(r)
		})
	}
}

// script is a shell script whose arguments are the command of a test server.
func script(text string, server []string) []string {
	return append([]string{"sh", "-c", text, "sh"}, server...)
}

// stray waits until the log has "stray=PID", and returns that process, which the test kills if the supervisor does not.
func (r *rig) stray() int {
	r.Helper()
	var found []string
	supervisortest.Eventually(r, "the stray process names itself", func() bool {
		found = regexp.MustCompile(`stray=(\d+)\n`).FindStringSubmatch(r.log())
		return found != nil
	})
	pid := r.seen.Note(number(r, found[1]))
	r.Cleanup(func() { r.seen.Signal(pid, syscall.SIGKILL) })
	return pid
}

// leavesAStray starts a process that has another session, no parent, no environment and none of the program's output,
// and that ignores SIGTERM. Then it runs its arguments.
const leavesAStray = `(env -i setsid sh -c 'trap "" TERM; echo stray=$$; exec sleep 300 >&- 2>&-' &); exec "$@"`

func (r *rig) expectGone(pid int) {
	r.Helper()
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if r.seen.Alive(pid) {
		r.Fatalf("the program is reported as gone, but its process %d is alive: %s", pid, stat)
	}
}

func TestNothingThatAProgramStartedOutlivesIt(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_INHERIT, func(r *rig) {
		r.run.DrainMs = 200
		old := r.serve(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		r.serve(supervisortest.Command("v2"))
		r.await(old.Id, forgotten)
		r.expectGone(stray)
		r.expect("/", "v2")
	})
}

func TestAWithdrawnProgramsChildStopsAnswering(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_INHERIT, func(r *rig) {
		// The drain is so long that only the stop signal can end the child in time.
		r.run.DrainMs = 10 * supervisortest.Patience.Milliseconds()
		old := r.serve(script(`setsid sh -c 'echo stray=$$; LISTEN_PID=$$ exec "$@"' sh "$@" & wait`, supervisortest.Command("v1")))
		stray := r.stray()
		r.serve(supervisortest.Command("v2"))
		r.await(old.Id, forgotten)
		r.expectGone(stray)
		for range 20 {
			r.expect("/", "v2")
		}
	})
}

func TestACrashIsAnEndOnlyWhenEveryProcessIsGone(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		p := r.serve(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "killed by SIGKILL")
		r.expectGone(stray)
	})
}

func TestTheEndOfOneProgramSparesTheProcessesOfAnother(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		r.run.Health.Command = []string{"true"}
		r.serve(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		r.awaitFault(r.start(supervisortest.Command("v2", supervisortest.Crashes)), api.Program_FAULT_CRASHED, "status 3")
		if !r.seen.Alive(stray) {
			r.Fatal("a process of the serving program was killed")
		}
	})
}

func TestTheAgentStopsWhatAKilledSupervisorLeft(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		p := r.startUnswitched(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		_ = syscall.Kill(r.supervisorPID(), syscall.SIGKILL)
		supervisortest.Eventually(r, "no program is listed", func() bool { return len(r.state.Load().Programs) == 0 })
		r.expectGone(stray)
		r.expectGone(int(p.Pid))
	})
}

func TestDrainingAHostStopsWhatAKilledSupervisorLeft(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		r.run.DrainMs = 200
		r.serve(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		r.disconnect()
		_ = syscall.Kill(r.supervisorPID(), syscall.SIGKILL)
		if err := Stop(r.Context(), r.dir); err != nil {
			r.Fatal(err)
		}
		r.expectGone(stray)
	})
}

func TestAHealthCommandLeavesNothingBehind(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		notes := filepath.Join(r.TempDir(), "strays")
		r.run.Health.IntervalMs = 10 * supervisortest.Patience.Milliseconds()
		r.run.Health.Command = []string{"sh", "-c",
			`setsid sh -c 'echo $$ >"$0"; exec sleep 61' "$0" & until [ -s "$0" ]; do sleep 0.01; done`, notes}
		r.serve(supervisortest.Command("v1"))
		text, _ := os.ReadFile(notes)
		// By now its number may be another process's.
		if line, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(text)) + "/cmdline"); strings.Contains(string(line), notes) || string(line) == "sleep\x0061\x00" {
			r.Fatalf("the health command has left %q", line)
		}
	})
}

func TestAProgramMayServeFromAnotherSession(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		r.serve(script(`(setsid "$@" & echo stray=$!); exec sleep 300`, supervisortest.Command("v1")))
		r.stray()
		r.expect("/", "v1")
	})
}

func TestAProgramThatGoesIntoTheBackgroundIsRefusedAndStopped(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		// The first process has gone before the daemon listens.
		id := r.start(script(`setsid "$@" & echo stray=$!`, supervisortest.Command("v1", supervisortest.NeverReady)))
		stray := r.stray()
		r.awaitFault(id, api.Program_FAULT_CRASHED, "stay in the foreground")
		r.expectGone(stray)
	})
}

// This is what `runc run --detach` leaves: a process with no parent, no environment and a cgroup of its own choosing.
func TestAProcessThatLeavesItsCgroupIsStillStopped(t *testing.T) {
	for name, stop := range map[string]func(*rig, *api.Program){
		"stopped": func(r *rig, p *api.Program) { r.stop(p.Id) },
		"supervisor-killed": func(r *rig, p *api.Program) {
			r.killSupervisor()
			r.stop(r.awaitAdoption(p).Id)
		},
		"both-killed": func(r *rig, p *api.Program) {
			_ = syscall.Kill(r.supervisorPID(), syscall.SIGSTOP)
			_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
			r.awaitDeath(int(p.Pid))
			r.killSupervisor()
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
				r.run.DrainMs = 200
				p := r.serve(script(leavesAStray, supervisortest.Command("v1")))
				stray := r.stray()
				if parent, _ := os.Readlink(filepath.Join(r.dir, "containers")); filepath.IsAbs(parent) {
					if err := os.WriteFile(filepath.Join(parent, "cgroup.procs"), fmt.Append(nil, stray), 0); err != nil {
						r.Fatal(err)
					}
				}
				stop(r, p)
				supervisortest.Eventually(r, "no program is listed", func() bool { return len(r.state.Load().Programs) == 0 })
				r.expectGone(stray)
			})
		})
	}
}

func TestAProgramThatDiesJustBeforeItsAdoptionLeavesNothingBehind(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		r.serve(script(leavesAStray, supervisortest.Command("v1")))
		stray := r.stray()
		if err := os.WriteFile(filepath.Join(r.dir, "lose-survivor"), nil, 0o600); err != nil {
			r.Fatal(err)
		}
		r.killSupervisor()
		supervisortest.Eventually(r, "no program is listed", func() bool { return len(r.state.Load().Programs) == 0 })
		r.expectGone(stray)
	})
}

// A login, as through su, sets all of a process's limits afresh.
func TestACgroupHoldsAProcessThatHasLostItsMark(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_HTTP, func(r *rig) {
		r.startUnswitched(script(strings.Replace(leavesAStray, "setsid", "prlimit --locks=unlimited setsid", 1), supervisortest.Command("v1")))
		stray := r.stray()
		parent, _ := os.Readlink(filepath.Join(r.dir, "containers"))
		_ = syscall.Kill(r.supervisorPID(), syscall.SIGKILL)
		supervisortest.Eventually(r, "no program is listed", func() bool { return len(r.state.Load().Programs) == 0 })
		if hasCgroups := filepath.IsAbs(parent); hasCgroups {
			r.expectGone(stray)
		}
	})
}

func TestTheSupervisorReapsTheOrphansThatItAdopts(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(script(leavesAStray, supervisortest.Command("v1")))
	stray := r.stray()
	_ = syscall.Kill(stray, syscall.SIGKILL)
	supervisortest.Eventually(t, "no zombie is left", func() bool { return syscall.Kill(stray, 0) == syscall.ESRCH })
}

func TestAProgramCannotChangeItsBuild(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount namespace needs root")
	}
	r := newRig(t, api.Run_FRONT_HTTP)
	r.touch("data")
	const vandal = `echo x >data; echo x >"$PWD/data"; chmod 0 data; touch new; mv data moved; rm -f data; `
	r.run.Health.Command = []string{"sh", "-c", vandal + "true"}
	r.serve(script(vandal+`exec "$@"`, supervisortest.Command("v1")))
	entries, _ := os.ReadDir(r.build)
	if info, err := os.Stat(filepath.Join(r.build, "data")); err != nil || info.Size() != 0 || info.Mode() == 0 || len(entries) != 1 {
		t.Fatalf("the build now has %v (%v)", entries, err)
	}
	// The agent still can, as it must to repair a damaged file.
	r.touch("mended")
	r.expect("/read?mended", "<nil>")
}

func TestPythonDoesNotRewriteAStaleCacheInItsBuild(t *testing.T) {
	const python = "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil {
		t.Skip(err)
	}
	r := newRig(t, api.Run_FRONT_NONE)
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(r.build, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("words.py", "last = 'stale'")
	if out, err := exec.Command(python, "-m", "compileall", r.build).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	write("words.py", "last = 'up to date'")
	write("main.py", "import words; print(words.last); exit(1)")
	caches, _ := filepath.Glob(filepath.Join(r.build, "__pycache__", "*.pyc"))
	before, _ := os.ReadFile(caches[0])

	r.run.Health.Command = []string{"false"}
	r.awaitFault(r.start([]string{python, "main.py"}), api.Program_FAULT_CRASHED, `status 1, after writing "up to date"`)
	if after, _ := os.ReadFile(caches[0]); !bytes.Equal(before, after) {
		t.Fatal("Python has changed a file of the build")
	}
}
