# X-unreverted. A revert that kept failing was only logged

## How it showed

While a builder could not push, `where` said "is being reverted" for ever, and `status` listed no problem.

## Cause

Only a refusal by the repository was reported to the controllers.

## Fix

A builder reports a failed revert as it does a build that it lets go. From the second in a row it shows in `where`, `status` and `doctor`, for as long as the revert is wanted.

## Cost

`ClaimCommitRequest` has a new field, which a leader of 0.1.0 ignores.

## Tests

The script `revert-git-outage`, which has one more check.

## Attacked

It was only read. A builder's count goes on from one culprit to the next unless a revert succeeds in between, so the next one's failure can show one try early. A revert that the controllers themselves keep refusing is not shown.
