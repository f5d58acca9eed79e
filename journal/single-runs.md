# Running a program at most once

A migration must not run twice, and everything else in Fleetwave starts a program again when in doubt.

| Who remembers the start | Why not |
|---|---|
| The host, on its disk | A disk can be emptied, or restored from an image. |
| The log, by naming a host | That host's next agent cannot tell whether the last one used the permit. |
| The log, by naming a ticket that lives in one agent's memory | This is what was built. |

Each agent that holds the build offers a random ticket. The log picks one, and the goal names it. The agent forgets the ticket as it orders
the start. No later agent has it, so a crash can lose the run but never repeat it. The supervisor keeps the ended program until the rollout is
over, so an agent's restart alone loses nothing. Agents that predate `run.once` would restart the program, so they cannot read its permits.

- **The goal has no stable release and no fallback,** so a host that is cut off has nothing to start.
- **Neither a build nor a tree runs twice.** A commit with the same bytes, a rebuild with other bytes, and a change of settings all succeed without a run.
- **A failure waits for a person too.** It may have done half of its work, and the next commit's build would meet that half.
- **Any other ending leaves the outcome unknown:** the deadline, a rollback, a dead supervisor. The program is stopped, and `fleetwave resolve` says what follows.
- **A restored backup may lack a run.** Unless the relays' last goal shows that it does not, that is an unknown outcome as well.

## What a second reading found after a restore

- `resolve --done` covered all that had been built by then. A commit merged during the outage, or a build whose `ship` had just been refused, then succeeded without
  ever running, and later services went ahead. A commit that had run, and was not yet built again, ran twice. Now the goal names the newest commit that has had a run,
  and the order covers the commits up to that. Without such a commit it covers the builds that were known at `keep`, and those that the stores gave back.
- A goal from before the backup was taken to show that no run was lost. So was one with the same ticket and another result, which renewed a permit that had ended.
- `keep --build` made a build live with no run. It is refused.

If no relay or host has a goal, nothing tells a commit that ran from one that was merged later. At that time `--done` still covered every commit that had a build.

## Three suspicions, all true

Each was shown by a test before it was mended.

**Without a goal, `--done` guessed.** Let `a` and `b` have run, and `c` have been merged during the outage and built first. Then `c` counted as done, and the other two did not.
No rule can do better, since the history in which `c` ran too leaves the same records. So the order is refused until `--through COMMIT` says how far the runs got.
It also waits for that commit's build, or a later commit with the same bytes would run them. Where only CI builds, nobody can be asked for that build, and such a commit does run.
Nor are builds covered that were shipped by hand to a service with a branch. Those start again only if a person ships them again.

The first mend also refused `--done` until builders had reported the goal's commit again. A service that the backup lacks begins with the branch's tip, so that would never
have come. The record now keeps the commit, and the earlier ones count as run whenever they turn up.

**A backup from before `run.once`.** `keep` took the goal for that of a service with no release, and the migration ran again once its file was applied. Without the file
it would have run on every host. `keep` now asks for the present file first. Without a goal, or if the service is deleted while it waits for `keep`, any service gets an unknown run
on its record, which shows only if it comes to have `run.once`. That may ask a person a needless question, once.

**A command that exits with 0 and leaves processes.** The run was done, and those were killed at their work.

| Considered | Result |
|---|---|
| Fail at once | It still kills the work, and a script with `> >(tee log)` would fail now and then. |
| Wait for as long as they run | An agent that some tool has left would cost the whole deadline, and end as "unknown" with no cause. |
| Wait for one `drain`, with no signal, and then fail with the cause | Chosen. A container's init does the same. |

Only the command's own exit status is known. One that sends its work to the background, where that fails within the drain, still counts as done.

## A run on a host that was to be drained

The check from outside saw a migration start on a host 2.7 s after the order to drain it. The leader was new, and had yet to give that drain its turn, so the host still counted.
The run now goes to no host that is under such an order.

## No commit is skipped

All of the above is the set-aside version, 0a591e6a. A week's use found its worst fault: of three migrations in one push only the last ran, and all three were called shipped.
The train did what it always does, and took the newest commit. Commits that arrive singly hide that.

| Considered | Result |
|---|---|
| Say that the program must apply all pending migrations | Most tools do, but nothing would check it, and the project's own example did not. |
| Run every commit, and pass over one that does not build | Its migration may be in no later tree, and it would be called live. |
| Run every commit, and stop at one that cannot run until a person skips it | Chosen. |

The train takes the oldest waiting commit, and builders get the next four first. The floor, which exists to keep old commits from shipping, does not apply.

`--skip` is not `--done`. If a failed migration became live on the order, the backend would ship that commit before the fix had run. So a skipped commit stays in the queue until
the next run succeeds. A commit with the very bytes of a skipped one is skipped too, or it would be a retry that nobody had asked for.

The first version marked every waiting commit up to the resolved one. `explore` showed in 10 of 60 seeds that `--done` for a fix then turned the skipped commit before it into a done one, which became live by itself.
In 7 more that commit could not run, and could no longer be skipped. An order about a run now marks only its own commit.

The rules for a restore became smaller, since commits now take turns. `--done --through` marks the commits, each of which then has a rollout without a run, and that records its bytes.
So the order need not wait for builds, and the record needs no list of builds that lost runs may have had. It is never guessed from the hosts' goal, which only gives a hint.

The rollback of such a service is refused. It used to succeed and start nothing, which read as if the migration had been undone.

## Bytes that come back

Let three commits add an index, drop it and add it again. The third has the bytes of the first, so it was called live without a run, and later services met a schema with no index.
To run it is no safer: a plain revert of the second has the same bytes, and would repeat a migration that nobody asked for. So only the bytes of the last run pass by themselves.
For older ones the rollout ends before any permit, and the run waits for `resolve` like one with an unknown outcome. A folder that is shipped again still passes, since `ship` tells its person so.

Seed 1020 of `explore --with order` then showed another way to skip a run. A commit was reverted before it had run, and shipped with its revert. A force push dropped the revert, and the next commit carried it.
Such a commit now goes back into the queue.
Seeds 1214 and 1462 showed the opposite fault. A run was started and skipped, a fix ran, and the revert of that fix started the skipped bytes again. The record now keeps those too, and asks.
