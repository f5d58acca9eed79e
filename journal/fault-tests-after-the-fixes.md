# The lab's fault tests after the fixes

These are first runs, at 3b79dee6, with the nodes' files in memory. Four to six labs shared four cores, which were full most of the time.
So a failure that is only about time says little by itself, and each was traced in its logs.

## The files of `scenarios/faults`

Of the 56 files, 48 were played here, with 696 faults, and 45 passed. Seven others belong to the tests of `cmd/fleetwave-lab`. Of those,
`incidents` (twice), `ci-out-of-order` and `two-culprits` were played too, and passed. `half-a-percent` was not played, since it needs more threads than could be spared.

| Failed | What happened | Cause | Second run, at 8ab1cd08 and with two labs at once |
|---|---|---|---|
| `trains-and-damage` | P5: a verdict came after 55 s, where 16 s are allowed. P9: commits behind it were late. | A bug, [X-spare](bugs/X-spare-no-verdict-on-slow-hosts.md), which is fixed. | Passed. |
| `wrong-clocks` | P9: a commit took 22.5 s, where 20 s are allowed. | Probably load. It waited behind one rollout, and each took 8 to 10 s. The next scenario was using up the memory just then. | Passed. |
| `damage-after-an-early-reading` | The lab was killed before the first step. | It needs 12 GB for files, and all the labs together had 13 GB. | Passed, with its files on a disk. |

## `chaos --mixed --hosts-per-region 2`

| Seed | Minutes | Faults | Result |
|---|---|---|---|
| 9300, 9301 | 1 | 27, 23 | Passed. |
| 9302, with `--chores all` | 2 | 46 | **Failed**, P9: the last commit took 65 s, where 40 s are allowed. See below. |
| 9303 | 1 | 23 | **Failed**, P9: a commit took 62.7 s, where 60 s are allowed. Six older rollouts went before it, with no pause between them. |
| 9304 | 1 | 23 | **Failed**, P9 and P10: two last rollouts ran out of time, and commits were late. The cores were so full that starts took up to 10 s. No wrong decision was found in the logs of those two rollouts. |
| 9305, with `--chores all` | 2 | 52 | Passed, and again at 8ab1cd08. |
| 1, as in the two tests of chaos | 1, and 0.6 without `--mixed` | 19, 16 | Passed. No commit used more than 26 s of its limit of 40 or 60 s. |

Seeds 9303 and 9304 were not run again on idle cores.

### A commit behind a build that never gets ready

Seed 9302 is a cost of [T3](bugs/T3-one-failure-on-two-hosts.md), and **is not mended**. With a first wave of one host, a build that never gets ready holds the train for three
`start_timeout`s and a pause: one on that host, and two on the second. It used to be two. The lab's `start_timeout` is at least 10 s, and it gives this service's commits 40 s.

It needs no fault. Four hosts and this service and step show it:

    {name: mail, size_mb: 1, build_s: 0.5, waves_percent: [25, 100], bake_s: 1, deadline_s: 60, rollback_deadline_s: 20}
    commits: {service: mail, content: {kind: fresh}, gaps_s: [1, 3], fixed_after: 1, bad: {1: {kind: never_ready}}}

In the simulator the fix takes 36.1 s, where version 0.1.0 took 23.1 s. On real processes it took 45.9 s and 40.5 s, and both runs failed. With the default `start_timeout`
of a minute that is a little over three of P9's thirty minutes, so the promise holds. But other seeds of `chaos` will fail in this way. No limit has been changed.

## The unexplained failure of `TestChaosWithEverythingMixed`

Its history is lost, so this is a likely cause and no more. After the healing, an ending of `cache` was first shown 21 s after its rollout began. The last rollout of `cache`
was a success, but not of the last ship. Both follow if the controllers could write nothing for some 20 s, and the ship was refused meanwhile, which the lab does not repeat.
Other fleets on that machine reported that the disk did not answer.

We ran the same command on a file system of its own, and froze that for 20 s as the last ship of `cache` began. That gave the same violation of P1, for a rollout of `cache` at the same place
in the run, and the fleet's clock lost the 20 s. That ship had just been accepted, so P10 held. The lab now says so when its last ship has no rollout, and why.
