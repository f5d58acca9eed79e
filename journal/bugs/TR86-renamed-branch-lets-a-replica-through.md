# TR86. After a change to a branch with the same tip, a replica takes hosts back

Found by a tester (a model), in "gate-fixes".

## How it showed

`master` became `main`, and a lagging replica then dropped a live commit.

## Cause

TR45's flag lasted until the next commit.

## Fix

A builder that finds the same head on the new branch reports that, which ends it.

## Cost

One more entry in the log.

## Test

`TestAChangeOfBranchEndsIfTheTipIsTheSame` in internal/builder.
