package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A draft is the part of a build that its publisher has hashed so far. It is kept apart from the service's builds, so
// it cannot be ready and no rollout can name it. All that it can do is to bring chunks to disks early.

// keptDrafts is more than a publisher makes of one build. A host may hold any of them when the build is named.
const keptDrafts = 4

// registerDraft changes no goal, so it need not take its turn with the commands that do.
func (s *State) registerDraft(svc *Service, by string, req *api.RegisterBuildRequest) error {
	if other := svc.Draft.GetRegisteredBy(); svc.Draft != nil && other != by {
		return reject(Conflict, "%s is already sending a draft to %s", other, svc.Name())
	}
	svc.Draft = &api.Build{
		Id: req.Build, SizeBytes: req.SizeBytes, Service: svc.Name(), Registered: s.data.Now, RegisteredBy: by,
	}
	return nil
}

// DraftToStage returns the draft that hosts should now be told to fetch, or nil. They are told of none while a rollout
// needs their links, or while a ship would be refused.
func (svc *Service) DraftToStage() *api.Build {
	if svc.Running() != nil || svc.FrozenBecause != "" || svc.Draft.GetId() == svc.stagedDraft().GetId() {
		return nil
	}
	return svc.Draft
}

// stagedDraft is the one that hosts are fetching, or nil.
func (svc *Service) stagedDraft() *api.Build {
	if svc.Running() != nil {
		return nil
	}
	return at(svc.StagedDrafts, len(svc.StagedDrafts)-1)
}

func (svc *Service) stageDraft(id string) error {
	draft := svc.DraftToStage()
	if draft == nil || draft.Id != id {
		return reject(Conflict, "draft %s is no longer the one to stage", fleet.Short(id))
	}
	svc.StagedDrafts = newest(append(svc.StagedDrafts, draft), keptDrafts)
	return nil
}

// dropDraft leaves the goal of a running rollout alone. The drafts that it lists go when it ends.
func (svc *Service) dropDraft(id string) error {
	if svc.Draft.GetId() != id {
		return reject(Conflict, "draft %s has been replaced", fleet.Short(id))
	}
	if svc.Draft = nil; svc.Running() == nil {
		svc.StagedDrafts = nil
	}
	return nil
}
