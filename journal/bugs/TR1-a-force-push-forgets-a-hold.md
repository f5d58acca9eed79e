# TR1. A force push forgets a hold

Found by a tester (a model), in "trains".

## How it showed

X was held. A force push took the branch back to X, or dropped X and put it back. X went to every host.

## Cause

The order was on the commit's record, and a force push makes a new record.

## Fix

A service keeps the orders of dropped commits, apart from the commits, which it forgets in time. A new commit inherits one if it has the dropped one's id, has merged it, has its author and subject, or
if the builder finds that its files are the first to have that change again. That covers a rebase, an amendment, a rewording and a squash. Freeing or reverting the heir ends the old order, and a dropped commit can be freed.

Ids alone miss every rebase. `git patch-id` misses a squash, and would cost a process for every commit. A subject that the author has also used for a commit that is not held counts for nothing, or a bot's commits would all be held.

A commit whose id, subject and lines have all changed cannot be told from a new one, and is not held. Nor is a reworded one whose original neither the builder nor the repository has any more.

## Cost

New fields in the record and in the reports of builders. While a held commit is off the branch, each new commit takes about five more git commands. A held commit that is mended by an amendment must still be freed.

## Test

`TestAHoldFollowsItsChangeThroughForcePushes` in internal/control/state. `TestAHeldChangeIsRecognisedInASquash` in internal/builder.
