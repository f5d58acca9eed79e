# TN16. One run without a result switches the canaries off

Found by a tester (a model), under faults.

## How it showed

The stores were paused for 80 s. For the next ten minutes every commit went to the waves untried, and one that crashed at its start reached other hosts.

## Cause

A group rested for ten minutes after one timeout, whatever the cause, and the train took resting for dead.

## Fix

A stuck canary is passed over only in favour of others. It counts as dead after four such runs in a row, keeps trying even then, and is alive again once it fetches a build: see [stuck canaries](../stuck-canaries.md).

## Cost

If all canaries are stuck for good, the train waits for four timeouts in place of one. That took nine minutes in the leader's tests.

## Test

`TestOneRunWithoutAResultDoesNotSwitchTheCanariesOff` and `TestCanariesThatCountAsDeadGateTheTrainAgainOnceTheyFetch`.
