# UW7. The build log of a hotfix or a tryout cannot be read

Found by a tester (a model), in ordinary use.

## How it showed

Only the last 1,500 bytes of such a failure were shown, and `logs build` found no log.

## Cause

Builders opened no log for those jobs, and the controllers did not look among hotfixes for a commit.

## Fix

Both jobs write a log under their commit, and `logs build` also asks for hotfixes. `where` still knows only commits of the branch and of tryouts.

## Cost

A tryout of a commit that is on the branch replaces that commit's log.

## Test

`hotfix.txtar`, and the regression script UW7, which has a case for tryouts.
