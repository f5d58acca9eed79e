package fleet

import "github.com/fleetwave/fleetwave/api"

// CheckVariables is the part of CheckInput that is about run.env.
func CheckVariables(run *api.Run) error {
	return checkEnvironment("run.env", run, variableLayers(run)[0])
}
