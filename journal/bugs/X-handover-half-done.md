# X-handover. A hand-over of run.data that stopped half way left files with the wrong user

## How it showed

Found by reading, and then shown by a test. A change of `run.user` stopped half way through the folder, and was rolled back. The former user's program then could not open some of its files.

## Cause

Only the folder's own owner was looked at, and that is changed last.

## Fix

A link in the folder, which belongs to root, names the new user until the hand-over is complete. A start that finds it first gives that user's files back to the folder's owner.

## Cost

One sync for each change of user. If the disk is too full for the link, the hand-over goes on without it.

## Tests

`TestAHandOverThatStoppedHalfWayIsUndoneByARollback`.

## Attacked

Somebody else read the fix, and ran its test. Nothing broke.
