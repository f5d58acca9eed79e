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
  was wiped before the lab could list it, and the checker knows only the rollouts that were listed. That gap has been [mended since](#three-mends-of-the-checkers).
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
  So it seems not to connect a restored bar with a rollout that ended during the backup. That is inferred from the logs. The checker has been [mended since](#three-mends-of-the-checkers).

In seed 105016045, a host that was cut off, and had nothing healthy, started its last good build again, as P5 allows. That build was then rolled back. The host ordered the switch to the new process 3 ms after the
old one, of the same build, had recovered, and 5 ms before it was told so. The checker goes by the program's true health. No host can, since that may change after any reading. The checker has been [mended since](#three-mends-of-the-checkers).

`explore` excused a bar on a sound build if something outside made that build fail on two hosts, or on the only one. Its outages are dense, and these 20,000 seeds had 5,752 such bars, and 31 sound commits named. None was reverted.
The excuse was wider than the known issues T3 and X5, so these runs do not show that all of those bars are cases of them.

`swell --hosts 120000` was run later ([the measurements](measurements-at-0.2.0.md#the-control-plane)), and so were 2,000 faults of `chaos`: see below.

## Three mends of the checkers

The records of the two runs of `chaos` are gone, so each history was written as a story. Both stories gave their false violation before the mend.

| Case | The checker now | Still a violation |
|---|---|---|
| 9405, P4 | knows a rollout from the leader's status, if that first showed it between a backup and its restore, and no call did. | A start of another build, or one before the rollout, after its rollback, outside its waves or with no permit. A barred build, or one that skipped a stage. |
| 10605, P10 | accepts a bar after a restore, if the era before shows that build's rejection, and that can have come before the backup was done. The verdict is judged in that era. | A rejection after the backup, or one of another build. |
| 105016045, P5 | takes a host to have nothing healthy until its agent has been told of the recovery. | Any order after that. |

The status does not give a rollout's settings, so those are not checked for such a start. In 10605 the lab should have listed the rollout again after the restore. We do not know why it would not have, so that run may have had another cause.
In 105016045 the system was right. The checker already went by the moment of the agent's order, but by a health that the agent could not yet know.

## What `explore` excused

Each excused verdict was printed with every start and failure on its hosts, and sorted. These ran at a12d05ce.

| Cause | 600 seeds from 205000000 | 2,000 first storms from 206000000, with outages | Excused now |
|---|---|---|---|
| The build was rolled out with bad settings. | 161 bars | 277 bars | The bar, which P5 and P9 allow. No naming. |
| An outage in a rollout with no stable release. | 38 bars | 266 bars, 3 namings | Only after five minutes. A bug, [X50](bugs/X50-an-outage-bars-a-first-build.md), which is partly fixed. |
| Two separate accidents on each of two hosts. | none | 10 bars, 3 namings | Yes, as X5. They were kills, short outages or one of each, and the README now says so. |
| Accidents in two rollouts in a row. | none | none | Yes, as T3. |

`explore` has no clients, so T11 and S16 cannot occur in it, and its thief does not tell the lie of S8. Those excuse nothing. The other excuses are unchanged, such as that for a build which came after a rejected one.

With the narrower excuses and the fix of X50, the 400 seeds from 207000000, with outages, had no violation. Verdicts barred 38 sound builds there: 35 under bad settings, and 3 as in X5. The fix changes how seeds play, and `make planted` has not been run since.

## The mends, read by another

Three excuses were too wide. Each is now narrower, and has a case in its test.

| Rule | It excused | Now |
|---|---|---|
| A rollout that is known only from the status | Its starts, even if a later list of rollouts had left it out. No other rule looks for such a rollout before a restore. | A list that was asked for afterwards, and lacks it, ends the excuse. |
| Two power cuts (X5) | Cuts after the verdict, which mattered when a commit was named later. | Only those before the rollback count. |
| No stable release (X50) | One outage, if the earlier rollout had stalled under bad settings. That hid [a fault of the fix](bugs/X50-an-outage-bars-a-first-build.md#attacked). | Such a stall is no accident. |

The others stand. The replaced test of verdicts refuses all that the old one did, and more. `knowsOfHealth` departs from the true health only while the agent's last word of that same program is that it has failed, and the
host must still be cut off. `mayHaveRestoredBar` needs a rejection of the same build that can have come before the backup was done, and that rejection is judged in its own era.
A power cut still counts towards X5 although the build may not have been running just then, if the host had started it in that rollout.

## More runs of `chaos`, on full cores

These are first runs of `chaos --mixed --minutes 3 --hosts-per-region 2`, with `--chores all` for the seeds that 3 divides. Seeds 11200 to 11219 ran at 0bf39301, and the others at e0dd5c95.
The 32 runs had 2,009 faults, and 13 failed. Three or four ran at once on 10 to 12 cores, which were mostly over 95% busy. An agent took a median of 0.7 to 1.7 s to log that a program had exited. No failed seed has been run again.

| Seed | Faults | Result |
|---|---|---|
| 11200, 11202, 11203, 11206, 11208, 11209, 11210, 11211, 11213, 11215 | 53 to 72 each | Passed. |
| 11220, 11221, 11223, 11224, 11225, 11227, 11228, 11230, 11231 | 51 to 72 each | Passed. |
| 11201 | 57 | **Failed**, P5: canaries stayed on the build of a rollout that was overtaken. The checker was wrong: the entry that overtook it made that build stable again. |
| 11204, 11207 | 57, 65 | **Failed**, P9: commits were under 1 s late, behind rollouts in later stages. A bug, [X80](bugs/X80-later-stages-kept-commits-waiting.md), which is fixed. |
| 11204 | | **Failed**, P5 too: a verdict was committed 17.7 s after the first crash, where 15.1 s are allowed. See below. |
| 11205 | 73 | **Failed**, P5: a late verdict. P6: a host did not reach its goal. See below. |
| 11212, 11214, 11218 | 63, 59, 68 | **Failed**, P9: commits were 1 to 6 s late, of 40 s. Probably load. Each waited behind one or two rollouts, which took 12 to 19 s with two bakes of 1 s. In 11214 a builder first saw the commit after 14 s. |
| 11216 | 74 | **Failed**, P3: a request timed out. The known issue H14: a host stopped a rolled-back program, because the earlier build did not start beside it in an outage. |
| 11217 | 59 | **Failed**, P1: an ending was shown 1.3 s late. See below. |
| 11219 | 66 | **Failed**, P9: commits waited 36 s behind a build that never got ready, as [in seed 9302](#a-commit-behind-a-build-that-never-gets-ready). |
| 11222 | 59 | **Failed**, P6: a host stayed on its fallback for the three minutes that the lab waits. A bug, [X91](bugs/X91-two-outages-leave-a-host-on-its-fallback.md), which is **open**. No pause was running, and no start as a fallback had failed: the service is stop-first, and the host would not have tried again. |
| 11226 | 65 | **Failed**, P4: a host was borrowed with no true incident. A bug, [X81](bugs/X81-old-failures-made-an-incident.md), which is fixed. |
| 11229 | 70 | **Failed**, P4 and P5: three canaries started builds during a restore. The checker was wrong twice: see below. |

- **11204, P5.** The service is stop-first, so since T3 a verdict takes three failed starts and a start of the fallback on each of two hosts. Each exit took 1 to 2 s to be noticed.
  The leader was frozen just after the verdict, and the majority was lost until the deadline. So the ending was shown as out of time, 22 s later, as in F4.
- **11205.** A build that hung its supervisor took five tries of about 2.7 s on each of two hosts in turn, so its verdict came after 24 s, where 16 s are allowed. That is a cost of T3 and H4.
  The other host had given up on the stable build in two outages. It served its fallback for the documented two minutes, counted from a restart of its agent, and was watching the stable build's new program when the lab stopped waiting. Neither is mended.
  The pause and the probation break no promise: P4 allows the fallback, and P6 and P9 set no time for such a host. The three minutes are the lab's.
- **11217.** The leader gave up on time. Then the retirement of old keys cut its links, and the two entries of the ending took 3.1 and 2.7 s. The lab's deadline has 5 s of slack, and the default has 60 s.
  The majority was up, and the leader stayed, so the service's own deadline of 20 s was really missed. P1's 45 minutes were not at risk, since a delay of 6 s is a tenth of their margin.
  The retirement is not the only cause: on cores that were 97% busy, the leader logged no commit for 1.5 s before it, too. Nothing was changed, and there is no reproduction without that load.
- **11229.** All controllers were wiped. One canary started its fallback 3 s later, within the life of a permit, but 0.2 s after the restore had begun. Two others had stopped
  their programs as in H14, and then started their last good build without a permit, as P4 allows. Their clients waited and none failed, so the checker took the stopped programs to be serving.

The checker has three mends. With them it passes the histories of 11201 and 11229.

| It now allows | Still a violation |
|---|---|
| Staying on an overtaken rollout's build, if the same entry withdrew that build's successor. | Staying on any other build, or on a barred one. |
| A start for the lost goal during a restore, if the majority was gone when that began, but had been there within a permit's life. | One after the restore, with no permit left, or that the lost goal forbade. |
| P4's exception, if the program that last answered was stopped 5 s before, and there were later ones, which have all crashed. | An earlier start, or one while a later program lives. A failed request still breaks P3. |

Another read these three mends, the three narrowings above and W30's change to the checker. The first mend let the withdrawal of a success in any stage excuse the hosts of another, and now asks for the same stage.
That condition has no case of its own. The others stand. The second still needs the lost goal to allow the start. The third still needs the host to be cut off, and it then has no healthy program, which is all that P4 asks.
W30's still needs a success that was not withdrawn, and no newer build that the host could run.

## On the last code

These are first runs at fcd27638, at the lowest priority on a busy machine. The product has not changed since.

| Run | Result |
|---|---|
| `explore`, 4,000 seeds from 115000000 | No violation, with the narrower excuses. |
| `make planted` | 31 of 32 were caught. **`skip-the-permit` was missed:** since the mend of H16 its edit kept every host from starting anything. With a second edit, which removes that wait too, it is caught. |

`chaos` was run again only later: see below. `incidents --count 1000`, at a12d05ce, had not finished after 15 core-hours.

## After X80 and X81

These are first runs of `chaos --mixed --minutes 3 --hosts-per-region 2`, with `--chores all` for the seeds that 3 divides. Up to seed 12209 they ran at 7432d730, and from 12210 at 4b8e31cd.
Three or four labs shared eight cores. From seed 12202 on the machine's load was mostly over 200, and from 12204 on a whole CI ran beside them. The 19 runs had 1,290 faults, and three failed.

| Seed | Result |
|---|---|
| 11204, 11207, 11226, which first showed X80 and X81 | Passed. A seed's faults vary with timing, so that alone does not prove those fixes. |
| 12200 to 12203, 12205 to 12209, 12211, 12212, 12214, 12215 | Passed. |
| 12204 | **Failed**, P3: a request timed out. The known issue H14: a canary's program was unhealthy in one outage, and a start beside it failed in another. The host stopped it, and served nothing for 14 s. |
| 12210 | **Failed**, P10: a sound build was barred. The known issue X5: health checks failed twice in a flapping outage, with a good start in between. The leader was then lost just before the deadline, so the ending was shown as out of time, as in F4. The checker excuses X5 only by an ending that shows the verdict, and has not been changed. |
| 12213 | **Failed**, P4: clients went back to a candidate that had lost them. A bug, [X124](bugs/X124-traffic-returned-after-an-excused-failure.md), which is fixed. |

Seeds 12210 to 12213 were first begun with a binary that was not static, so their fleets did not start, and no fault was played.

Of the 56 files of `scenarios/faults`, 54 were played once, with 703 faults, and all passed. Seven of them had the fix of X123, and the others ran at 7432d730.
`half-a-percent` and `damage-after-an-early-reading` were left out, for want of threads and memory.
`explore` had no violation in the 300 seeds from 122000000, with the fix of X123, nor in the 200 from 124000000, with that of X124 too.

### The failures that had no known issue

No checker's limit has been changed, so `chaos` can still fail in each of these ways.

| Case | Is a promise broken? |
|---|---|
| Late verdicts (11204, 11205) | No. No statement of [the promises](../test/check/PROMISED.md) sets a time for a verdict. D51 asks for the rollback, D1 for an ending by the deadline, and P5's ten minutes begin at the rollback. The 15 s are the lab's own limit, and the changelog records the delay as a cost. The ending of 11204 is F4. |
| Commits behind a build that never gets ready (9302, 10605, 11219) | Not with the default `start_timeout`, but with a long one: [X122](bugs/X122-a-commit-waits-behind-a-build-that-never-gets-ready.md), which is open. Measuring it showed that with the default such a build had no verdict at all: [X123](bugs/X123-no-verdict-on-a-build-that-never-gets-ready.md), which is fixed. |
| The late ending of 11217 | Yes, D1: [X121](bugs/X121-slow-commits-miss-a-short-deadline.md), which is open. |
| No leader on starved cores | Yes, B9: [X120](bugs/X120-no-leader-when-controllers-answer-late.md), which is open. |

## After X155 and X156

Seed 12213 of `chaos`, with the flags above, was played at ac88a133, and again with the fix of X170. **Both runs failed**, on four cores that were 80 to 91% busy. In neither did traffic return to a candidate. No checker has been changed.

| Run | Violation | Cause |
|---|---|---|
| Both | P4: a start after the second look | **Not mended:** [X171](bugs/X171-more-starts-after-a-second-look.md). A build that hangs its supervisor did so while it was watched. The host put that down to itself, and started the build once more before it gave up. The fallback kept the traffic. The checker allows that only after a fault that the lab has played, and a host cannot tell the two apart. By reading, this is older than X155 and X156. |
| Both | P3: one request timed out in the first run, and eight in the second | The known issue H14: in an outage of starts, hosts stopped a program because a start beside it had failed. The logs of five of the eight were read. |
| First | P3: another request timed out | A bug, [X170](bugs/X170-a-long-pause-after-an-outage.md), which is fixed. |
| Second | P4: a canary run was given one host that is no canary | **The checker is wrong, and is not mended.** See below. |

`kills-supervisor`, `reboot-cut-off` and `frozen-supervisor` passed at ac88a133. With the fix of X170, so did `writes-to-build`, `forks-away`, `answers-without-permits`, `flaky-canary`, `no-majority` and `slow-rollback`,
and `explore` had no violation in the 200 seeds from 132000000. These are first runs.

**The borrowed host.** The second run's history shows a true incident. An outage of starts began 22 s before the canary run, and outlasted its beginning. An operator rolled back the stable build of `mail` just then.
Three hosts stopped their healthy programs for the build before, which failed even so. The leader then began an incident, as the guarantees say that it does, and 2 s later tried the stable build on one of those hosts,
as [the service file's reference](../docs/SERVICE-FILE.md) says that it may. The checker's `hostsAreBorrowedOnlyForIncidents` knows only incidents that end a rollout, follow a verdict, or show in a canary run. It does not know those that follow
an operator's rollback (`incidentAfterRollback`). So `chaos` can report this violation falsely. That three hosts stopped in vain is the known issue H14.

## After the last fixes

These are first runs. The product has not changed since 26040460.

| Run | Commit | Result |
|---|---|---|
| `make planted` | 3028f5f8 | 32 of 32 were caught. |
| The reproductions of the bugs of version 0.1.0 | 26040460 | Of the first 105, only C11's shows, which cannot see the budget that services now share. The run was stopped there for lack of time. Those that are scenarios of `check` are in [the checks from outside](outside-checks.md). |
| `swell --hosts 120000` | 26040460 | The right answers in every phase. Three goals missed the target of 1 s, as in version 0.1.0. Its outage lasts a minute, so it does not reach the cost of [X143](bugs/X143-one-relay-of-a-region-has-a-leader.md). |
| `bad-day`, three seeds | 26040460 | No violation. Every culprit was named, and no other commit. |
