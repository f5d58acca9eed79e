package supervisor

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
)

// ownExecutable names the file that this process runs. Versions would not tell two builds apart.
var ownExecutable = sync.OnceValue(func() string {
	info, err := os.Stat(selfPath)
	if err != nil {
		return ""
	}
	file := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(file.Dev, ":", file.Ino)
})

// Followers tells from the supervisors' states whether they have followed this agent's binary, and whether their services are well
// under it. The zero value is ready for use, and it is safe for concurrent use.
type Followers struct {
	mu sync.Mutex
	// awaited has the services whose supervisors are outdated, or have yet to show a healthy program since they were replaced.
	// With each is the program that last passed its checks under the outdated one, or zero.
	awaited map[string]uint64
	fault   error
}

// Note takes each state of the supervisor of a service's folder.
func (f *Followers) Note(service, dir string, state *api.SupervisorState) {
	canBeReplaced := func() bool { return outlivesItsSupervisor(dir) }
	f.note(service, state, canBeReplaced)
}

func (f *Followers) note(service string, state *api.SupervisorState, canBeReplaced func() bool) {
	var serving *api.Program
	var switching bool
	for _, p := range state.GetPrograms() {
		if p.Phase == api.Program_PHASE_SERVING {
			serving = p
		} else if p.Phase != api.Program_PHASE_ENDED {
			switching = true
		}
	}
	passes := serving.GetHealthy() && !serving.Unchecked
	outdated := state.GetVersion() != 0 && state.Executable != ownExecutable()
	due := outdated && (serving.GetHealthy() && canBeReplaced() || !serving.GetHealthy() && switching)

	f.mu.Lock()
	defer f.mu.Unlock()
	proven, awaited := f.awaited[service]
	switch {
	case state.GetUnresponsive(): // It only repeats the last state.
	case state.GetExiting() || outdated && !due:
		// This supervisor cannot be replaced now, and nothing would show whether its successor is sound.
		delete(f.awaited, service)
	case outdated:
		if f.awaited == nil {
			f.awaited = map[string]uint64{}
		}
		// A candidate may fail by itself.
		if f.awaited[service] = 0; passes && !serving.Candidate {
			f.awaited[service] = serving.Id
		}
	case !awaited:
	case passes || proven == 0 && (serving.GetHealthy() && whyNotPassing(serving) != "" || state.GetVersion() == 0):
		delete(f.awaited, service)
	case proven != 0 && serving.GetId() == proven && whyNotPassing(serving) != "":
		f.fault = fmt.Errorf("%s passed its checks until its supervisor was replaced, and now: %s", service, whyNotPassing(serving))
	}
}

// whyNotPassing is empty while the first checks of an adopted program have yet to decide.
func whyNotPassing(p *api.Program) string {
	if p.Fault == api.Program_FAULT_UNHEALTHY && !p.Healthy {
		return "it " + p.Why
	} else if p.Unchecked && p.WhyUnchecked != errJustAdopted.Error() {
		return p.WhyUnchecked
	}
	return ""
}

// Awaited returns the services that have yet to be healthy under a supervisor of this binary, and an error if one has failed under it.
func (f *Followers) Awaited() (services []string, fault error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.awaited)), f.fault
}
