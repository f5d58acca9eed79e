# CO16. `controllers` said that the leader had no vote

Found by a tester (a model), in "core".

## How it showed

A controller had a disk from when it was alone.

## Cause

The voters came from the highest term, which that controller kept raising.

## Fix

They come from the leader that most controllers follow or, with none, from the longest log.

## Cost

None.

## Tests

`cli.TestTheVotersAreNotTakenFromAControllerWithAnOldDisk`.
