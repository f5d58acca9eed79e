package world

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/builder"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Reverter is a Repository to which builders can push reverts.
type Reverter interface {
	Repository
	// Reverts returns the commits that a commit of the branch reverts. It may be called on any clock.
	Reverts(service, commit string) []string
	// PushRevert adds to the branch a revert of a culprit and of the later commits that conflict with it, but only if the
	// branch still ends in tip, as git would. Either way it then calls back on the builder's clock, by when Branch has the result.
	PushRevert(by *Process, service, culprit, tip string, then func())
}

// claimRevert waits at the leader for a culprit to revert.
func (b *builderNode) claimRevert(repository Reverter) {
	life, again := b.life, func() { b.claimRevert(repository) }
	b.call(func(t *Term, reply func(func())) {
		giveUpAt := t.Now() + claimWait
		t.While(2*t.World.StepEvery, func() bool {
			if t.over || b.life != life {
				return false
			}
			if job := t.driver.Leader.ClaimRevert(t.stamp(), b.Name); job != nil {
				reply(func() { b.revert(repository, job, again) })
				return false
			}
			if t.Now() >= giveUpAt {
				reply(again)
			}
			return t.Now() < giveUpAt
		})
	}, nil)
}

// revert takes the steps of a real builder. It looks for a revert on the branch, and otherwise asks the leader whether one is
// still wanted, pushes it, and looks again.
func (b *builderNode) revert(repository Reverter, job *api.RevertJob, then func()) {
	service, culprit := job.Service.Name, job.Culprit.Commit
	branch := repository.Branch(service)
	if b.Lacks(scenario.OfGit) || !slices.Contains(branch, culprit) {
		b.After(pollEvery, then)
		return
	}
	later := b.describe(service, branch[slices.Index(branch, culprit)+1:])
	if revert := builder.FindRevert(later, culprit); revert != "" {
		done := &api.FinishRevertRequest{Service: service, Culprit: culprit, Commit: revert}
		b.report(service, branch, func(*Term, bool) {
			b.Order(&api.Command{Service: service, Kind: &api.Command_FinishRevert{FinishRevert: done}}, func(state.Result) { then() })
		})
		return
	}
	claim := &api.ExtendClaimRequest{Service: service, Commit: culprit, Revert: true}
	b.call(func(t *Term, reply func(func())) {
		record, err := t.state.Service(service)
		mayPush := err == nil && slices.Contains(branch, record.Head) && (!job.OntoTriedTip || record.Head == head(branch))
		if answer := t.driver.Leader.ConfirmRevert(t.stamp(), b.Name, claim); answer.Lost || answer.Wait || !mayPush {
			reply(func() { b.After(pollEvery, then) })
			return
		}
		reply(func() {
			repository.PushRevert(b.Process, service, culprit, branch[len(branch)-1], func() { b.revert(repository, job, then) })
		})
	}, nil)
}
