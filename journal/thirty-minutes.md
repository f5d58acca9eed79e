# Thirty minutes with slow builds

[The planner](planner.md) has since replaced the order of work that this entry describes, and its probes make suspects.

## The problem

With builds of five minutes and a commit every 5.8 s (`scenarios/slow-builds.yaml`), 200 of 591 sound commits were live within 30 minutes, and the slowest 1% took 3,897 s.

A fault hides the ones behind it. When its commit is left out, every later tree is built again, and only then can the next fault show. Nine faults in 3,480 s leave 387 s for each,
and one build and one canary run take about 350 s. So the promise holds only if each fault costs one build. It cost two or three: each new head took a builder from the trees that were
being built again, and a bisection then filled the gaps, one build after another.

## Options

| Option | Result on `slow-builds`, seed 1 | Kept? |
|---|---|---|
| A. Build the trees after a suspect oldest first, and let the head take a builder only four times in a build's time | Faults 21, 64 and 83 were suspects at 460, 786 and 1,270 s. The last took 200 s on canaries, which tried the newest 24 trees first, and suspected 110 and 86 on the way. | Yes |
| B. A, with the canaries spread evenly over those trees | 83 was a suspect at 1,204 s. The commits after 402 still took about 1,900 s, read from a trace. | Yes. It is enough for five commits in a build's time. |
| C. B, with probes that only say where to look | 1,503 s at most. The first faults are found later than under B, 83 at 1,373 s, but none costs a second build. | Yes |
| D. Probes that make suspects | Not built. An earlier attempt, in commit 0a591e6a, reported 908 to 995 s. It needed about ten rules for probes that mislead, and had open wrong answers. | No |
| E. Build only every second tree | Not built. Half of the faults would cost a second build. | No |

**The wrong guess** was that A would do. On paper it gave 1,264 s. But 80 builders cover about 75 commits, and the gaps between faults are 83, 89, 107 and 109. Each of those costs two builds, and nothing wins that time back.

A *probe* is one commit alone on the stable release. It is an ordinary tree that lacks many commits, so builders needed no new request. It is built once, whatever is left out meanwhile.
If it fails, the commit's own tree and its parent's go first, and the usual rules judge those. So a probe that fails because its commit needs an earlier one costs two builds, and blames nobody.
The price is that faults are still found one after another. That keeps the promise, so we stopped there.

Probes begin only when builds take two minutes, 24 commits come in that time, there are four groups of canaries, and the service lets commits be held. None overtakes a commit under `in_order`, or the fix of a rollback.

## Faults that outlast a bake

`corvane-day` has one that shows after 70 s, with a bake of 40. Every tree passed the canaries, each rollout failed in its second wave, and nothing was held until the author's fix.

- A probe runs for two bakes, since no train waits for it. If it fails after its start, trees with its commit must pass a run that is half as long again as that took. In `corvane-day` no counted host then runs the fault.
- If a rollout does fail on hosts that have been through a bake, waiting trees must pass a run as long as that took, up to eight bakes, and [as far as a fix has time for](bugs/TR108-long-runs-made-a-fix-late.md). The suspect's rounds stay long, or the next would free it.
- If the fault is in that rollout's newest commit, whose build is barred, a later tree's failure makes it the suspect, and its rounds are made on a later tree.

An ordinary pass does not make up for a long run's failure, and is not the "had passed before" that begins an incident.

## Figures

Simulated, in seconds from merge to healthy, with `fleetwave-lab sim FILE --seed N`. In each run every bad commit was held, and no other.

| Scenario | Seeds | The slowest sound commit |
|---|---|--:|
| `slow-builds` | 6301 to 6303 | 1,441, 1,559, 1,506 |
| `corvane-day`, with `--delta-pieces 16` | 6301 to 6303 | 1,565, 1,679, 1,611 |
| The first 300 commits of `corvane-bad-day`, with 2 MB and 20 hosts | 1 | 788, and a p99 of 245, both as before |

For `corvane-day` and the options above, the leader took an idle step every 100 ms and not 20, to save time. Its first two runs were stopped after every sound commit had shipped, before the lab's checks.
The runs of `slow-builds` came before one last mend. That mend came from seed 1 of `corvane-day`, which gave 1,884 s: a commit that had been a suspect for a few seconds lost its probe's lead, which cost a second build.

## What it costs

- With probes, a commit's own tree is built only about four times in a build's time, so on a day without faults a commit waits up to a quarter of a build longer.
- Canaries run trees that are not on the branch, and are nearly always busy.
- A builder takes each waiting commit out with git, which is a few calls for each. That has not been timed on a large repository.

## On real processes

`test/regressions/loads/thirty-minutes.py` plays three cases on nine hosts, six of them canaries, with bakes of 3 s. Each was run once, on three shared cores.

| Case | The slowest sound commit | What stands for 30 minutes |
|---|--:|--:|
| Three faults in ten commits hide one another behind builds of 10 s | 42 s | 90 s |
| A fault shows after 1.6 bakes | 58 s | 165 s |
| A build never gets ready, with a `start_timeout` of 15 s | 42 s | 480 s |

The limits have 30 s for fetches and starts, which do not scale. Builds are too short there for probes, and canaries catch the build that never gets ready, so the wait for its verdict in a wave is not shown. Rebooting hosts cannot be scaled down: a success may lack one host only among 200 or more.

## What is left

[knownbugs/M3](../test/knownbugs/M3) has the rest. On real processes, probes have had one small run, of five commits, which held a late fault before any counted host ran it. Rebooting hosts have only been simulated.
