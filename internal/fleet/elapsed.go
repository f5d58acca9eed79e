package fleet

import "github.com/fleetwave/fleetwave/api"

// ElapsedMs is the time between two stamps, for people to read. It goes by the fleet's clock, since wall clocks may be wrong. But if
// that may have stood still, the wall clock counts where more has passed on it. No decision may rest on this.
func ElapsedMs(from, to *api.Stamp) int64 {
	elapsed := max(0, to.GetFleetMs()-from.GetFleetMs())
	if from.GetClockRun() != to.GetClockRun() || to.GetFleetMs() == from.GetFleetMs() {
		return max(elapsed, to.GetWallUnixMs()-from.GetWallUnixMs())
	}
	return elapsed
}
