# CO86. Holding a rebased commit takes a live change off the hosts

Found by a tester (a model), in "core-3".

## How it showed

The next release lacked it.

## Cause

Only the floor recorded that it was live, and a hold lowers that.

## Fix

The commit is marked. Later ones wait for it, and the floor stays. One that was reworded too is not recognised.

## Cost

None.

## Test

`TestHoldingARebasedLiveCommitTakesItOffNoHost` in internal/control/state.

## Later

If a force push drops a live commit that no new one can be matched with, all of its commits are now marked. Holding any of those makes the later ones wait. Test: `TestHoldingARewordedLiveCommitTakesItOffNoHost`.
