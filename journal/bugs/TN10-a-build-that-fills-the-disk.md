# TN10. A build that fills the builder's disk stops the train

Found by a tester (a model), in plain use.

## How it showed

A test that logged without end was tried on one builder after another. Its commit was never a suspect, so no later one shipped.

## Cause

Every failure with a full disk counted as the builder's own, and was not reported.

## Fix

It is reported as unclear. In a round, the control's output is removed, the suspect is built alone, and then the control. See [unclear failures](../unclear-failures.md).

## Cost

Such a round takes two more builds, with the builder to themselves.

## Test

`TestAFullDiskCountsOnlyAgainstTheBuildThatFillsIt`.
