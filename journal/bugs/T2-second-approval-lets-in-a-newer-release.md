# T2. A second `approve --commit X` let in a newer release that nobody had approved

## How it showed

The second command said "Approved", and the release behind X went to the last stage.

## Cause

The order took the oldest release without an approval that contained the commit, and every later release does.

## Fix

A commit names only the release that was made to ship it. If that is approved, is through, or has been replaced at a full gate, the order is
refused and says that nothing was approved. New settings on the same commit are another release, and a repeated `approve --build`
does not approve those either.

## Cost

A repeated `approve --commit` exits with 4, as a repeated `approve --build` does. New settings on a build that the stage already has
are approved by a plain `approve`, or in the dashboard, and no longer by `--commit` or `--build`, as they could be in version 0.1.0.

## Tests

`rollout.TestAnApprovalOfACommitLetsInNoOtherRelease`.

## Attacked

For a while `approve --build` was allowed again for new settings on the build that a stage runs. A rerun of the order that had approved the build then approved settings that nobody had looked at,
which is this bug. The two uses cannot be told apart, so both are refused. The test had asserted the approval, and now asserts the refusal.
A third person read the changed test. It demands the refusal, and still that a plain `approve` takes the settings.
It held when `approve --build` and `approve --commit` were repeated at every step, before and during the rollout that they had approved, after a change of leader and after an abort.
