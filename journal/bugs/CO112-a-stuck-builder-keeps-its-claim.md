# CO112. A builder whose disk hangs keeps its claim

Found by a tester (a model).

## How it showed

With that disk frozen, the commit was never built, although another builder was idle.

## Cause

Extending a claim needed no disk, and no timeout ends a call that hangs in the kernel.

## Fix

During a job the builder writes to its folder every 5 s. If that hangs for a minute, it stops extending and claiming. A limit on a claim's age would have to exceed two `source.timeout`s, which is 40 minutes by default.

## Cost

A sound build is given up if one sync takes a minute.

## Test

`TestABuilderWhoseDiskHangsLetsItsCommitGoAndTakesNoOther` in internal/builder.
