package supervisor

import (
	"strings"
	"testing"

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
