# O6. A revert took out a commit's work without naming it

## How it showed

A commit conflicted with the culprit's revert, and somebody had reverted a part of it with git's usual message. Fleetwave's revert deleted the rest, and did not
name the commit or its author.

## Cause

A commit counted as gone because a later message said so.

## Fix

It counts as gone only if undoing it again, in the commit that says so, changes no file.

## Cost

By reasoning, one more merge for each conflicting commit that a later one says it reverts.

## Tests

`builder.TestARevertNamesACommitOfWhichAnythingIsLeft`.

## Attacked

The reproduction was run again, and the rule was read against a commit that is landed again, and a revert that a merge resolves away. It held.
It held in 150 random histories with whole, partial and amended reverts, reverts of reverts, and merges that bring a revert in or resolve it away: each file that Fleetwave's revert changed was the work of a commit that it named.
