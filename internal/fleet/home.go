package fleet

import (
	"errors"
	"math"

	"github.com/fleetwave/fleetwave/api"
)

// EveryRelease is Goal.data_home_through for a service whose home is data.
const EveryRelease = math.MaxUint64

// HasHome reports whether Fleetwave gives the program its home. A container has that of its image.
func HasHome(run *api.Run) bool { return run.GetRuntime() != api.Run_RUNTIME_CONTAINER }

// HomeOf returns the home that settings state or imply. The default is not filled in, since it is newer than some releases.
func HomeOf(run *api.Run) api.Run_Home {
	switch {
	case run.GetHome() != api.Run_HOME_UNSPECIFIED:
		return run.Home
	case HasHome(run) && run.GetReplace() == api.Run_REPLACE_STOP_FIRST:
		return api.Run_HOME_DATA
	}
	return api.Run_HOME_READ_ONLY
}

// checkFiles refuses a file that leaves open what becomes of its program's files.
func checkFiles(s *api.Service) error {
	run := s.GetRun()
	switch drainStated := statesDrain(run); {
	case api.Run_Home_name[int32(run.GetHome())] == "":
		return errors.New("run.home must be read-only, scratch or data")
	case !HasHome(run) && run.GetHome() != api.Run_HOME_UNSPECIFIED:
		return errors.New("run.home is not for containers, which have the home of their image: use run.data for files that must last")
	case s.DrainsForever && drainStated:
		return errors.New("run.drain is both a time and forever: keep one")
	case s.DrainsForever && !KeepsData(run):
		return errors.New("run.drain may be forever only for a program with data: give a time, or state run.data or `home: data`")
	case s.DrainsForever || drainStated || !KeepsData(run):
		return nil
	}
	const advice = "write how long it may take to save before it is killed, such as 2m, or forever"
	if run.Home == api.Run_HOME_UNSPECIFIED && !hasFolders(run) {
		return errors.New("run.drain is missing, and stop-first makes the program's home data: " + advice + "; if it keeps nothing, write `home: read-only`")
	}
	return errors.New("run.drain is missing, and a program with data needs it: " + advice)
}
