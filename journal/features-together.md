# All the new features together, from outside

## The problem

Each new feature came with one scenario from outside, written together with it, in which it runs alone. Nothing on real processes mixed holds with pins and tryouts, shards with lost racks,
or data with rollbacks, and nothing met any of them with a restore. A model that wrote none of the product listed what is now promised, in [PROMISED.md](../test/check/PROMISED.md), and wrote [a check](../test/check/stack) for that.

## The design

| Option | For | Against |
|---|---|---|
| More scripted scenarios in `fleet` and `trains` | They replay, and CI can play them. | They find only what their author has thought of. |
| The new orders in `mixed` or `random-day` | Those have the disk and clock faults. | Their judges know one service, and every rule would need new exceptions. |
| **A random day on the fleet of `trains`, with seven services and a judge of its own** | Any two features meet. | A seed does not repeat the timing, and no disk loses an unsynced write. |

The third was built. Six hosts in three racks hold two shards, so one lost rack or one drain leaves a shard with no replica to spare.
Every record is also judged with each of 33 lies added, and a rule that is told no lie, or misses one, fails the run.

## The runs

All ran on eight cores of a machine that other work kept at a load of 75 to 240, with up to twelve fleets at once. A fleet has two storms, one of them with a restore, unless the table says otherwise.
*Data* means `--only ship_leaf ship_model ship_index drain pin`. No seed was played twice. What is played was still changing until 28f18d5f, so earlier seeds now choose other things.

| Product | Seeds | Result as first reported | Cause |
|---|---|---|---|
| 18ee89bc | 2, with one storm | Stopped in its calm, by too short a time limit of the shell. No violation. | |
| 18ee89bc | 11 to 16 | **All six failed** in their first calm. | The check: its fix for a bad commit never reached the frontend. Three also met two errors of the judge, 1 and 2 below. |
| 18ee89bc | 21 to 27 | **Three failed.** | 26: **the stuck rollback.** 21 and 25: errors 2 and 3. |
| 18ee89bc | 31 to 36 | Passed. | |
| ec3fb685 | 40, 44, 45, 50, 63, 68, data | **68 failed.** | **The shard that `keep` took down.** |
| ec3fb685 | 81 to 86 | Passed. | |
| ec3fb685 | 91 to 95 | **Three failed.** | 93: **`keep` again.** 91: error 4. 94: error 5. |
| ec3fb685 | 101 to 105 | **Two failed.** | 103: **the stuck rollback again.** 104: error 5. |
| 277f7684 | 111, 113, 115, 117, 119, data, with one storm | **115 failed.** | **The replica that returned.** |
| 28f18d5f | 201 to 206; 211 to 213, data | Passed. | |
| 28f18d5f | 221 to 223; 231 to 233, with `--only roll_back pin try_out hold hotfix drain restart` | Passed. | |
| 31e606cf | 242, 243, 244, 247, data | Passed. | |
| 51bff143 | 301 to 305 | **303 failed.** | Error 6. |
| a6a547f7, after the last fix | 401 to 408; 411 to 414, data | **Three failed.** | 406: **the open bug [X5](../test/knownbugs/X5),** and error 7. 412 and 413: error 7. |

Those are 83 fleets, with 153 storms, 78 restores, 2,298 faults, 4,229 rollouts, 3,814 confirmed orders and 1.4 million requests. Of the requests, 125,000 failed where the judge excuses that: on hosts that had no power, were drained, or had been given a bad build or bad data.
After each error of the judge was mended, the kept records were judged again. Of the last twelve, only 406 then fails.

## What it found in the product

No run lost a confirmed write, ran a migration twice, started a barred build, or changed an ending.

- **The shard that `keep` took down.** Hosts were waiting for their turns to leave an index that had been rolled back. After a restore, `keep` let all go at once, and a shard with `min_healthy: 2` had no replica for a second.
  The first three scripts did not show it, because they rolled back the program, or took the backup too late. It takes a rollback of *data* that is newer than the backup, and then showed in two runs of two. With 58267c35, neither does.
