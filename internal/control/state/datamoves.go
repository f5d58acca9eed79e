package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file refuses orders that would return some hosts to a former data folder, although no stage's stable release changes.

// checkRunningKeepsData refuses a rollback once hosts may have confirmed writes in the new folder of the running rollout.
func (svc *Service) checkRunningKeepsData(cmd *api.Command) error {
	r := svc.Running()
	if r.GetPrevious() == nil || len(r.Waves) == 0 || r.Waves[0].Reached == nil && !cmd.SomeHealthy {
		return nil
	}
	if moved := fleet.MovedData(r.Release.Run, r.Previous.Run); moved != "" && fleet.KeepsData(r.Release.Run) {
		return reject(Conflict, "hosts have served with the new %s of rollout %s, which a rollback does not take back. To return them to the former, "+
			"without what they have written since, run `fleetwave abort %[2]s`. To keep it, let the rollout succeed, and then ship the build that you want", moved, r.Id)
	}
	return nil
}

// checkLabelsKeepData refuses labels that put a host in a stage which has yet to move to its data.
func (s *State) checkLabelsKeepData(host *api.Node) error {
	for _, svc := range s.Services() {
		if err := s.checkStageKeepsData(svc, svc.Spec, roaring.BitmapOf(host.Number), func(uint32) *api.Node { return host }); err != nil {
			return err
		}
	}
	return nil
}

// checkStageKeepsData is that for some hosts, under a file that has the service's stages.
func (s *State) checkStageKeepsData(svc *Service, spec *api.Service, hosts *roaring.Bitmap, node func(uint32) *api.Node) error {
	if svc.Loss != nil || len(spec.Stages) != len(svc.Stages) { // After a loss, the record may be of long ago.
		return nil
	}
	for from := range svc.lastStage() {
		left := svc.StableIn(from).GetRun()
		if !fleet.KeepsData(left) {
			continue
		}
		for number := range roaring.Values(roaring.And(s.HostsIn(svc, from), hosts)) {
			host := node(number)
			to := fleet.StageOf(spec.Stages, host)
			if next := svc.StableIn(to); to > from && next != nil && fleet.MovedData(left, next.Run) != "" && fleet.Selects(spec.Hosts, host) {
				return reject(Conflict, "this would move %s into stage %s of %s, and so back to a former %s: let the newest release reach that stage first",
					host.Name, spec.Stages[to].Name, svc.Name(), fleet.MovedData(left, next.Run))
			}
		}
	}
	return nil
}
