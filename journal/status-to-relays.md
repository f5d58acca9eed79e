# Status must not crowd out permits

The leader sends relays both the status that people watch and the grants of permits, on the same connections.

**The problem.** In `stragglers` (432 hosts, links of 25 Mbit/s) the build was everywhere at 25.7 s, but the rollout
ended at 31.8 s. The programs' own log showed why it was not the programs: each started 30 ms after its fork. The forks
came in batches of about half a region, which is one relay's hosts, 2 to 6 s late, in every region but one.

**The cause.** The leader sent every relay the whole status, racks and all, as often as every 20 ms. Grants take the
same connections. The leader lets a slow link skip outdated values, but the kernel's send buffer took megabytes first,
so a grant arrived after its permit had run out and the hosts asked again. The lab made it worse: it watched the status
through all five controllers, and four of them fetched it from the leader.

**The change.** Counts go to each relay at 10 kB/s at most, and at least once a second. A decision still goes at once,
and the leader's own watchers are served as before. The lab watches only the leader.

| `run scenarios/stragglers.yaml`, step 1 and step 2 | before | after |
|---|---|---|
| `seconds` - `staged_s` | 6.1, 6.1 | 0.4, 0.3 |
| `wan_copies_per_region` | 1.24, 1.29 | 1.17, 1.17 |

One run each, on a computer that was over 90% busy. Both changes went in together, with unrelated commits in between, and I
did not measure the link itself, so the cause is inferred from the pattern and from the cure.
