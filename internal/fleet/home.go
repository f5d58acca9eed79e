package fleet

import (
	"errors"
	"math"

	"github.com/fleetwave/fleetwave/api"
)

// EveryRelease is Goal.data_home_through for a service whose home is data.
const EveryRelease = math.MaxUint64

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
	case run.GetRuntime() == api.Run_RUNTIME_CONTAINER && run.GetHome() != api.Run_HOME_UNSPECIFIED:
		return errors.New("run.home is not for containers, which have the home of their image: use run.data for files that must last")
	case s.DrainsForever && drainStated:
		return errors.New("run.drain is both a time and forever: keep one")
	case s.DrainsForever && !KeepsData(run):
		return errors.New("run.drain may be forever only for a program with data: give a time, or state run.data or `home: data`")
	}
	return nil
}
