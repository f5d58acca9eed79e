# SE39. `watch --revision` said "Rolled back" of a live secret

Found by a tester (a model), in "settings".

## How it showed

The secret had failed beside bad settings, and then succeeded by itself. The watch exited with 3.

## Cause

It reported the first try.

## Fix

It follows every try, and exits as the last one ends. The service lists the revisions that are to be tried again.

## Cost

The watch lasts as long as the tries do.

## Tests

`state.TestChangesThatFailTogetherAreListedAsToBeRetried`.
