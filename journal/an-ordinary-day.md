# An ordinary day with 10 GB

## The problem

[Probes](probes.md) met their targets with a program of 2 MB. On `corvane-day` the slowest 1% took 1,863 s, and the median 1,128 s. Cut to 18 hosts it was 2,042 s.
The cut is hardly cheaper to simulate, since the canaries and the leader cost most, and the profile is flat. So we traced every job, upload, run and rollout instead of tuning the simulator.

An ordinary fault costs the commits behind it a probe, a rebuild, a canary run and up to two rollouts: about 1,050 s. The slowest 1% are the commits just behind the fault that shows late.

| Step, for those commits, seed 1 | Before, s | After, s |
|---|--:|--:|
| From the merge until a train leaves with the fault | about 550 | about 440 |
| Until the search begins | 236 | 104 |
| Until there is a suspect | 117 | 261 |
| Building and uploading the round and the line | 305 | 311 |
| The long run | 216 | 241 |
| The rollout | 141 | 143 |
| Commits in that rollout | 19 | 71 |

The last row mattered most. Before, only a short tree had passed by then, and the next train left 400 s later. The search took longer because the failed rollout had 48 commits and not 24. With more commits than groups it takes two steps.

## What was wrong

A run takes 25 minutes, and one second decides which train a tree catches, which is worth 140 s. So the changes were not timed one by one on the whole day. Each has the figure of the wait that it removes.

| Wait | Cause | Change | Effect |
|---|---|---|---|
| A probe's run took up to 103 s, for 65 s of start and bake | While it was built, the base moved on by up to 80 commits, so its delta was 5 to 16% of the build | It is uploaded against the nearest base that canaries hold | Mostly under 1%, and 73 s. After two large trains it is still 12%, since a builder keeps three bases |
| Probes waited 41 s at the median for their turn in a burst | They shared two turns with trees. Any large delta looked like contention, so the limit never rose | A lane of their own, and lesser trees go only when their lane is empty | 0 s, and up to 35 s while a store is dead |
| Probes began up to 140 s after their commits | Every fourth tree was as urgent, and most of those were cancelled. An urgent job displaced whichever claim was extended first, even one of 290 s | Only every twelfth tree goes before probes. The youngest claim makes room | With the next two rows, `many-faults` went from 3,243 s to 1,593 |
| Eight suspects at once, most of them false | That probes can mislead was forgotten after 50 commits | It is remembered for 500 | |
| A bad commit whose probe lacked what it needs cost two more builds | Its own tree came last, and then its parent's was built | Its tree is a milestone. If that fails, and the commits before it have passed their probes, it is the suspect | |
| 400 s between two trains after the late fault | Once a release had overtaken the suspect, the long bake went back from 175 to 235 s, which voided every pass | The suspect's bake stands | |
| The search waited for the verdict | That takes a second failure on each host | It begins when half of the first wave has failed | 130 s |
| A probe's second run took 132 s to fail, for 107 | Probably that canaries had dropped its base | They keep it while the commit waits | 113 to 115 s in three runs, but 132 s again in the last, where a dozen began together just after the store had died. The cause is not known |
| First rounds were built twice | One side was forgotten while the other was uploaded | The round keeps both | 320 to 370 s for each |
| A train left with 8 commits, 31 s before one with 120 could | It took the next departure to be two bakes away, and not two starts as well | It goes by recent rollouts | Up to 110 s |

Part of the gain is the simulator's. Its builders were not enrolled, so controllers did not keep their uploads as they keep a real builder's. That forgot more sides of rounds, and some probes, than a real fleet would.
A real fleet loses a side only if its bytes are those of an earlier build.

## Wrong guesses

- *That a dead store holds the turns.* Uploads were no slower in the first five minutes of its absence. They were slow when deltas were large. So probes still need two regions before they run.
- *That the thinnest link slows the runs.* They became quick with smaller deltas, and no change of links.
- *That a tree is of little use once a later one is sure to pass.* After a late failure the milestones narrow the search. Behind 40 long runs of probes on 24 groups, the suspect came 150 s later.
- *That an earlier search is enough.* With more commits in the rollout than groups, probes below a tree that was doing well kept their groups for the whole long bake. They are now cancelled once that tree has outlasted a later one.

A long bake is 1.5 times the failed run, fetch and start included. Counting only the healthy time would gain about a minute, by a shorter bake. That was not done.

## Figures

Simulated, in seconds from merge to healthy.

| Scenario | Seeds | p50 | p99 | p99 before | Target | Builds for each commit | Sound commits held, overtaken, reverted |
|---|---|--:|--:|--:|--:|--:|---|
| `corvane-day`, with `--delta-pieces 16` | 1, 2, 3 | 854, 784, 909 | **1,516, 1,518, 1,535** | 1,863 | 1,500 | 1.2 | 0, 0, 0 |
| `many-faults` | 1 | 1,148 | **1,593** | 3,243 | 1,500 | 1.3 | 0, 7, 0 |
| `slow-builds` | 1 | 644 | 995 | 908 | 1,150 | 1.2 | 0, 0, 0 |
| `longer-build` | 1 | 407 | 506 | 534 | 580 | 1.2 | 0, 1, 0 |
| `late-fault`, before the last three mends | 1 | 210 | 496 | 494 | 900 | | |
| `bad-day` | 1 | 32 | 49 | 50 | | | |

Each run of `corvane-day` had one rollback, after all 1,200 hosts had run the fault that shows late.
In the four middle rows the leader took an idle step every 100 ms, and not 20. The overtaken commits all need a bad one.
`slow-builds` got slower in its first minutes, and we have not found out why.

## What is left

- `corvane-day` misses by 1 to 2%. A search in one step gave 1,413 s on seed 1, in a run that was stopped after 295 commits. Halving the groups for a late search would make that the rule.
- Not built or measured: a probe could stay on its group after its pass, until the group is wanted or it has run for as long as a first wave would. Probes gate no train, and the late fault would then often
  have a suspect before any rollout had it. On paper that saves up to 390 s. But 24 groups leave each probe about 117 s, and this fault needs about 107.
- With builds of five minutes a revert takes up to an hour, since a commit's rounds with each other held one run in series. On `corvane-day` the authors' fixes come first.
- In `many-faults`, three bad commits also need an earlier one unseen by git. Only their own trees can find them, and each earlier suspect restarts those. A second probe, on the prefix less the other such commits, would not be restarted.
- Probes of several commits at once were not built. With 16 build slots and 8 groups, the first 240 commits of `slow-builds` take 3,325 s, and took 3,674 s.
- Each command still walks all waiting commits. The judge is 4 to 5% of the simulator's time. In half a minute's profile the leader's steps were 20% in all, and so were the swarm's.
