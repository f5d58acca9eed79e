package machine

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == InitCommand {
		Init(os.Args[2:])
		return
	}
	if isSupervisor(os.Getpid()) {
		time.Sleep(time.Hour)
	}
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var eventually = waittest.Poller(time.Millisecond, time.Minute)

func TestOrphansStayOfTheirMachine(t *testing.T) {
	m, err := Boot(Config{
		Command: []string{"/bin/sh", "-c", "sleep 600 & exec sleep 600"},
		Log:     os.Stderr,
		Within:  func(start func() error) error { return start() },
		Exited:  func(status string) { t.Errorf("a kill was reported as an exit: %s", status) },
	})
	must(t, err)
	defer m.Close()
	must(t, m.Start())
	eventually(t, "a parent and a child", func() bool { return len(m.PIDs(Everything)) == 2 })
	child := m.PIDs(Everything)[1]
	frozen := func() bool { s, _ := readStat(child); return s.state == "T" }

	must(t, m.Kill(Main))
	if left := m.PIDs(Everything); len(left) != 1 || left[0] != child {
		t.Fatalf("after its parent was killed the machine has %v, want only %d", left, child)
	}
	m.Freeze(Everything)
	eventually(t, "the orphan frozen", frozen)
	m.Thaw(false)
	eventually(t, "the orphan thawed", func() bool { return !frozen() })
	m.Close()
	if _, alive := readStat(child); alive {
		t.Error("the orphan outlived its machine")
	}
}

func TestAHeldSupervisorStaysFrozenWhenItsMachineIsThawed(t *testing.T) {
	m, err := Boot(Config{
		Command: []string{"/bin/bash", "-c", `(exec -a fleetwave "$0" supervisor serve dir) & exec sleep 600`, os.Args[0]},
		Log:     os.Stderr,
		Within:  func(start func() error) error { return start() },
	})
	must(t, err)
	defer m.Close()
	must(t, m.Start())
	eventually(t, "a supervisor", func() bool { return len(m.running(supervisorCommand)) == 1 })
	supervisor, main := m.running(supervisorCommand)[0], m.PIDs(Main)[0]
	frozen := func(pid int) bool { s, _ := readStat(pid); return s.state == "T" }

	_, release := m.HoldSupervisors()
	eventually(t, "the supervisor frozen", func() bool { return frozen(supervisor) })
	m.Freeze(Everything)
	m.Thaw(false)
	if !frozen(supervisor) || frozen(main) {
		t.Errorf("after a thaw, the supervisor is frozen: %t, and the main process: %t", frozen(supervisor), frozen(main))
	}
	release()
	m.Thaw(false)
	eventually(t, "the supervisor thawed", func() bool { return !frozen(supervisor) })

	alive := Follow(supervisor)
	if !alive() || m.KillSupervisors() != 1 {
		t.Fatal("there was no living supervisor to kill")
	}
	eventually(t, "the supervisor gone", func() bool { return !alive() })
	if !Follow(main)() {
		t.Error("the main process was killed with the supervisor")
	}
}

func TestADiskLosesWhatWasNotSyncedAndFillsUp(t *testing.T) {
	const env = "LAB_TEST_IN_NAMESPACE"
	if os.Getenv(env) == "" {
		if _, err := exec.LookPath("mkfs.ext4"); err != nil {
			t.Skip("needs mkfs.ext4")
		}
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), env+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if out, err := cmd.CombinedOutput(); cmd.Process == nil {
			t.Skipf("needs root, for a mount namespace: %v", err)
		} else if err != nil {
			t.Fatalf("%s", out)
		}
		return
	}
	d, err := NewDisk(filepath.Join(t.TempDir(), "disk"), 1<<30)
	must(t, err)
	defer d.Close()
	synced, unsynced := filepath.Join(d.Dir, "synced"), filepath.Join(d.Dir, "unsynced")
	must(t, os.WriteFile(synced, []byte("kept"), 0o644))
	for _, path := range []string{synced, d.Dir} {
		f, err := os.Open(path)
		must(t, err)
		must(t, errors.Join(f.Sync(), f.Close()))
	}
	must(t, os.WriteFile(unsynced, []byte("lost"), 0o644))
	// Another mount namespace has a copy of the mount for a while, as that of a program on another machine may.
	holder := exec.Command("sleep", "1")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	must(t, holder.Start())
	defer holder.Wait()
	must(t, errors.Join(d.CutPower(), d.Recover()))
	if text, _ := os.ReadFile(synced); string(text) != "kept" {
		t.Errorf("a synced file came back as %q", text)
	}
	if text, _ := os.ReadFile(unsynced); string(text) == "lost" {
		t.Error("an unsynced write survived")
	}

	must(t, d.SetFull(true))
	if err := os.WriteFile(unsynced, make([]byte, 64<<10), 0o644); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full disk gave %v", err)
	}
	must(t, d.SetFull(false))
	must(t, os.WriteFile(unsynced, make([]byte, 64<<10), 0o644))
	must(t, errors.Join(d.CutPower(), d.Recover()))
	if err := os.WriteFile(unsynced, make([]byte, 64<<20), 0o644); err != nil {
		t.Errorf("a power loss filled the disk again: %v", err)
	}
}

func TestAFaultOfTheAgentHitsItsLauncherTooAndNoProgram(t *testing.T) {
	m, err := Boot(Config{
		// A subshell has its parent's arguments, as an agent has its launcher's.
		Command: []string{"/bin/sh", "-c", "(sleep 600; :) & wait", "agent"},
		Log:     os.Stderr,
		Within:  func(start func() error) error { return start() },
	})
	must(t, err)
	defer m.Close()
	must(t, m.Start())
	eventually(t, "a launcher, an agent and a program", func() bool { return len(m.PIDs(Everything)) == 3 })
	program := m.PIDs(Everything)[2]
	must(t, m.Kill(Main))
	if left := m.PIDs(Everything); len(left) != 1 || left[0] != program {
		t.Errorf("the machine has %v, want only %d", left, program)
	}
}
