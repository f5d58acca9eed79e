# TR45. A change of branch is taken for a lagging replica

Found by a tester (a model), in "trains".

## How it showed

Hosts never followed a branch that was cut before a live revert.

## Cause

The builder did not know that the branch had changed.

## Fix

The service records that until the next report of commits. Such a tip may drop live commits, after the usual 30 s.

## Cost

One stored flag.

## Test

`TestAnEarlierTipNeverDropsALiveCommit` in internal/builder.
