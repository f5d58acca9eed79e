# OR6. `approve --commit` approved a later release

Found by a tester (a model), in "orders".

## How it showed

A held commit was freed, and a repeated approval of the commit after it let it into the last stage. `approve --build` likewise approved held settings that had gone out with the same build (OR41).

## Cause

Any release whose newest commit was the named one matched. A release counted as new settings only if the leader had started it.

## Fix

A commit names only the release that first shipped it, or one with the same build and settings. New settings are recognised by what differs.

## Cost

Any other release must be named by its build or its rollout.

## Tests

`state.TestAnApprovalOfACommitOrBuildIsNotForALaterRelease`.
