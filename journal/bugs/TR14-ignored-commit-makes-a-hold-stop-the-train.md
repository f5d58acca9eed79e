# TR14. An ignored commit makes a hold stop the train

Found by a tester (a model), in "trains".

## How it showed

A held and an ignored commit both edited NEWS, and every later commit waited.

## Cause

The held change was undone outside `paths` too, where it conflicted.

## Fix

After a conflict it is undone again, without the files outside `paths` that have been edited since.

## Cost

A few more calls of git, after a conflict only.

## Test

`TestAConflictOutsideThePathsMakesNoNeed` in internal/builder.
