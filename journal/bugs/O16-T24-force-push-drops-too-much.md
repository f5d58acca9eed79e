# O16 and T24. A force push dropped commits that were still on the branch

## How it showed

After a force push back to a `git pull` merge, or one whose old head the builder could not fetch, the whole history was called dropped.

## Cause

The builder worked the fork out from git alone. If it found none, or one that the controllers did not know, they dropped everything.

## Fix

The builder asks for the commits that the controllers have on the branch, and the fork is the newest that the tip contains. So the fork is also never a commit
that an earlier force push dropped, which would have given the next commit the wrong predecessor.

## Cost

One more call after a force push, and a new field in each of `GetServiceRequest` and `GetServiceResponse`. With a leader of 0.1.0 the builder guesses as before.

## Tests

`builder.TestAForcePushDropsOnlyWhatItTakesOffTheBranch`.

## Attacked

Both reproductions were run again. The test now also goes back to a commit that was dropped and merged in again. It held.
