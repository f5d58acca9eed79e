# J6 = T6. One lost host made Fleetwave drop a new secret or setting for good

## How it showed

A host was away until the deadline of a new password's rollout. The password was rejected, though it had failed nowhere, and every later build
shipped with the old one.

## Cause

A deadline or a stall rejected the changes, because they go ahead of every commit and would otherwise have blocked the train.

## Fix

Only a verdict or an operator rejects a change. Otherwise it waits, and is tried again after the pause that a build would get: 5 s after a
deadline, and a minute and then five after a stall. Commits may leave during that pause, and take the change along.

## Cost

By reasoning: a change that one host can never run now stalls the rollouts that carry it, as such a commit does, until the host is repaired or
excluded, or the change is replaced or aborted. `status` and `doctor` name the host.

## Tests

`rollout.TestAChangeThatGetsNoAnswerIsTriedAgain` and `rollout.TestACommitDoesNotWaitForTheSecondTryOfAChange`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git.
