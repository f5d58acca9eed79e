# TR34. `where` counted no host for a dropped commit that all served

Found by a tester (a model), in "trains".

## How it showed

A force push dropped two live commits. The older was "live on 0 of 3 hosts".

## Cause

No dropped commit was taken for an ancestor.

## Fix

A dropped commit records the newest commit at that time, and is an ancestor of those up to it. Taking every run of dropped commits for one line would be wrong after two force pushes.

## Cost

The new field `dropped_after_seq`. Commits that were dropped before the upgrade lack it, and are counted as before.

## Tests

`rollout.TestADroppedCommitIsLiveUnderItsDescendantsAndNoOthers`.
