# GE22. A hold between a restore and `keep` was ignored

Found by a tester (a model), with `explore --days --seed 4030123`.

## How it showed

A commit had shipped after the backup. A hold of it after the restore was confirmed, and the next train brought it to every host.

## Cause

`keep` recorded the lost success, and a commit that has shipped is not held.

## Fix

`hold` is refused until `keep`. The refusal advises a freeze first, so that nothing sets out between `keep` and the hold.

## Test

`TestNoCommitIsHeldWhileItMayHaveShipped` in internal/control/state.
