package builder

import (
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A revert that is to be proposed goes to a branch of Fleetwave's own. A push there starts the pull request's checks afresh, and
// may dismiss its approvals, so what is there stays for as long as it can be merged.

// findProposal looks at a proposal's branch. It returns the proposal if that needs no push, and otherwise where to push.
//
// The commit of a proposal is always one that holds nothing but the revert, since the leader may have it merged. Once the branch has
// had such a commit, people may work on it, and a push never replaces what they have done.
func (m *mirror) findProposal(ctx context.Context, job *api.RevertJob, tip string) (pushTarget, *api.Proposal, error) {
	src, known := job.Service.Source, job.Proposal
	head, err := remoteBranch(ctx, m.dir, src, known.Branch)
	target := pushTarget{known.Branch, head}
	unchanged := proto.CloneOf(known)
	unchanged.CheckedAgainst = tip
	switch {
	case err != nil || head == "" && known.Commit == "":
		return target, nil, err
	case head == "": // The pull request has been merged or closed, which the leader finds out from the forge.
		return target, unchanged, nil
	}
	if err := m.obtain(ctx, src, head); err != nil {
		return target, nil, err
	}
	found, err := m.describeProposal(ctx, job, tip, head)
	if err != nil {
		return target, nil, err
	}
	switch genuine, err := m.isLoneRevert(ctx, job, tip, found.GetCommit()); {
	case err != nil:
		return target, nil, err
	case !genuine && known.Commit == "": // Somebody else has got to the branch first.
		return target, nil, nil
	case !genuine:
		found = unchanged
	}
	if _, err := m.merge(ctx, tip, head); !errors.Is(err, errConflict) {
		return target, found, err
	}
	if replaceable, err := m.onlyReverts(ctx, job, tip, head); err != nil || replaceable {
		return target, nil, err
	}
	return target, nil, refuse("%s has come to conflict with %s, and has somebody's work, which a new revert would replace: "+
		"resolve the conflict there and merge it, or merge a fix", known.Branch, src.Branch)
}

// isLoneRevert is onlyReverts for a commit that brings no merge with it. A merge can have any files, and would be built after a fast-forward.
func (m *mirror) isLoneRevert(ctx context.Context, job *api.RevertJob, tip, id string) (bool, error) {
	if id != "" && id != job.Proposal.Commit {
		if merges, err := m.log(ctx, "--merges", id, "^"+tip); err != nil || len(merges) > 0 {
			return false, err
		}
	}
	return m.onlyReverts(ctx, job, tip, id)
}

// onlyReverts reports whether a commit, which may be "", adds nothing to the service's branch but the revert that Fleetwave would
// have made where the two last met.
func (m *mirror) onlyReverts(ctx context.Context, job *api.RevertJob, tip, id string) (bool, error) {
	if id == "" || id == job.Proposal.Commit {
		return id != "", nil
	}
	added, err := m.log(ctx, "--no-merges", id, "^"+tip)
	if err != nil || len(added) != 1 {
		return false, err
	}
	if contained, err := m.contains(ctx, id, job.Culprit.Commit); !contained {
		return false, err
	}
	// If they met in two places, the commit may be a revert of one that also undoes the other.
	base, err := m.git(ctx, "merge-base", "--all", tip, id)
	if err != nil || strings.Contains(base, "\n") {
		return false, err
	}
	own, err := m.ownRevert(ctx, job, base)
	if _, refused := errors.AsType[refusal](err); refused {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if !slices.Equal(revertedIn(added[0].body), revertedIn(own.body)) {
		return false, nil
	}
	return m.sameFiles(ctx, id, own.Id)
}

// ownRevert makes the revert that Fleetwave would have pushed when the branch was at a commit.
func (m *mirror) ownRevert(ctx context.Context, job *api.RevertJob, tip string) (commit, error) {
	later, err := m.commitsAfter(ctx, job, tip)
	if err != nil {
		return commit{}, err
	}
	tree, undone, err := m.undoCulprit(ctx, job, later, tip)
	if err != nil {
		return commit{}, err
	}
	id, err := m.commitRevert(ctx, job, undone, tip, tree)
	if err != nil {
		return commit{}, err
	}
	made, err := m.log(ctx, "-1", id)
	if err != nil {
		return commit{}, err
	}
	return made[0], nil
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
