# X-innocent. A sound secret was rejected with something else, and `apply` then refused every file

## How it showed

In seeds 9405 and 9406 of `chaos --mixed`, `apply` answered "version N of secret password was rejected, and no good release has another" for good. Nothing was wrong with either secret.

## Cause

- In 9406 only two bad files had used the secret. Changes that fail together get a try each, and are rejected at their next failure. But a secret that the stable release
  does not use can have no try by itself, so the second bad file took it along.
- In 9405 the secret was held, and went out with the first file that named it. Its change still waited, so the next build seemed to bring it. The rollback of that build rejected the version that all hosts went back to.

## Fix

A version that the stable release has is not rejected. Nor does a verdict on several changes reject a secret that cannot be tried by itself (`rejectChanges` in `state/settings.go`).

## Cost

By reasoning: if such a new secret is itself bad, each file that names it is rejected in its place, until the secret is set again.

## Tests

`state.TestBadFilesDoNotTakeASecretWithThemThatOnlyTheyUse` and `state.TestARollbackDoesNotRejectTheSecretThatHostsReturnTo`, which fail without the fix.

## Attacked

Both tests fail without the fix, and it stays as it is. The state machine was given 12,000 random stories of 14 steps in one stage: sound and bad secrets, held or not, files that name them, builds, and rollbacks.
In none was a sound secret rejected before a rollback, did the stable release have a rejected version, or did the tries fail to end. Without the fix, the first two showed within 3,000 stories.
Verdicts in later stages were only read. Entries of version 0.1.0 are applied by `control/legacy`, so they replay as before.
