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

## Longer runs of `chaos --mixed --minutes 3 --hosts-per-region 2`

These are first runs at e76a36d3, with `--chores all` for the seeds that 3 divides. The seeds from 9400 ran eight at once on 32 full cores, and those from 9500 three at once.
No failed seed has been run again.

| Seed | Faults | Result |
|---|---|---|
| 9401, 9403, 9404, 9408, 9409, 9410, 9411 | 64, 61, 63, 66, 68, 63, 66 | Passed. |
| 9400, 9412 | 79, 78 | **Failed**, P10: `apply` refused the last settings. The lab was wrong: see below. |
| 9402 | 70 | **Failed**, P3: two requests timed out. A bug, [X-beside](bugs/X-beside-a-bad-candidate-stopped-a-healthy-program.md), which is fixed. |
| 9405 | 66 | **Failed**, P10: `apply` refused the last settings. A bug, [X-innocent](bugs/X-innocent-a-sound-secret-was-rejected.md), which is fixed. Also P9 and P4: see below. |
| 9406 | 63 | **Failed**, P10: another case of X-innocent. |
| 9407 | 64 | **Failed**, P1: an ending came 1.7 s late. A bug, [X40](bugs/X40-a-restart-of-all-controllers-loses-time.md), which has been fixed since. |
| 9500, 9501 | 67, 74 | Passed. |
| 9502 | 63 | **Failed**, P6: a success counted a host whose supervisor had been killed. The checker was wrong: see below. |

- **9400 and 9412.** The lab's operator had aborted or rolled back the rollout that brought a secret. That rejects the secret, as documented, and `apply` said to set it again.
  The operator now does so, but only after undoing such a rollout, so 9405 and 9406 would still have failed.
- **9405, P9.** A sound commit failed on the canaries under bad settings. An operator's rollback and thaw followed, after which no older commit ships by itself, and every later commit was unsound.
  The lab would have merged a sound one at the end, but stopped at the refused settings. This is read from the record and the code.
- **9405, P4.** A host was said to have started a build that no rollout had assigned to it. Rollout db928a5b90c1 had: the leader's log and the lab's readings show it two seconds earlier. Every controller
  was wiped before the lab could list it, and the checker knows only the rollouts that were listed. **That gap in the checker is not mended.**
- **9502.** The checker took a supervisor's death to end its program. This one was adopted, and answered every probe for another 44 s. The checker now lets the bake stand if the same process answers
  a probe after the ending, and passes the same history.

## 5,000 seeds of `explore`

At 1d6cbd1d, three of 5,000 seeds had a violation. None of the three has one at ac8ab66b.

| Seed | Violation | Cause |
|---|---|---|
| 94710022 | P5: the goal kept a build that had been rolled back. | A bug, [X41](bugs/X41-a-rollback-left-a-stage-on-the-release.md), which is fixed. |
| 94710284 | P5: a bad build was barred without a fair trial. | A bug, [X9](bugs/X9-a-late-report-hides-an-unfair-round.md). The seed passes at 1d6cbd1d with that fix alone. |
| 94510127 | P11: a canary run named a failure that had not happened. | The checker was wrong. The host had gone down twice in the run, which counts since [H5](bugs/H5-build-that-takes-its-host-down.md). |

## A second reading of four changes to the lab

Somebody who wrote none of them read these. Two excused too much, and are now narrower.

| Change | Verdict |
|---|---|
| 2446cb31: the operator sets a secret again | **Too wide.** Once any rollout with a new secret had been undone, it excused every later refusal, even of a version that had been wrongly rejected. The refusal must now name the version that such a rollout brought (`chaos.TestARefusalIsExcusedOnlyForTheSecretThatWasUndone`). |
| f2c530ce: a bake through a supervisor's death | Sound. It needs the same process to answer after the ending, and the limits for failures, silence and freezes still apply. Its story fails without it. |
| a02f51e4: the time from the rollback | Stricter than before, since it takes the later of two times. |
| fbf10490: a host's second loss | **Too wide.** It counted any two losses under a build, even in different runs, or while that was the stable one. A host counts them for each run, and so does the checker now. Seed 94510127 still passes at 1d6cbd1d with it. |

None of them can make a test fail only now and then where it did not before. The tests of `explore` play fixed seeds in virtual time, and the other two changes only excuse more than the lab did at first.
With both mends, the 500 seeds of `explore` from 95100000 had no violation. The narrower operator has not been run on real processes, and nobody else has read the two mends.

## With the last fixes

These are first runs.

| Run | At | Result |
|---|---|---|
| `make planted` | 9238ae9d | All 32 were caught. |
| `explore`, 9,000 seeds from 105000000 | 7548bf68 | **One violation**, in 105004862. A bug, [X44](bugs/X44-a-freeze-stopped-a-healthy-program.md), which is fixed. |
| `explore`, the next 11,000 seeds | 44af38ee, and 2,000 of them just before | **One violation**, in 105016045: see below. |
| `chaos --mixed --minutes 3 --hosts-per-region 2`, seeds 10600 to 10604 | 44af38ee | Four passed. **10603 failed**, P1: an ending came 2.7 s late. A second case of [X40](bugs/X40-a-restart-of-all-controllers-loses-time.md#a-second-case), which is fixed. |
| The same, seed 10603 again and 10605 to 10609 | 2b0c45c4 | Four passed. **10603 and 10605 failed**: see below. The eleven runs had 715 faults. |

- **10603, P3.** No ending was late this time, but the faults of a seed vary with timing. In an outage that failed every start, a canary stopped a healthy program that it was no longer assigned, because the stable build
  did not start beside it. It then served nothing for 20 s, and every controller was killed meanwhile. That is the known issue H14, on a canary.
- **10605, P9.** A commit waited behind a build that never got ready, as [in seed 9302](#a-commit-behind-a-build-that-never-gets-ready).
- **10605, P10.** A sound build was shown as barred just after a restore. It had been barred under a wrong secret, in the second in which the backup was taken, and the checker excused that verdict.
  So it seems not to connect a restored bar with a rollout that ended during the backup. That is inferred from the logs, and **the checker is not mended.**

In seed 105016045, a host that was cut off, and had nothing healthy, started its last good build again, as P5 allows. That build was then rolled back. The host ordered the switch to the new process 3 ms after the
old one, of the same build, had recovered, and 5 ms before it was told so. The checker goes by the program's true health. No host can, since that may change after any reading. The checker is unchanged, so this seed fails.

`explore` excuses a bar on a sound build if something outside made that build fail on two hosts, or on the only one. Its outages are dense, and these 20,000 seeds had 5,752 such bars, and 31 sound commits named. None was reverted.
The excuse is wider than the known issues T3 and X5, so these runs do not show that all of those bars are cases of them.

Not run on this code: `swell --hosts 120000`, `incidents --count 1000`, and 2,000 faults of `chaos`.
