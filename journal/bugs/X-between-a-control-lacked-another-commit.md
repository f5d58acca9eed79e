# X-between. A suspect was convicted beside a control that lacked another commit too

## How it showed

In `explore --seed 92202888`, commit 4 was a suspect, 5 did not build, and 6 mended that. Commit 6 was built without 4, and lost a trial beside commit 3. It was bad, but the fault could as well have been in 5,
which had never run.

## Cause

A commit that is built without the suspects was compared with the last one before them. A fault in between was skipped even when it had been fixed, and so was not left out.

## Fix

Two such builds are compared only if what each leaves out shows that they differ by the one commit (`addsOnlyItself`). That replaces a special case for reverts.

## Cost

Such a commit has no trial, as it never had on a branch with no other suspect. A person finds out which of the two is at fault.

## Tests

`TestACommitThatMendsABuildIsNotComparedWithTheOneBeforeThat`. The seed passes.

## Attacked

This was only read, with ignored and dropped commits, a commit and its revert, and a commit that conflicts, each between the two builds. Nothing was found.

That such a commit stays unnamed breaks D39, and is [X31](X31-a-culprit-without-a-sound-parent.md).
