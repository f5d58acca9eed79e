# TR120. An operator's hold puts off the reverts of later commits, and `where` denied it

Found by a tester (a model), in "train-fixes-2", as a result without an explanation.

## How it showed

In `busy-branch.py`, with `revert_after: 60s`, two of four bad commits were still only held after 330 s. `where` said of each that it would be reverted a minute after it first failed.

## Cause

Those two came after a commit that an operator held, and so were tried without it. A commit that loses without an earlier one may only need that, so it is neither named nor reverted. Nothing said so.
The first guess was a cycle among the rounds that try two held commits together. The builders' logs showed only the ordinary rounds, ever further apart.

## Fix

`where` now names the earlier commit, and what ends the wait. The manual has the rule.

## Why the wait stays

In one history the commit is bad. In the other it calls a function that the held commit adds. Every tree without the held commit gives the same result in both, and only the first may be reverted.
A tree with it would tell them apart, but would run code that an operator has ordered to stay out. Meanwhile later commits ship, so only the branch stays broken. `knownbugs/run TR120` shows the wait.

## Test

`TestWhereSaysThatARevertWaitsForAnEarlierHold` in internal/control/rollout, which also shows that the revert comes once the hold ends.
