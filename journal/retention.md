# The replicated state decides what everybody keeps

This entry explains which builds and records are kept, and who decides. Corvane is the imaginary company of 120,000
hosts and 5,000 commits a day for which Fleetwave is sized.

**Problem.** 5,000 commits a day each leave a record, a build in two stores, and perhaps a rollout. Nothing may grow
without bound, and nothing that a goal, a rollback or an upload needs may go.

**Options.** Each store could collect by age or by size, as registries do. But a store cannot know what a rollback will
need, and two stores would disagree. So the replicated state keeps a bounded list of builds (`state/retention.go`), the
leader sends that list to the stores as their catalogue, and they keep exactly that. Hosts go by their goal.

The limits are counts and not ages, so that the size of a snapshot is known: for each service 2,000 rollouts and 2,000
shipped commits. At Corvane's rate that is some days of endings. Whoever needs them for longer takes the webhook.
Commits that have not shipped are never dropped: at 50,000 the builders are told to wait, and git holds the rest.

**The soak.** `bin/fleetwave-lab run scenarios/soak.yaml --out out --data /dev/shm`, at commit `071dfb3`. Real processes,
6 hosts, a program of 0.2 MB, 5,000 real commits in 15 minutes, 50 of them bad. One run, on a busy machine.

Every commit shipped, in 294 rollouts. Merge to healthy took 6.6 s at the median, 13.9 s at the 99th percentile and
18.7 s at worst. These are the largest of each role, in MB of memory / MB of disk:

| Minute | Controller | Store | Builder | Agent | Relay |
|---|---|---|---|---|---|
| 1 | 78 / 0.8 | 75 / 52 | 44 / 4.7 | 35 / 0.8 | 34 |
| 4 | 106 / 2.6 | 90 / 56 | 46 / 17 | 35 / 1.1 | 35 |
| 8 | 119 / 4.0 | 86 / 53 | 47 / 6.9 | 36 / 0.9 | 35 |
| 12 | 116 / 4.2 | 86 / 42 | 48 / 23 | 36 / 0.9 | 36 |
| 15 | 107 / 4.2 | 91 / 42 | 47 / 13 | 37 / 0.9 | 36 |

A builder's disk rises and falls, between 2 and 25 MB. The run does not fill the list of rollouts;
`TestNothingGrowsWithoutBound` does, with 6,000. The result names only 7 culprits. The lab asks at the end, when the
first 3,000 commits have been forgotten, and here a fix follows its fault within two seconds, so that a train usually
passes over a crashing commit or takes the fix before the search is done.

At `52c7279` three runs side by side, on a busy machine, shipped every commit in 296 rollouts each. Their 99th
percentiles were 12.5, 12.5 and 13.6 s, and their controllers ended at 97 MB or less.
