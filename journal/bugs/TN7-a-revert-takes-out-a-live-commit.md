# TN7. A revert takes out a live commit

Found by a tester (a model), in plain use.

## How it showed

A commit that had shipped without the culprit was reverted with it.

## Cause

Builds undo what they lack from the tip. If the culprit had a dependant, its revert instead replayed the later commits, and took out each that conflicted at its own step.

## Fix

A revert first undoes the culprit and its known dependants from the tip, as builds do. It replays only if that conflicts. The job names the live commits, and a revert that would take one out is refused.

The first version passed over a dependant that had been reverted, even if that revert was taken out too, and so brought the dependant back. Random histories found that, at seed 79.

## Cost

The field `RevertJob.live`.

## Test

`TestARevertKeepsWhatHasShippedWithoutTheCulprit` and `TestNoRevertTakesOutALiveCommit`.
