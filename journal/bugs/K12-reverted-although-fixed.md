# K12, M6. A commit is reverted although its fix is on the branch

Narrowed. Found by a reader of the journal (a model).

## How it showed

In the leader's tests, `x`, `y` and `z` work only together. `x` was reverted if a bad commit lay among them, and also if an outage failed both sides of the round that had all three.

## Cause

The one round of the whole branch had the bad commit too. And it counted as tried whenever its suspect's side failed, whatever the control did.

## Fix

A whole round counts only if it is lost. If three to five other commits are held, it is repeated without each in turn (`judge/whole.go`). The place in that series follows from the last round, so nothing more is stored.
We first also let a later commit's whole round lack earlier culprits. That was needless: no commit is named while it lacks an earlier one that is still on the branch.

## Cost

A revert takes one more round for each other held commit, if there are three to five. No train waits for it. Without that bound, the first of 30 bad commits was not reverted in 15 minutes.

## What is left

- Two bad commits among those that need each other, or more than six held commits. To cover any number takes a round for every subset.
- A fix that comes late. At the moment of a revert, the newest commit is untried. In one history it is the fix, and in the other it is not. On a busy branch there always is such a commit, so to wait for it is never to revert.
- An outage that fails only the trees with the fix, twice. That is [X73](X73-an-outage-that-only-the-suspect-feels.md)'s pair.

## Tests

`TestABadCommitDoesNotHideThatThreeOthersWorkTogether`, `TestAnOutageDoesNotUseUpTheRoundOfTheWholeBranch`, and `knownbugs/run K12`.

## A further narrowing: the revert follows its round

On a busy branch two kinds of late fix were missed that a round could have reached.

- Only the oldest four commits that touched the culprit's files were waited for. Builders now report the newest, so each such commit calls for another round. A file that everybody changes now puts the revert off until they pause, while the commit stays held.
- A revert that was held up, as by an earlier culprit's, was pushed on the strength of a round from long before. Once the branch has moved on for two minutes, or for the time of a build, it now takes another round.

No commit is reverted while a rollout has it, either. The tests are `TestEachNewCommitThatTouchesACulpritsFilesPutsItsRevertOff` and `TestARevertThatWasHeldUpTakesAnotherRoundOnABusyBranch`.

## A fix in other files during the last round: tried, and failed

We built the only rule that prevents it: push a revert only onto a tip that its last round has reached, however busy the branch is. In the leader's tests, with builds that take no time, a bake of 5 s and a commit every 3 s:

| Rule | The true culprit |
|---|---|
| As it is | was reverted after 109 s, and five lost rounds. |
| Only onto a tried tip | was not reverted in 20 minutes, after 66 lost rounds. |

So that rule ends unattended reverts on a busy branch, and it was not kept. At the moment of the push, the newest commit is the fix in one history and is not in the other, and nothing has yet run that tells them apart.

What is left to try is a repair. One more round after the revert could compare its parent with it, and land the commit again if the parent passes. That needs rounds for a commit that has left the line, and was not built.
Meanwhile no host is affected, since the commit was held, and its author is told of the revert.
