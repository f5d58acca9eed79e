# K17. A comparison that looks far back bars the fix (also M20)

Found by a tester (a model), in "connectors".

## How it showed

A recording rule of 30 minutes showed a bad build's figures for its fix.

## Cause

Only ranges in the query were read.

## Fix

A duration at the end of a series' name counts as a range, so `apply` asks for `looks_back`. A rule or a command that shows none remains. In one history it looks back an hour and the fix is sound, in the other a minute and the fix is bad, and every answer is the same.

## Cost

Such files need `looks_back` when they are next applied.

## Test

`TestARangeInTheNameOfARuleCounts` in internal/fleet.

## Later

`knownbugs/run K17` shows what remains.
