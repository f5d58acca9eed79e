# S13. Somebody else's commit was taken for the proposed revert

## How it showed

Somebody pushed two commits to the proposal's branch: a "revert" that also added a file, and one that removed the file. The builder reported the first as the
proposal. After a force push back to it, the leader would have had it merged.

## Cause

The builder checked the tree of the branch's head, and reported another commit.

## Fix

The commit that is reported is the one that is checked. It must be the only one that it adds to the service's branch, and have the tree of Fleetwave's own revert.

## Cost

By reasoning, a few more git commands when a proposal's branch has changed.

## Tests

`builder.TestTheCommitOfAProposalHasNothingButTheRevert`.

## Attacked

Three more reverts of a stranger's were taken for the proposal: a criss-cross merge that also undid a sound commit, one that claimed to revert a commit which it left, and one outside
`source.paths`. The commit must now meet the branch in one place, and have the files and name the commits of the revert that Fleetwave itself would push:
`builder.TestSomebodysRevertIsTheProposalOnlyIfFleetwaveWouldHaveMadeIt`.
A third person put a merge with any files beneath a true revert, which a fast-forward would have had built. The commit of a proposal may now bring no merge with it. That test has the case.
