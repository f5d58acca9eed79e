# HF5. A squashed hotfix cannot be built

Found by a tester (a model), in plain use.

## How it showed

A fix was made on one of Fleetwave's commits, and merged by a squash that quoted that commit's message. The squash never built, or it built with commits cut from its history. The fix of LD1 had brought this in.

## Cause

The builder believed the line `Fleetwave-Stands-For` in any commit, and grafted the squash onto the commit that it named.

## Fix

The line counts only if Fleetwave is the committer. The author would not do, since a rebase keeps that. A graft that changes nothing is skipped.

## Cost

One `git log` for a commit that has the line.

## Test

`TestACommitThatQuotesOneOfFleetwavesKeepsItsHistory`.
