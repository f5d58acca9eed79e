package leader

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file shows a service's stages, and what waits at their gates.

// Stages says what each of a service's stages runs, and what is waiting at its gate. The caller may keep the answer.
func (s statusReader) Stages(svc *state.Service) (stages []*api.StageStatus) {
	for i, gate := range svc.Stages[:len(svc.Spec.Stages)] {
		status := &api.StageStatus{
			Name: svc.Spec.Stages[i].Name, Hosts: uint32(fleet.Count(roaring.AndNot(svc.HostsIn(i), svc.Canaries()))),
			StableBuild: svc.StableIn(i).GetBuild(), StableCommit: svc.StableIn(i).GetCommit(),
			StableSeq: svc.CommitByID(svc.StableIn(i).GetCommit()).GetSeq(), StableWithout: slices.Clone(svc.StableIn(i).GetWithout()),
			StableBuiltFrom: svc.StableIn(i).GetBuiltFrom(),
			OlderSecrets:    svc.OlderSecretsIn(i),
		}
		var entering uint64
		if r := svc.Running(); r != nil && int(r.StageIndex) == i {
			status.Rollout, entering = r.Id, r.Release.Sequence
		}
		for _, w := range gate.Waiting {
			if w.Release.Sequence > entering {
				status.Waiting = append(status.Waiting, s.gateStatus(svc, i, w))
			}
		}
		stages = append(stages, status)
	}
	return stages
}

func (s statusReader) gateStatus(svc *state.Service, stage int, w *api.WaitingRelease) *api.GateStatus {
	status := &api.GateStatus{
		Build: w.Release.Build, Commit: w.Release.Commit, Rollout: w.Release.Rollout, Since: w.Since,
		Without: slices.Clone(w.Release.Without), BuiltFrom: w.Release.BuiltFrom,
		WaitingFor:    s.service(svc.Name()).train.HeldAtGate(svc, stage, w).What,
		NeedsApproval: svc.NeedsApproval(stage, w) && svc.Obsolete(stage, w) == "", ApprovedBy: w.ApprovedBy,
	}
	if stable := svc.StableIn(stage); stable != nil {
		status.ChangedSettings = fleet.ChangedSettings(stable.Run, w.Release.Run)
	}
	if status.WaitingFor == "" {
		status.WaitingFor = "its turn"
	}
	if ends := s.service(svc.Name()).train.SoakEnds(svc, stage, w); s.Now() < ends {
		status.SoakEndsFleetMs = ends.Milliseconds()
	}
	return status
}
