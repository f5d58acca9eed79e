package track

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes a service file that is being applied.

// PrepareForFile refuses a file that the track's hosts could not follow, and then changes nothing. Otherwise it gives the track the file's
// stages, and TakeFile must follow. It may point the file at versions of secrets that only hosts still have.
func (tr Editor) PrepareForFile(cmd *api.Command, spec *api.Service) error {
	if err := tr.checkOnceStays(spec.Run); err != nil {
		return err
	}
	tr.pinLostSecrets(spec.Run, tr.registry.Secrets())
	if err := cmp.Or(tr.checkSecretsUsable(spec.Run), tr.checkKeepsHold(cmd, spec.Run)); err != nil {
		return err
	}
	if err := cmp.Or(tr.checkRoomInGoal(spec), tr.checkRoomForPins(spec, len(tr.Pins))); err != nil {
		return err
	}
	if err := tr.checkPortCouldStay(spec.Run, len(spec.Stages) > 1); err != nil && !cmd.RollOut {
		return err
	}
	if err := tr.checkMoveOfAddress(spec.Run); err != nil {
		return err
	}
	if err := cmp.Or(tr.checkKeepsFiles(spec.Run, cmd.AbandonData), tr.checkStagesKeepFiles(spec, tr.registry.AllHosts(), tr.registry.Host)); err != nil {
		return err
	}
	if !tr.removeEmptyStages(spec.Stages) {
		if err := tr.CheckNewStages(spec.Stages); err != nil {
			return err
		}
		tr.setStages(spec.Stages)
	}
	return nil
}

// TakeFile makes a file the service's own, and queues its settings.
func (tr Editor) TakeFile(cmd *api.Command, spec *api.Service) {
	tr.applySettings(cmd, spec.Run)
	tr.applySharing(cmd, spec)
	tr.applyFiles(cmd, spec.Run)
	tr.Spec, tr.Deleted = spec, false
	tr.forgetMembers()
	tr.regroup(tr.Running())
}

// TakePlacement gives the service the hosts and the stages of another file. No rollout may be running.
func (tr Editor) TakePlacement(placement *api.Service) {
	tr.setStages(placement.Stages)
	tr.Spec = WithPlacement(tr.Spec, placement)
	tr.forgetMembers()
	tr.regroup(nil)
}

// WithPlacement returns a file with the hosts and stages of another.
func WithPlacement(spec, placement *api.Service) *api.Service {
	spec = fleet.ShallowCopy(spec)
	spec.Hosts, spec.Stages = placement.Hosts, placement.Stages
	return spec
}

// checkRoomInGoal refuses a service file under which the goal would repeat the settings of earlier releases too often.
func (tr *Track) checkRoomInGoal(next *api.Service) error {
	most := fleet.MaxRunBytes(next)
	if tr.Goal == nil || most >= fleet.MaxRunBytes(tr.Spec) {
		return nil
	}
	for _, r := range slices.Concat(tr.Good(), fleet.Releases(tr.Goal), []*api.Release{tr.Running().GetRelease()}) {
		if size := proto.Size(r.GetRun()); size > most {
			return rejection.Conflictf("hosts may still run a release of %s whose run section has %d bytes, and with these stages and this rollout section "+
				"it may have %d: apply the smaller one alone, and this file once a few more releases have succeeded", tr.Name(), size, most)
		}
	}
	return nil
}
