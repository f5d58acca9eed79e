package restore

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The hosts of a service with run.once keep nothing. What a restore can lose of it is the record of runs.

// checkOnceAsInGoal refuses to keep a service whose hosts have a goal from a file with another run.once. They would start a migration
// everywhere, or stop a program that serves.
func (k Keeper) checkOnceAsInGoal(req *api.KeepRequest, last *api.Goal) error {
	ranOnce, served := last.GetSingleRun() != nil || fleet.AssignsSingleRun(last), last.GetStable() != nil
	switch {
	case (ranOnce && !k.RunsOnce() || served && k.RunsOnce()) && !last.Deleted:
		return rejection.Conflictf("run.once of %s has changed since its record: delete the service, and apply its present file", k.Name())
	case k.RunsOnce() && req.Build != "": // Later services would take that build to have run.
		return rejection.Invalidf("%s has run.once, so its hosts keep no build: leave out --build", k.Name())
	}
	return nil
}

// noteLostRuns comes before a loss is forgotten. Any number of runs may be among the lost decisions, and so may a person's word that a
// commit must not run, which changes no goal. Nobody can have given that word if the last goal shows the very run or rollout that is
// still open. before is the latest run as the record had it.
//
// A service without run.once gets the same mark, which counts only if a later file has that.
func (k Keeper) noteLostRuns(cmd *api.Command, before *api.SingleRun) {
	last := cmd.LastGoal
	showsNoOther := last != nil && !last.Dismissal && last.Epoch >= k.Loss.KnownEpoch && proto.Equal(last.SingleRun, before)
	if k.RunsOnce() && showsNoOther && (k.Running() != nil || k.AwaitsResolve()) {
		return
	}
	if k.RunsOnce() && k.Running() != nil {
		k.interrupt(cmd)
	}
	k.LoseRuns(last.GetSingleRun())
}
