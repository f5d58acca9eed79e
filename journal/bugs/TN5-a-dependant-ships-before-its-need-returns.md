# TN5. A dependant ships before its reverted need is back

Found by a tester (a model), with real git.

## How it showed

A commit waited because its `Depends-On` named a reverted one. When that was landed again with `git revert`, the dependant shipped at once, in a tree from before the return.

## Cause

The judge asked whether the tip of the branch had the need, and not whether the tree did.

## Fix

To need a change is also to need the commit that brings it back (`judge/guard.go`). If that commit is the later one, the dependant stays out until a tree has it. Gates ask the same of a waiting release.

## Cost

None was measured. Only commits with `Depends-On` are looked at.

## Test

`TestANeedThatWasRevertedIsMetOnlyByTheCommitThatBringsItBack`, which has three orders of the commits, and a need inside a merge.
