# Trees for a team's own CI

## The problem

A hold ships a tree that is not on the branch, and a conviction needs new builds of both sides. A team's own CI builds only what is pushed. So since [holds](holding-commits.md), its commits were
never reverted, although 0.1.1 had reverted them.

## The design

A builder does such a job by pushing a new commit for each of its trees, as a branch under `fleetwave/trees/`. CI publishes those like any commit, and the last result finishes the job as if the builder had reported it.
The judge needs no new case. Only the head's tree, the rounds and a search's trees are pushed, since each costs the team a pipeline.

The hard part is a CI that ignores those branches, as the manual's own example did.

| Option | Why not |
|---|---|
| Hold at once, and stop after `source.timeout` | Every existing user's first bad commit would keep its fix waiting for 20 minutes. |
| A key that says that CI builds them | It can be wrong, with the same wait. |
| Let the third round be the test | While it waits, a commit that an outage has failed cannot pass. |
| **Push the failed commit's own tree, and hold nothing until some tree has been published** | Chosen. Nobody waits for it. The first bad commit costs one more pipeline. |

If CI later lets a job's time run out and has answered no newer one, holding stops, and the held commits go back into the line. Losses on old builds do not count towards a conviction.

`publish.txtar` plays the hold and the revert. The way back has no test on real processes, and no real forge has built these branches.
