# UW5. A new `source.output` never reaches the hosts

Found by a tester (a model), in ordinary use.

## How it showed

A data service was pointed at another folder. `status` said idle, and hosts kept the former files until somebody happened to commit.

## Cause

A change under `source` had only the waiting commits built again.

## Fix

After a change of `output` or `platform`, the commit that hosts have or are getting is built again, and ships like a new one. It is not put on trial if that fails, since only the file has changed. Nothing ships again under `run.once`, or if an operator has gone back from a later commit.

## Cost

Such a change now causes a rollout. A change to `build` alone still waits for the next commit, as the manual says.

## Test

`TestANewOutputShipsOnceWithoutANewCommit` and `TestALiveCommitIsNotBlamedForAnOutputThatItLacks`.
