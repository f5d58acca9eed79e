package builder

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A revert that is to be proposed goes to a branch of Fleetwave's own. A push there starts the pull request's checks afresh, and
// may dismiss its approvals, so what is there stays for as long as it can be merged.

// findProposal looks at a proposal's branch. It returns the proposal if that needs no push, and otherwise where to push. Tree is
// what the service's branch should have once the culprit is reverted.
func (m *mirror) findProposal(ctx context.Context, job *api.RevertJob, tip, tree string) (pushTarget, *api.Proposal, error) {
	src, known := job.Service.Source, job.Proposal
	head, err := remoteBranch(ctx, m.dir, src, known.Branch)
	target := pushTarget{known.Branch, head}
	switch {
	case err != nil || head == "" && known.Commit == "":
		return target, nil, err
	case head == "": // The pull request has been merged or closed, which the leader finds out from the forge.
		unchanged := proto.CloneOf(known)
		unchanged.CheckedAgainst = tip
		return target, unchanged, nil
	}
	if err := m.obtain(ctx, src, head); err != nil {
		return target, nil, err
	}
	merged, err := m.merge(ctx, tip, head)
	if errors.Is(err, errConflict) {
		return target, nil, nil
	} else if err != nil {
		return target, nil, err
	}
	// People may add to a revert that the controllers know of. Any other could be anybody's, and must do just what ours would.
	found, err := m.describeProposal(ctx, job, tip, head)
	if err != nil || found == nil || found.Commit != known.Commit && merged != tree {
		return target, nil, err
	}
	return target, found, nil
}

// describeProposal finds the culprit's revert among the commits that head would add to tip. It returns nil if there is none.
func (m *mirror) describeProposal(ctx context.Context, job *api.RevertJob, tip, head string) (*api.Proposal, error) {
	commits, err := m.log(ctx, head, "^"+tip)
	for _, c := range commits {
		if reverts := revertedIn(c.body); slices.Contains(reverts, job.Culprit.Commit) {
			return &api.Proposal{Branch: job.Proposal.Branch, Commit: c.Id, Message: fleet.Clip(c.body, fleet.MaxRevertMessageBytes), Reverts: reverts, CheckedAgainst: tip}, nil
		}
	}
	return nil, err
}
