# J1. A freed commit that conflicts with a held one kept all others from returning

Fixed. Found by a model, in [a second reading](../holding-commits-second-reading.md). The fix comes from the work at 0a591e6a.

## How it showed

An operator held a commit before it was built, and freed it while git could not apply it without another held one. No freed commit returned.

## Cause

The conflict showed in a later tree, and was put down to nobody.

## Fix

The returning commits are halved until the first that conflicts is found. That one then needs what it conflicts with.

## Cost

Each halving takes a job of a builder. No format or protocol changes.

## Tests

`rollout.TestAFreedCommitThatConflictsWithAHeldOneLetsOthersReturn`, which was its reproduction in knownbugs.
