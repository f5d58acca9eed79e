package world

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// An UntidyRepository is one whose branch has merge commits, and is now and then rewritten by a force push.
type UntidyRepository interface {
	Repository
	// Describe adds to a commit what it has merged, what it needs, and whether it is ignored.
	Describe(service string, commit *api.Commit)
	// Ancestry returns the line of first parents that ends in a commit, oldest first, even if that is no longer on the branch.
	Ancestry(service, commit string) []string
}

// changeSince says how a branch differs from what a leader with some head knows. It is nil if that head is newer than the
// builder's view of the branch, because another builder has been quicker.
// A tip that is no fast-forward is only reported, until an operator has accepted it or a commit under it.
func (b *builderNode) changeSince(record *state.Service, branch []string) *api.ObserveCommitsRequest {
	service, known := record.Name(), record.Head
	seen := &api.ObserveCommitsRequest{Service: service, After: known}
	shared := slices.Index(branch, known) + 1
	rewritten := shared == 0 && known != ""
	untidy, ok := b.repository.(UntidyRepository)
	if rewritten && (!ok || slices.Contains(untidy.Branch(service), known) || !slices.Contains(untidy.Branch(service), head(branch))) {
		return nil
	}
	wasDropped := func(id string) bool {
		return record.CommitByID(id) != nil && record.RemovedByForcePush(record.CommitByID(id))
	}
	if rewritten || slices.ContainsFunc(branch[shared:], wasDropped) {
		accepted := slices.Index(branch, record.AcceptedTip)
		if accepted < shared {
			seen.Doubted, seen.Tip = true, head(branch)
			return seen
		}
		branch = branch[:accepted+1]
	}
	if rewritten {
		// The head of a branch that has only been cut short is reported again, since the fleet may run a later commit.
		for former := untidy.Ancestry(service, known); shared < len(branch)-1 && branch[shared] == former[shared]; {
			shared++
		}
		seen.Rewritten, seen.Fork = true, head(branch[:shared])
	}
	seen.Commits = b.describe(service, branch[shared:])
	return seen
}
