# TR140. Many bad commits that returned at once stopped the train

Found by a tester (a model), in "train-fixes-3", under load.

## How it showed

After `apply` of a new `verify`, with many commits held, `status` waited for the head to be built, and nothing shipped any more.

## Cause

A new source gives every held commit another try, so all return in one tree. Each failure of that tree makes one more of them a suspect. The suspects' rounds had the other bad commits in their control, so they showed nothing,
and were repeated ahead of the very tree that would have found the next. And a commit kept only eight results, so a longer search forgot its beginning.
The first guess was the fix of CN181, but the test fails without that too.

## Fix

Such a round now waits behind the line's trees, and a commit keeps two more results for each that is left out. Neither was enough alone.

## What is left

The commits are still found one after another. With one builder and builds of a second, the test takes under four minutes with nine held commits, and under 14 with twenty. Slower builds can so miss the 30 minutes, as in [M3](../../test/knownbugs/M3).

## Test

`TestTheTrainGoesOnIfManyBadCommitsReturnAtOnce` in internal/control/rollout. The tester withdrew the find: it showed twice on overloaded cores, had moved on by the end of those runs, and did not repeat in 14 more. So the stall is shown only by this test.
