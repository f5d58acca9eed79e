package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// keepWaveHosts records the hosts of the open wave, which has finished.
func (svc *Service) keepWaveHosts(r *api.Rollout) {
	if len(r.Waves) == 0 {
		return
	}
	finished := make([][]byte, len(r.Waves))
	copy(finished, r.FinishedWaveHosts)
	finished[len(r.Waves)-1] = svc.WaveHosts
	r.FinishedWaveHosts = finished
}

// addRetest adds hosts to the running rollout's retest, and never shortens it.
func (svc *Service) addRetest(more *api.Retest) error {
	hosts, err := fleet.DecodeHosts(more.GetHosts())
	r := svc.Running()
	if err != nil {
		return reject(Invalid, "%v", err)
	} else if r == nil {
		return reject(Conflict, "no rollout of %s is running", svc.Name())
	}
	r.Retest = &api.Retest{
		Hosts:        fleet.EncodeHosts(roaring.Or(Hosts(r.Retest.GetHosts()), hosts)),
		UntilFleetMs: max(r.Retest.GetUntilFleetMs(), more.GetUntilFleetMs()),
	}
	return nil
}
