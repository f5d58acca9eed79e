# TN6. An ignored merge makes every later commit need a held one

Found by a tester (a model), in plain use.

## How it showed

Another team merged a branch with one of a held commit's edits. From then on nothing shipped.

## Cause

A merge that shares an edit with a held commit must be left out with it. An ignored merge is in no line, so it never was, and every later tree conflicted.

## Fix

For builds, a shared edit counts only within `paths`, and only in a merge that changes something there. A revert still respects every shared edit, since the branch is everybody's.

## Cost

None.

## Test

`TestAMergeThatIsIgnoredNeedsNoHeldCommit`.
