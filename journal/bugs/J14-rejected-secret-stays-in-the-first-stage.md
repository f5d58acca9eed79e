# J14. A rejected secret stayed in the first stage, and shipped with every later build

## How it showed

A new password and then a return to an earlier build passed the first stage. The password failed in the last stage and was rejected, but the
second release stayed stable with it.

## Cause

A withdrawal spared every release that went back to an older build, even if the fault was in the settings.

## Fix

`fault.covers` also takes each release that has one of the rejected changes, whatever its build. That holds for an operator's rollback too,
which rejects the build and the settings together. The older build is not barred, and its commits go out again.

## Cost

One more rollout for a revert that was withdrawn with the settings.

## Tests

`state.TestARejectedSecretLeavesEveryStage`, and the stories with the setting `y` in `state.TestAWithdrawalLeavesEachStageOnItsNewestReleaseWithoutTheFault`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git.
