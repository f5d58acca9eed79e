# T20. Without canaries a second culprit was never named

## How it showed

With `on_culprit: wait`, two commits that crash were merged among sound ones, and a person reverted the first. The revert failed too, and `status` asked for a fix to a sound commit.

## Cause

The commits in between were built without the first culprit. Under `wait` the commits of those builds are not pushed, so they were not allowed to ship, and without canaries a rollout is the only test.

## Fix

Under `wait`, such a build may ship once a later commit has failed in a wave, so that the train can search among them. Nothing else has changed: while the revert may yet pass it goes first, and
where Fleetwave may push, a build whose push was refused still never ships.

## Cost

Under `wait`, hosts can run a build whose commit is not in the repository. Its release names a commit of the branch and the reverted commits that it leaves out, which determine its source.

## Tests

`TestWithoutCanariesASecondCulpritIsNamedOnceAPersonHasRevertedTheFirst`.
