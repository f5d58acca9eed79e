# The rough hour on real processes

## The problem

Every figure for a rough day was [simulated](rough-days.md). `scenarios/rough-hour-tenth.yaml` is `days/rough.yaml` with a tenth of its times: 248 hosts, 40 builders and 600 commits in six minutes.
It was played with the seed 1 and the code of d7075893, on 32 cores. One simulation ran on one core beside it, and nothing else until long after the last sound commit had shipped.

| Seconds from merge to healthy | Real | Simulated, by the same program |
|---|--:|--:|
| Median | 273 | 109 |
| Slowest 1% | **361** | 151 |
| Builds for each commit | 2.17 | 1.65 |

The simulator was to come within 15%, and was 58% low. The run was not ok. No counted host ran a bad build and no sound commit was held, but the checker reported two things:

- **242 commits were later than P9 allows.** Trains stood still for 145 s and for 113 s.
- **96 times, a rollout left out a commit "which had lost no round".** That was the lab's blind spot. It watched only the newest 100 commits, and here a commit is older than that within a minute.
  The recorded canary runs show that each of the twelve culprits that failed on hosts had lost a round before the first rollout without it. The six that did not build had lost rounds by the end, and the history does not time all of those.
  The lab now looks back to the oldest commit that has not shipped.

## Where the time went

The first guess was an overloaded computer. But most builds took 31 to 33 s where 30 are slept, and the canary whose log was read fetched its builds in milliseconds. It then sat idle, or went on serving a run that had long been decided.
Runs of 8 s lasted 28 to 40 s. For 20 s on end the leader committed nothing for the canaries, while builders' entries went on arriving. A page of commits took it 400 to 700 ms, from 90.

Two causes were found by reading the leader beside those logs. The real leader was not profiled.

1. **A goal waited for the service's latest entry to be durable,** and the leader's next command waits for the goal. Builders wrote five to ten entries a second, so the latest one seldom was.
   The wait for such a gap grows exponentially with the time that an entry takes. A goal now waits only for the entry that made it. In a test in which the end of the log is never durable, canaries made no run at all before, and now pass.
2. **Each step made a dry run of every waiting command,** to learn which permits it revokes. That copies and judges all waiting commits, and each of 24 groups of canaries may have a command waiting.
   In a profile of the simulation's first 190 s, dry runs were 30 of the leader's 39 s. A waiting command for the canaries now keeps its last answer, and gets a fresh one just before it is proposed.
   With a cache of that kind they took 7 s in over 240 simulated seconds. What is left is the judge, with 14 s, and the encoding of the record, with 7 s.

The two feed each other. Slow steps delay durability, commands pile up behind the goal, and each of those makes the steps slower.

**The simulator charges nothing for the leader's own time,** so it could not show that. At a tenth of the times the leader gets ten times as many events in a second as on the real day, and its processor is no faster.

## The second run

The same file and seed were played with 28f18d5f, which has both mends and the [budget for rounds](hearings.md), on 32 idle cores. So what each gains alone is not known.

| Seconds from merge to healthy | Real | Simulated, by the same program | The simulator is low by |
|---|--:|--:|--:|
| Median | 126.5 | 102.5 | **19%** |
| Slowest 1% | 165.6 | 150.4 | 9% |
| Slowest sound commit | 168.4 | 153.7 | 9% |
| Builds for each commit | 1.52 | 1.60 | |

Both held the same 18 commits, which were the bad ones. No counted host ran a bad build, and none of 1.4 million requests failed without an excuse.

**The run was interrupted once the last sound commit had shipped,** to spare the twelve minutes in which it only waits for reverts. The checker's three complaints were about that: the run was cut short, and no controller was asked for the final state.
It found no late commit. Since the state at the end was not checked, this is not a pass.

The slowest 1% is within the 15% that the simulator is allowed, and the median is not. The simulator was not corrected. Real builds took a second or more beyond their 30, and the leader's time is still free in it.
Those costs do not shrink with the scenario, so they count ten times as much here as on the day itself. For the same reason ten times 165.6 s is no estimate of that day. Taken as one, it keeps the 30 minutes and misses the target of 1,500 s.

The lab's checker took over two minutes for each of these histories.

**A lead on the median, from reading, and not tested.** On real processes the lab's first commit is built in 0.3 s, and that is all that the leader knows of the service's builds until the day's first one ends. For the time of a build it
therefore takes them for quick, and begins no probes. The simulator ships its first build by hand, so there the leader sees at once how long builds are taking. That may also be why the shortened `slow-day`, in which nearly half of the
commits arrive during the first build, has a [real median of 268 s](timings-after-0.4.0.md) against a simulated 167. A service whose builds suddenly get much slower would lose time in the same way.
