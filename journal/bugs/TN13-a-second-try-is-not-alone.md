# TN13. A round's second try is not alone

Found by a tester (a model), in plain use.

## How it showed

A sound commit whose tests open a fixed port was held and reverted.

## Cause

The second try took one of the builder's slots, and another job took the other, and the port.

## Fix

Every second try takes all of the builder's slots, including the one that another builder makes. See [unclear failures](../unclear-failures.md).

## Cost

A second try waits for the builder's other jobs to end, and the builder takes no job meanwhile.

## Test

`TestASecondTryWaitsForTheBuildersOtherJobs`.