- **The stuck rollback.** A host had a turn to leave a program, and waited for one to leave its model, which the first turn kept from being given. All hosts were healthy, and nothing moved in the three minutes that were watched.
  Ten scripted tries did not show it. They tested two wrong guesses: that a host starts no program on data which has been rolled back, and that a host whose turn was taken back stays deferred. The check now saves a backup of a fleet that does not settle.
  It has been mended since, with a test in virtual time.
- **The replica that returned.** A shard with one drained host kept another on an index that had been rolled back. That host's agent was cut off for 14 s, the turns ended without it, and on its return it restarted at once. That left one replica of the two that must stay.
  The first fix, 31e606cf, passed four fleets, and was not enough. A script showed that: only one host has the candidate, another of its shard is drained, and after the rollback the first is cut off for 18 s.
  `ignore_silent` took it out of the count, and the turns ended. That script fails with 28f18d5f and 31e606cf, and passes with 51bff143. An earlier one, in which two hosts waited, passed even before any fix.
  The scripts of this and of the first find both pass with a6a547f7.
- **A sound build was barred, which is still open.** One rack lost its power three times during one rollout, and its two hosts were two of the three that counted. That is X5, which the manual lists as a limit.
- **Two messages.** In a freeze of the fleet, refusals advised a `thaw` that is refused. After a restore, `ship` said in one sentence that its rollout is unknown and that it goes on.

## The check's own errors

1. `keep` records an interrupted rollout again, with a new time, and the judge took that for a rollout that began in a freeze. It now keeps the first time.
2. The bars that `keep` brings back are digests, and are not listed, so the judge called them lost. The check now orders `ship --build` of each, which must be refused.
3. The first builds of two services had the same bytes, and the judge took one for the other.
4. On the busy machine a power cut took 2 s to carry out, and was excused for 1 s. It is now excused until the power is back and the host has served.
5. A restore brought back a hold whose `free` it had lost, as the manual says it will, and the calm did not free it again. It did so only if `where` said `held`, and that answer was not recorded.
   The likely cause is a connection from before the restore, which gives no answer, but that is unproved. The calm now records the answer, and frees every commit that was ever held.
6. Error 1 again, for a rollout that was accepted a second before the logs were lost, and was first seen as `keep` recorded it. The judge now dates it at the loss.
7. A rollout succeeded just before the logs were lost, and the check did not see that. The judge took `keep`'s record of it, which has no counts and a new time, for the first. In each case the leader's log has the success,
   and in 413 it has it 0.2 s before the frontend started. The counts of such a success are not judged, and nor is the time at which later services followed it.

## Changes to other checkers, read a second time

| Change since 0.4.0 | Weaker? |
|---|---|
| The rewrite of `controlsOf` | No. It selects the same starts, in the same order. |
| The wait of 8 s before `swell`'s idle phase | Not than 0.4.0, which had no target for that phase. The wait is fixed, so a longer tail still counts. But the target of 2 Mbit/s is met [only with it](many-services.md). |
| The drain cases in `explore` and `told` | Not while no host is drained. Two exemptions are wider than they need be: `where` is not judged if any host is drained and none is healthy, and `drained-unasked` is off for the rest of a day after a restore. No test shows that the three rules of `told` about drains can fail. |
| `approveAsStatusAsks` | A little. No rule about wrong answers changed. But `approve --build` overrules a gate, so one that is wrongly shut for an earlier build no longer shows as a commit that never arrives. That was already so for the newest build. |

## Not checked

The check has no stages, secrets, `set`, force pushes, `dns`, `events` or `freeze --until`, and no wrong clocks or lost writes. Its rollbacks in turns are judged only by the calm, and never reach their deadline.
Few storms have a slow host that leaves the count, or a tryout that passes: in seeds 81 to 105 there were 4 and 6, beside 18 successes without a silent host, 38 hotfixes, 53 restarts and 90 withdrawals.
