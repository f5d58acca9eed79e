# SA2. A round freed a commit without running it where it had failed

Fixed. Found by a model that read the traces of slow reverts. That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

Two commits were held, each for a fault that shows in one region. A round of both ran only where the older had failed. It passed and freed the other, whose fault then went out.

## Cause

A round took its hosts from the regions of its own commit, although a pass frees every commit that has joined it.

## Fix

The suspect's side gets a host in a region of each such commit, from a further group if need be. If that is the control's only host, the sides run in turn. Freeing only the commits that were tried was weighed: a true fix would stay held while its culprit returned again and again.

## Cost

A round may wait for one more group, or take two bakes. That was not timed. No format or protocol changes.

## Tests

`rollout.TestARoundFreesNoCommitThatItHasNotRunWhereThatFailed` and `TestARoundGoesBeyondItsGroupToWhereAJoinedCommitFailed`.
