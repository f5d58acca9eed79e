# T3. One failure on each of two hosts barred a sound build

Partly fixed: an outage in each of two rollouts in a row still bars a sound build.

## How it showed

A database was away for a moment as a wave started its program, or the program was killed once on each of two hosts. The same build then ran
well there. It was barred all the same, and its commit was named.

## Cause

A host accused a build once that had failed there and anything had worked since, even the build itself.

## Fix

A host accuses a build only if it has failed there twice, with a sound start in between and another afterwards. The host counts such rounds in its
record, so a reboot changes nothing (`reconcile/secondlook.go`). All this comes before the rollback is committed.

- If the failures came in a row, the host goes back to the fallback as before, and starts the candidate once more 3 s after the last. Only then does it
  report that it has given up.
- Traffic does not move back and forth. A candidate that has had it is only watched beside the fallback. If it does well there, the host cannot tell,
  and the rollout ends as stalled, with no bar.
- A candidate that was restarted after one failure is on probation until it has run for as long again. Without that, a build that crashes just after each
  bake would have succeeded, which `TestASecondHostRunsTheBuildForAsLongAsTheFirstDid` showed.
- That happens once in a row. If the stage's last rollout has stalled in the same way, as its ending records, such a host accuses the build, since a fault that only traffic brings out would
  otherwise be shipped for ever. The first must have failed on two hosts, or on the only one. The two rollouts must have the same build, or the second must carry the first one's commits, as on a train.
- No wave opens, and no rollout succeeds, while second looks could still bring a verdict.
- Where thousands of hosts share a relay, they spread the second looks at a stop-first build over 30 s, so that only the first few pay for it.

A stop-first candidate cannot be watched. Nor can one with `front: inherit` under a supervisor of version 0.1.0, where it would share the fallback's socket. Suppose that it
crashes, fails its restart, and the fallback then starts. A sound build in a short outage and a bad one that has spoilt its own state look the same, and only giving it the
traffic again would tell them apart. At first the host accused it, which left this bug open. Now the host says that it cannot tell, as after a watch that went well. So
the rollout ends as stalled, and the next one is the second look.

Canaries leave the second look to a trial, and agents get none.

## What is left

In each of two rollouts the new program crashes on two hosts and fails its restart, while the stable build runs elsewhere and then starts there. In one history those were two outages.
In the other the build has a fault that only traffic brings out. Every report is the same in both, so the reproduction in `knownbugs` gives the leader what
`rollout.TestABuildThatFailsOnlyUnderTrafficStallsOnceAndIsThenBarred` does, and demands the opposite. A third rollout would move the limit, and give a bad build clients once more.
Never to bar would do that for ever.

Without canaries the commit is also named as the likely culprit, if its parent has succeeded (`parentOutdid`). The leader's tests showed that, and no revert.

## Cost

Measured on real processes, from `ship` to the committed rollback, with four hosts, a first wave of two and a `start_timeout` of 5 s. Each figure is the mean of two runs.

| The bad build | Before | After |
|---|---|---|
| exits at once | 2.2 s | 5.6 s |
| crashes after 2 s | 4.3 s | 6.5 s |
| never gets ready | 7.4 s | 15.4 s |

In the same 100 seeds of `explore`, rollouts barred 34 sound builds, where they had barred 57. That lab also kills programs and ships bad settings.

A build that never gets ready costs one more `start_timeout`, and under stop-first the host serves nothing meanwhile. `Record` has three new fields, `Fail` and `Ending` one, and there are three
new facts. An agent or a relay of version 0.1.0 sends none, so there a host accuses a build only once it has given up on it.

By reasoning, a bad stop-first build that crashes and then never starts again reaches a first wave twice before it is barred. One that gets ready again is barred as before.
Behind a relay of version 0.1.0, which drops the new facts, such a build is not barred at all: each of its rollouts stalls, after a minute and a `start_timeout`.
With `inherit`, the watch delayed the rollback by 13 s in one run. `SupervisorState` has a new field, `own_sockets`.

## Tests

`reconcile/testdata/second-look.txt`, `rollout.TestOneFailureOnEachOfTwoHostsBarsNothing` and `rollout.TestNoWaveOpensWhileHostsOweASecondLook`. These changed:

- The lab's rule `hostsDoNotFlip` forbade any start of a candidate that a host had left. It now allows one, which must not answer clients if an earlier one has.
  Its stories have a second look, a return of the traffic and a third look.
- `agent.TestACrashLoopEndsInTheFallbackForGood` expects four starts and not three. `rollout.TestAFailureOfTheStableReleaseInItsOwnRolloutIsAnIncident` has two
  failures on each host, since one no longer ends a rollout.
- The other transcripts show the second look, or wait for it.

## Attacked

A build that fails only under traffic stalled again and again, and is now barred the second time (`rollout.TestABuildThatFailsOnlyUnderTrafficStallsOnceAndIsThenBarred`).
The changed tests and transcripts were read. `hostsDoNotFlip` let any number of starts, and the traffic, follow a second look. It now forbids both, with two more stories.
The case under stop-first was left open at first. Its fix, above, came later than these attacks.
On real processes, with stop-first and with `inherit`, one such outage barred the build before it. Now the rollout stalls, and a second such outage bars the build.
On real processes, one outage then barred a sound build because an unrelated one had stalled before it. That is mended (`rollout.TestAStallUnderTrafficIsNoEvidenceAgainstAnUnrelatedBuild`).
The new `hostsDoNotFlip` was read, and is stricter. An outage in each of two rollouts of the same build or commits still brings a bar.
A later reader compared `check`'s `activation.go`, `faults.go` and `success.go`, and `explore`'s `checker.go`, `faults.go` and `repository.go`, with 0.1.0's. Each loosening is explained here, or in A4, H3 or H14.
Another attacked the fix for stop-first, and broke it. One host's accident stalled a rollout although a second host ran the build well, and that stall counted, so a single outage in the next one brought a bar.
It now takes two hosts (`rollout.TestAStallForOneHostsAccidentIsNoEvidenceAgainstTheBuild`). With simulated fleets of 1 to 1,000 hosts, with and without a new leader, a bad build still stalled once and was then barred, on two hosts at most.
The changed expectation in `second-look.txt` was read. It had asserted the bug, the case after it keeps the accusation, and the transcript fails without the fix. The reproduction was run again.
A third broke that mend, which wanted two hosts to have finished their second looks. If one had less traffic, and had failed only once when the other gave up, no stall counted and a bad build was never barred.
It is now enough that a second host has failed (`rollout.TestABuildThatFailsUnderUnevenTrafficIsBarredTheSecondTime`). This was shown in the leader's tests only.
A fourth showed its price: one host's accident and a single crash on another now make a stall count, so one outage in the next rollout bars a sound build (`knownbugs/run T3`). When the rollout stalls, that second host
looks just like one with less traffic. The mend was kept, since it takes three accidents, and without it a bad build is tried for ever. A second host on which every build fails does not count: that is an incident.
