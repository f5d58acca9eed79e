# ME8. A fix with the same version number inherits a hold

Found by a tester (a model), in "mends".

## How it showed

A held commit was dropped. A fix raised the version to the same number, and was held.

## Cause

TR68's fix took one identical file for part of the held change.

## Fix

A file in which only numbers change counts only if the commit has nothing but lines of the held change.

## Cost

A held change of a number, split off and squashed with something else under a new subject, looks the same, and loses its hold.

## Test

`TestASplitWithinAFileIsRecognisedButNotTheSameVersionNumber` in internal/builder.
