# Reverts in a chain

## The problem

A commit reaches the backend and then the frontend, so the only mixed state is a new backend under an old frontend. Its revert went in the same order, and so made the other mixed state, which is the one that `after` is there to prevent.

| Option | Why not, or why |
|---|---|
| Hold every such revert for a person | Reverts are everyday work, and the person could only do by hand what the third option does. |
| Turn it into a rollback of the chain | That bars a build, and takes away every commit since. |
| **Ship it from the chain's end** | Chosen. It passes through the same mixed state as the commit did. |

## The rule

It uses the same notes as the [usual order](order-between-services.md), with the roles swapped. It applies only if the reverted commit is live in the earlier service, and is on a later one's hosts or on its way there.
So a culprit's revert, which never takes out a live commit, is as it was.

- The later service does not wait for the revert.
- The earlier one waits for it, and for any revert before it that the later service has yet to ship. The manual had advised to revert the frontend's part first, but two reverts in one push used to race.
- Once the revert has begun to roll out in the earlier service, a later one that lacks the reverted commit may no longer take it.

"The commit is a revert" was the first guess at the condition, and is wrong for the revert of a revert. That brings a call and its use back, so it must go the usual way.

## What remains

The two directions can wait for each other. If the frontend cannot ship the revert without a later commit, and that commit also changes the backend, neither can go. No order is safe then, so both wait, and `where` names the rollback that ends it.

A revert whose commit the service has no record of goes the usual way. Most of those were made and undone within one merge.

A frontend can still meet an older backend in the other ways that [the manual](../docs/ORDER.md#limits) lists: a pinned or excluded host, a canary in a trial, a build shipped from a folder, or a follower with no release to go back to.
Nor does anything stop a rollback of the frontend to a release with a commit that the backend has since reverted.
