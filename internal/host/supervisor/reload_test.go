package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestOneDataServiceDoesNotConfirmAnotherWithTheSameFiles(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	version := func(name, build string) *api.DataVersion {
		return &api.DataVersion{Name: name, Service: name, Release: &api.Release{Build: strings.Repeat(build, 64)}, Dir: t.TempDir()}
	}
	// The program follows flags2, and stays on the flags that it has first seen.
	r.data = []*api.DataVersion{version("flags", "a"), version("flags2", "a")}
	confirm := []string{"/bin/sh", "-c", `echo "$0"; readlink "$DATA_FLAGS2"`, versionName("flags", r.data[0].Release.Build)}
	r.run.Reads = map[string]*api.Read{
		"flags":  {Reload: api.Read_RELOAD_WATCH, ConfirmCommand: confirm, TimeoutMs: 1000},
		"flags2": {Reload: api.Read_RELOAD_WATCH, ConfirmCommand: confirm, TimeoutMs: supervisortest.Patience.Milliseconds()},
	}
	p := r.serve([]string{"/bin/sleep", "600"})

	for _, i := range []int{1, 0} {
		next := version(r.data[i].Name, "b")
		r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_ChangeData{ChangeData: &api.ChangeData{Program: p.Id, To: next, ByNs: int64(longPermit())}}})
		supervisortest.Eventually(t, "the reload ends", func() bool {
			v := r.program(p.Id).Data[i]
			return v.Release.Build == next.Release.Build && !v.Loading
		})
		if v := r.program(p.Id).Data[i]; (v.Failure == "") != (v.Name == "flags2") || v.HostFault {
			t.Errorf("its data is {%v}", v)
		}
	}
}

// changeFlags gives a program that reads the data "flags" the files in a folder.
func (r *rig) changeFlags(p *api.Program, build, dir string) {
	to := &api.DataVersion{Name: "flags", Service: "flags", Release: &api.Release{Build: strings.Repeat(build, 64)}, Dir: dir}
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_ChangeData{ChangeData: &api.ChangeData{Program: p.Id, To: to, ByNs: int64(longPermit())}}})
}

func (r *rig) serveWithFlags(dir string, read *api.Read, command ...string) *api.Program {
	r.data = []*api.DataVersion{{Name: "flags", Service: "flags", Release: &api.Release{Build: strings.Repeat("a", 64)}, Dir: dir}}
	read.TimeoutMs = supervisortest.Patience.Milliseconds()
	r.run.Reads = map[string]*api.Read{"flags": read}
	return r.serve(command)
}

func TestAReloadsSignalGoesPastAShellThatHasNoTrapForIt(t *testing.T) {
	const reader = `/bin/sh -c 'trap "echo has reloaded" HUP; echo has a trap; while :; do sleep 0.1; done'`
	for name, line := range map[string]string{"alone": reader + "; exit", "in a pipe": reader + " | cat"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_NONE)
			p := r.serveWithFlags(t.TempDir(), &api.Read{Reload: api.Read_RELOAD_SIGNAL, Signal: "SIGHUP"}, "/bin/sh", "-c", line)
			supervisortest.Eventually(t, "it has its trap", func() bool { return strings.Contains(r.log(), "has a trap\n") })
			r.changeFlags(p, "b", t.TempDir())
			supervisortest.Eventually(t, "it reloads", func() bool { return strings.Contains(r.log(), "has reloaded\n") })
			if now := r.fresh(p.Id); now.Fault != api.Program_FAULT_UNSPECIFIED {
				t.Errorf("it %s", now.Why)
			}
		})
	}
}

func TestADeathByTheReloadsOwnSignalIsNotTheDatasFault(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	p := r.serveWithFlags(t.TempDir(), &api.Read{Reload: api.Read_RELOAD_SIGNAL, Signal: "SIGUSR1"}, "/bin/sleep", "600")
	r.changeFlags(p, "b", t.TempDir())
	r.awaitFault(p.Id, api.Program_FAULT_HOST, "does not handle the signal of its reload")
}

func TestAfterARollbackOfDataNoChangedFileIsOlderThanTheOneItReplaces(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	good, bad := t.TempDir(), t.TempDir()
	badFetched := time.Now().Add(-time.Hour)
	for dir, at := range map[string]time.Time{good: badFetched.Add(-time.Hour), bad: badFetched} {
		if err := errors.Join(os.WriteFile(dir+"/page", nil, 0o644), os.Chtimes(dir+"/page", at, at)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.MkdirAll(filepath.Join(r.dir, "../flags"), 0o700); err != nil { // The agent makes each service's folder.
		t.Fatal(err)
	}
	p := r.serveWithFlags(bad, &api.Read{Reload: api.Read_RELOAD_WATCH}, "/bin/sleep", "600")
	r.changeFlags(p, "b", good)
	supervisortest.Eventually(t, "the path is switched", func() bool { return r.program(p.Id).Data[0].Dir == good })
	if page, err := os.Stat(good + "/page"); err != nil || !page.ModTime().After(badFetched) {
		t.Errorf("the page is no newer than the bad one (error %v)", err)
	}
}
