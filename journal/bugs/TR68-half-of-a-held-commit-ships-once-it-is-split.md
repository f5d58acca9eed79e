# TR68. Half of a held commit ships once it is split

Found by a tester (a model), in "train-fixes".

## How it showed

Only the second part inherited the hold.

## Cause

The builder looked for the whole change.

## Fix

A commit also inherits it if it leaves any file as the held one did. A split within one file is still missed until its last part.

## Cost

Three more git commands for each new commit while a held one is off the branch.

## Test

`TestPartOfAHeldChangeIsRecognised` in internal/builder.

## A further form: a split within one file

The first half shipped. Only whole files were compared.

A commit inherits the hold if all of its lines are among those of the held change.

Cost: Two diffs for each shared file. Test: `TestASplitWithinAFileIsRecognisedButNotTheSameVersionNumber`.
