# TN4. A new `in_order` misses a held commit that has been overtaken

Found by a tester (a model), with real git.

## How it showed

A migration was held, and another commit shipped around it. After `in_order` was added, the next migration shipped before it all the same.

## Cause

Only the queue was marked, and an overtaken commit lies before it. The judge did not look at the mark of such a commit either.

## Fix

Every commit that has yet to ship is marked. If an operator holds it, later trees wait. If it has lost a round, later trees have it again, since any of them may be its fix.

## Cost

Which files a commit changes is not known to the controllers, so any held commit stops the train after such a change.

## Test

`TestANewInOrderCoversACommitThatHasBeenOvertaken` and `TestUnderANewInOrderAnOvertakenCulpritShipsWithItsFixAndNothingBefore`.
