package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// playOnMachines plays a scenario of three racks, with three shares on one loopback standing for three machines. While the driver
// runs, it calls meanwhile with the path of the driver's history, and a function that kills the last share and starts it again.
func playOnMachines(t *testing.T, file string, meanwhile func(history string, restart func())) *result.Result {
	needRoot(t)
	lab, dir := buildLab(t), t.TempDir()
	// Processes started from this thread get a network namespace of their own, so fixed ports and --door are harmless.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs network namespaces: ", err)
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
		t.Fatal(err)
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	if err := os.WriteFile(in("addresses"), []byte("127.0.0.1:7001 127.0.0.1:7002 127.0.0.1:7003"), 0o644); err != nil {
		t.Fatal(err)
	}
	start := func(verb string, args ...string) *exec.Cmd {
		cmd := exec.Command(lab, append([]string{"machines", verb, file, "--credentials", in("credentials")}, args...)...)
		cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		return cmd
	}
	wait := func(cmd *exec.Cmd) {
		if err := cmd.Wait(); err != nil {
			t.Fatalf("%v: %v", cmd, err)
		}
	}
	share := func(index int) *exec.Cmd {
		return start("share", "--addresses", in("addresses"), "--out", in("shares"), "--index", strconv.Itoa(index),
			"--data", in("data"+strconv.Itoa(index)), "--door="+strconv.FormatBool(index == 0))
	}

	wait(start("prepare"))
	shares := []*exec.Cmd{share(0), share(1), share(2)}
	driver := start("drive", "--addresses", in("addresses"), "--out", in("driver"))
	meanwhile(filepath.Join(in("driver"), history.FileName), func() {
		shares[2].Process.Kill()
		shares[2].Wait()
		shares[2] = share(2)
	})
	wait(driver)
	for _, s := range shares {
		s.Process.Signal(syscall.SIGTERM)
		wait(s)
	}
	return runLab(t, lab, "machines", "merge", in("driver"), in("shares"))
}

// One machine is killed in mid-run, and resumes from its disk.
func TestSeparateMachines(t *testing.T) {
	r := playOnMachines(t, smoke, func(path string, restart func()) {
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			text, _ := os.ReadFile(path)
			if strings.Contains(string(text), `"StartRollout"`) &&
				strings.Contains(string(text), string(history.ClockStarted)) {
				break
			} else if time.Since(began) > 5*time.Minute {
				t.Fatal("the driver never started the clock")
			}
		}
		restart()
	})
	if !r.OK || r.FaultsApplied != 1 || r.ProbeRequests == 0 {
		t.Fatal("want an ok run, in which clients were seen and one machine stopped")
	}
	if s := r.Steps[0]; s.Outcome != scenario.Succeeded || *s.Staged < *s.Floor ||
		min(*s.CopiesPerRack, *s.WANCopiesPerRegion) < 0.9 {
		t.Error("the first step beat the floor, or its bytes were not counted")
	}
	if r.Steps[1].HostsExposed == 0 {
		t.Error("no host was seen to start the bad build")
	}
}

func TestCommitsAndCanariesOnSeparateMachines(t *testing.T) {
	r := playOnMachines(t, "testdata/canaries.yaml", func(string, func()) {})
	if !r.OK || len(r.Notes) != 1 {
		t.Fatalf("want an ok run that ended without giving up a wait, but the notes are %q", r.Notes)
	}
	if switches := r.Steps[0].SwitchesPerHost; switches == nil || *switches != 1 {
		t.Error("the hosts' one switch was not counted")
	}
}
