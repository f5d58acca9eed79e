# TR18. On a busy branch the doubt about a force push never ends

Found by a tester (a model), in "trains".

## How it showed

A builder without the pruned head saw no commit for 105 s.

## Cause

Each new tip began the 30 s again.

## Fix

They are timed by the missing head.

## Cost

None.

## Test

`TestTheDoubtAboutAPrunedHeadEndsOnABusyBranch` in internal/builder.
