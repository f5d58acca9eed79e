# T20. Without canaries a second culprit was never named

Partly fixed: `status` and `where` no longer mislead, but under `on_culprit: wait` the second culprit is still not named.

## How it showed

With `on_culprit: wait`, two commits that crash were merged among sound ones, and a person reverted the first. The revert failed too, and `status` asked for a fix to a sound commit.
`where` said that the second culprit would ship by itself.

## Cause

The commits in between were built without the first culprit. Under `wait` the commits of those builds are not pushed, so they are not allowed to ship, and without canaries a rollout is the only test.

## Fix

`status` gives the range of commits in which the fault may have begun, and `where` says of each that it may be the cause.

## What is left

Take the branch `first, a, b, revert of first`. In one history the second culprit is `a`, and in the other it is `b`. In both, all four commits build, and all four crash on hosts. So only a build whose
source is not in the repository can tell them apart, and SERVICE-FILE.md promises that such a build never ships. Canaries or `on_culprit: revert` give Fleetwave the means.

## Cost

None.

## Tests

`TestWithoutCanariesTheCandidatesForASecondCulpritAreShownAndNoUnpushedBuildShips`.

## Attacked

The first fix let those builds ship during the search, and changed the promise to allow it. Hosts could then be left on a program whose source nobody could fetch, which is worse than a missing name.
It was undone, and its test was replaced by the one above.
A third person read the replacement. It holds the original promise, and no longer demands the name, which is the part that is left.
