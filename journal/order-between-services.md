# Order between services

One commit often changes a schema, a backend and its frontend. Each service had its own train, so the frontend could go first and call
what was not there yet. With `after`, a commit reaches no host of a service until it is live or ignored in all the services before it.

## Notes on commits, and no look-ups

The rules could look at the earlier services whenever they decide. But a dry run copies only one service, the leader wakes a service only
when its record changes, and a goal is published once its own record is durable. Each would have needed an exception.

So the command that changes an earlier service also writes `Commit.awaited` in the later ones (`state/awaited.go`), and every rule reads
only its own service. A service with neither `after` nor followers pays for two comparisons in each command.

- **Live means the last stage.** Nothing says which of the backend's hosts a frontend's host calls.
- **The order is transitive,** or a commit that the backend ignores would let the frontend overtake its migration.
- **A tree waits, and not only a commit.** A backend's change is often one commit, and its use the next. So a commit that the frontend ignores still holds up those after it.
- **A hold is inherited if both services may leave the commit out.** Otherwise the later one waits. It never reverts for another's sake.
- **Naming a service takes the right to deploy it,** because its rollbacks will wait for the follower, and it can no longer be deleted.

## Rollbacks

A rollback is committed at once, whatever the later services are doing. It leaves each of them a due rollback, which is a command of its
own because that service's permits must run out first. Their builds are not at fault, so nothing is barred or frozen there.

Requests would fail if the backend went back first. So its hosts keep the withdrawn program, as they do under `max_unavailable`, until
no host of a later service serves what was built on it. They wait for half of the rollback's time at most, and not at all if unhealthy.
A later service with no older release keeps what it has, and `status` and `doctor` say so.

## What `explore --with order` found

- A trial's canaries could run a commit that the earlier service had reverted.
- The backend's canaries took no turns, so they went back ahead of the frontend.
- A revert that only the frontend held brought its commit back there.
- A round waited for good if either side's tree had a commit that was reverted before it went live. Such a round is now void.

A second reading found that a build which was shipped by hand had no commits in a rollback. Going back from it took no later service along, and going back to it
withdrew every commit, so later services had no way back. It is now taken to have those of the release that it replaced.

## Limits

A success may miss 0.5% of the hosts and does without pinned ones, and the earlier service's canaries may run older trees in a trial. Callers can meet those.
A build that is no commit's has no place in the order.
The trees between such a reverted commit and its revert never run, so a fault among them is not traced to its commit. Its fix still ships.

## After a restore

Two suspicions proved true, and their tests found three more faults of the same kinds.

| Fault | Rule now |
|---|---|
| `keep --build` put a frontend ahead of its backend, or a backend behind its frontend. So did `keep --recorded`. | They are refused. A chain is sent forward from its start, and back from its end. |
| A later service that was kept first shipped what was live on the earlier one's record, although a rollback might have been lost. | No commit counts as live in a service that waits for `keep`. |
| A goal listed a build that had only followed a rollback as withdrawn, so `keep` barred it and left the service frozen. | The goal also says which of those are blameless. |
| One that had followed a rollback before the backup, shipped again and then had its own was not barred. | It is, since the goal no longer calls it blameless. |

The check that `ship` uses could not be reused, since it starts from the record's live release, and hosts may run commits that builders have yet to report again.
To derive "blameless" from the bars needs no stored field, but then `unbar` would change the goal and void every permit.

## Rewritten for the divided controller

All of the above is the set-aside version, 0a591e6a. These things were done differently when it came back.

| Then | Now | Why |
|---|---|---|
| Positions were compared in a dozen places, to say whether a tree had a commit. | Only `Contents.Has` says so. | It knows reverts, force pushes and hotfixes. The old rules had a special case for each of the first two. |
| Every rollback of a service with followers made its hosts take turns, even after a failed wave. | A record of its own, `lingering`, exists only while a later service really goes back. It covers canaries and pins too. | A verdict's rollback does not wait for one more command, and the bounds on shards need know nothing of the order. |
| Every command of an earlier service went through all commits of all later ones. | They are visited only if its `Outlook` has changed: its head, its live release, or why a commit is not live. | Most commands are builds and waves, which change none of those. |
| A followed release was listed in the goal as withdrawn, and then as blameless. | It is not listed. | A host never starts a release newer than its stable one by itself, and by the time that there is a newer one the commits are back or reverted. That removed a field of the goal, and two rules of `keep`. |
| A later service shipped a withdrawn commit as soon as it was live again in the earlier one. | It gets a floor at the commit that brought it back there. | The fault is often in both, and the old tree had passed the canaries, so it left before its fix. |
| A commit that a service ignores, and that was reverted in the earlier one, held up the trees before the revert. | It holds up nothing once the revert is live. | The revert is ignored too, so on a quiet branch no later tree ever came. |
| A rollback said afterwards which services followed. | `PreviewRollback` carries the order out on copies of the services, and compares. `--alone` opts out. | A week's use withdrew an unrelated frontend commit with no warning. A preview with rules of its own would drift from the real ones. |

The first 40 seeds of `explore --with order` had 15 violations, and none was a fault of the order. Three were the checker's old rule about reverted commits.
The others were waits for a person that the simulated operator did not know: a commit that needs a reverted one, at the train and at a gate.
One later seed stalled in the judge, with a fix that depends on both a barred commit and one that does not build.

`BenchmarkAServiceWithFollowers` has 2,000 commits in each service. These times are from a busy machine.

| Followers | A merge | A preview of a rollback |
|---|---|---|
| 0 | under 1 ms | 3 to 6 ms |
| 10 | under 1 ms | 45 to 100 ms |
| 500 | 3.6 ms | 2.2 s |

With 500 a merge took 150 ms, until notes were renewed only for the commits that the stable release lacks.
A preview copies every follower's record under the leader's lock, and `rollback` asks for one first. With hundreds of followers it should copy them a few at a time.

It now does. Each part carries the order out on the first service, four later ones and all that those come after, and the lock is free between parts. With 500 followers a part took 17 ms, and the whole 3.4 s,
on a busy machine. A chain in which each service comes after the last is still one part. To share the commits that a rollback leaves alone would be quicker, but one wrong guess about those would change the real state.
