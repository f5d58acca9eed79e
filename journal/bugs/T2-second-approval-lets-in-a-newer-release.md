# T2. A second `approve --commit X` let in a newer release that nobody had approved

## How it showed

The second command said "Approved", and the release behind X went to the last stage.

## Cause

The order took the oldest release without an approval that contained the commit, and every later release does.

## Fix

A commit names only the release that was made to ship it. If that is approved, is through, or has been replaced at a full gate, the order is
refused and says that nothing was approved. New settings on the same commit are another release, and a repeated `approve --build`
does not approve those while the release with that build is still at the gate.

## Cost

A repeated `approve --commit` exits with 4, as a repeated `approve --build` does. `--commit` no longer approves new settings on that commit.

## Tests

`rollout.TestAnApprovalOfACommitLetsInNoOtherRelease`.

## Attacked

The first fix took away `approve --build` for new settings on the build that a stage runs, which version 0.1.0 allowed. That is back: no other release has that build, so the order
can mean nothing else. A job that may be rerun should use `--commit` or `--key`. The test's last approval is now by build, after one more refusal by commit.
