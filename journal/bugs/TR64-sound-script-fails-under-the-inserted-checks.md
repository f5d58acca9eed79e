# TR64. A sound script fails under the inserted checks

Found by a tester (a model), in "train-fixes".

## How it showed

A server that `xargs kill` had ended failed the build. Aliases and `$_` no longer worked. The fix of K10 brought this.

## Cause

Only the shell's own `kill` was noticed, and the checks changed `$_`.

## Fix

In a script that kills anything, no job fails by SIGTERM or SIGKILL. Aliases are expanded, and the checks pass `$_` on.

## Cost

In such a script, a background test that the kernel kills goes unseen.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
