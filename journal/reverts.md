# Reverting a culprit

## The problem

Every commit after a bad one contains its fault, so nothing ships until a person merges a fix. In a model of Corvane's day with
fixes after five minutes, no policy can bring the slowest 1% of commits under 1,120 s without reverts, and with them the bound is
190 s. But a push cannot be taken back, and the controllers that decide on it and the builders that make it may fail at any step.

## Exactly once

| Option | Why not, or why |
|---|---|
| Log "pushing", push, log "pushed" | After a crash between the last two, the log cannot say whether the push happened. Somebody must look at the branch anyway. |
| A lease for one builder | A frozen builder outlives any lease, and git knows nothing of ours. |
| **The branch is the record** | A builder looks for a revert between the culprit and the tip, and pushes a child of that very tip. Git accepts one such push. Claims only save work. |

A push without force is not quite a compare-and-swap. If somebody has just wound the branch back, for example to remove a secret, a
child of the old tip is still a fast-forward, and would restore what they removed. `--force-with-lease` closes that gap, but we
wanted no form of force in the command. So a `pre-push` hook refuses unless the remote is at the expected commit.

The controllers learn of a revert as they learn of any commit, from the lines `This reverts commit SHA.` So a person's revert
counts too, and the webhook is queued by the same log entry that records the commit.

`explore` has seeds in which two builders race, pushes take up to 8 s, and a builder dies after three pushes in ten. The planted
bug `revert-twice` removes the look at the branch. A stolen relay there claims that sound builds fail, and `believe-the-relay`
shows that only the hosts' own proofs stop it from having them reverted.

## What goes with the culprit

Reverting every later commit that touches the same files is simple, but in a repository with one busy file it takes out everything.
We first try the culprit alone. If that conflicts, we start from the commit before it and repeat each later commit; those that no
longer apply are reverted too. That is linear in the number of commits, and finds chains of conflicts.

It is all done with `git merge-tree` in the builder's mirror. A checkout would have allowed `git revert`, but builds can leave hooks
and settings there, and the push has a credential.

"The commit before" is the one that the controllers saw before, and not the first parent. After a careless `git pull` the first
parent is the developer's own commit, and `git revert -m 1` would undo everybody else's.

## The commits in between

They failed, or will fail, because of the culprit, which hides any fault of their own. We considered a second list of trial builds
beside the commits. Instead the commit's own record is sent back to the builders with a list of what to leave out, and reverted
commits are skipped when neighbours are looked for. Building, canary runs and blame then need no new case. The one new rule is that
such a commit is not shippable. The last of them has the same tree as the revert, and so usually the same build.

A commit that conflicts with leaving the others out gets neither a build nor a failure. As a failure it would have been blamed.

While a revert is pending, the train takes nothing that contains the culprit. That lasts about a second, and otherwise the train
would spend a whole rollout on a build that is known to be bad.

In the simulated `bad-day` (one seed, with canaries) all six culprits and the one conflicting commit were reverted, and the time from
merge to success had a median of 30.3 s and a 99th percentile of 38.5 s.

## The limit

Corvane's peak has about 625 commits an hour, and so 9 or 10 culprits. The default of 30 is out of reach of chance, and still stops a
broken build tool from reverting a day's work. A culprit over the limit is not reverted later, since by then its author is on it.

## source.paths

An ignored commit could have taken its predecessor's build and shipped as usual, which needs no new state. But each would then cost a
rollout with all its bakes, and in a large repository most commits are ignored. So it is skipped as a reverted one is.
