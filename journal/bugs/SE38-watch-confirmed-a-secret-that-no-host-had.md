# SE38. `watch --revision` confirmed a secret that no host had

Found by a tester (a model), in "settings".

## How it showed

A secret was held, and a later setting rolled out. The watch of the secret's revision exited with 0.

## Cause

Any release with a higher revision was taken to have the change.

## Fix

A rollout records the revisions that it brings, and the watch follows only one that has its own.

## Cost

A revision that was replaced before it went out gives exit code 5. A rollout has one more field.

## Tests

`state.TestARolloutListsOnlyTheRevisionsThatItBrings`.
