# CN53. A freeze left a proposed revert set to merge itself

Found by a tester (a model), in "connectors".

## How it showed

The pull request kept auto-merge during the freeze.

## Cause

The leader only stopped asking.

## Fix

While the service is frozen, each poll turns auto-merge off. The first after the thaw turns it on.

## Cost

On Gitea, which does not show whether a merge is scheduled, one more call a minute. A forge may still merge in the second before it is told.

## Tests

`forge.TestAFreezeTurnsAutoMergeOffUntilTheThaw`.
