package fleet

import "github.com/fleetwave/fleetwave/api"

// KeepsConnections reports whether a connection to one of a program's ports stays with it after it has been replaced.
func KeepsConnections(run *api.Run) bool {
	return NamedPortKeepsConnections(run) || run.GetListen() != "" && run.Front != api.Run_FRONT_HTTP
}

// NamedPortKeepsConnections is the same for the named ports alone.
func NamedPortKeepsConnections(run *api.Run) bool {
	for _, port := range run.GetPorts() {
		if port.Listen != "" && !port.Http {
			return true
		}
	}
	return false
}
