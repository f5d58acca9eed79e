# TN10. A build that fills the builder's disk stops the train

Found by a tester (a model), in plain use.

## How it showed

A test that logged without end was tried on one builder after another. Its commit was never a suspect, so no later one shipped.

## Cause

Every failure with a full disk counted as the builder's own, and was not reported.

## Fix

It is reported as unclear. In a round, the control's output is removed, the suspect is built alone, and then the control. See [unclear failures](../unclear-failures.md).

An output that no store has room for is reported in the same way, after 10 s. That needs it to be at least twice as large as the control's, or outside a round the last build's, and a store to have room for two of those.
To upload the control would show nothing, since the stores have it already. Stores that are simply full blame nobody.

## Cost

Such a round takes two more builds, with the builder to themselves. A store's receipt has two more fields.

## Test

`TestAFullDiskCountsOnlyAgainstTheBuildThatFillsIt`, `TestAnOutputIsTooLargeOnlyBesideASmallerControl` and `TestOnlyAnUnusuallyLargeBuildIsBlamedForALackOfRoom`.
