# O5. A person's commits on a proposed revert were pushed away

## How it showed

Somebody added a commit to the pull request and rebased it. At the next commit on the branch a builder force-pushed a new revert. The same happened
after an amendment, a squash or a conflict, and the branch was deleted with their commits if a fix passed first.

## Cause

The revert was known by its id, which a rebase changes. A branch without that id was taken for an impostor's.

## Fix

Once a branch has had the revert, a builder replaces its head only if that holds nothing else: one commit, with the tree that Fleetwave would have made
where it left the service's branch. Other work is left alone while it merges. If it conflicts, the builder refuses, which `where`, `status` and the webhook
show. A second pull request was the other choice, and would have split the review. The leader deletes a branch only if it is still at the
revert, or at what was merged.

## Cost

A conflict in a pull request that a person has edited now waits for a person. Some branches under `fleetwave/` stay behind.

## Tests

`builder.TestAProposalThatPeopleHaveWorkedOnIsNeverPushedOver`, `builder.TestAProposalThatWasOnlyBroughtUpToDateIsReplacedIfItConflicts` and
`forge.TestABranchWithSomebodysCommitsOutlivesItsPullRequest`. `TestAPullRequestFollowsItsRevertAndIsClosedOnceThatIsNotWanted` now moves the branch when it
changes the revert, as a builder does.

## Attacked

A push to the branch before it had a pull request was still deleted with it. The leader now asks the forge where the branch is, at the cost of one call, and deletes it
only at the revert or at what was merged: `forge.TestABranchWithSomebodysCommitsStaysAlthoughItNeverHadAPullRequest`. The changed test was read, and is as strict.
