# One base for builders, stores, canaries and hosts

## The problem

A relink is a delta against some earlier build, and each hop had its own: a builder its last output, each group of canaries its last run, and
the hosts the last rollout. So the first store decoded every upload and encoded it again for each group, at 12 to 19 CPU seconds for each GB. A
builder with no recent output, or whose last one was not ready yet, uploaded the whole build: 107 of 466 uploads on a simulated bad day. Under
overload that fed on itself, until 96% of every build was uploaded.

## Options

| | Distance of a delta, at Corvane's rate | Who assembles what | |
|---|---|---|---|
| A chain: each build against the nearest ready one | 2 or 3 commits | Every builder and every canary assembles every build, 10 GB each 6 s | A canary's disk cannot. So stores would still encode for them. |
| A chain, with deltas composed and not applied | 2 or 3 | Each node only what it runs | It needs a new format and an algebra of deltas, and moves as many bytes to canaries as the next row. Not built. |
| **One base: the build that hosts hold** | 9 to 23 | Builders one build for each train | Chosen. |

These are estimates, from the measured cost of a pass over the bytes. What decided it is that the train takes a build about one bake after its
upload, while the same base is still the hosts' newest. So the builder's delta is the very one that 120,000 hosts need, and nobody encodes again.
It also deletes code: the builders' kept outputs, each group's base, and the stores' duty to keep both.

On real processes, `heavy-day` at a quarter of its size and on six cores had a p99 of 140 s at `9f67a15`, and 72 to 78 s with one base. A build was ready 1 s after it
was built, where it had taken 8 s. We expected the old design to collapse in that run, as it had on six cores before, and it did not
([the measurements](measurements-at-0.2.0.md#short-of-processors)). So nothing has yet tried the new design under the load that broke the old.

## The price

A builder uploads more than it did on a good day, because its base is older. It is the same delta that used to leave the store for the canaries, so
only the short link from builder to store carries more. A builder also downloads a delta for each train, while it compiles. If it is late with its
base it waits, and does not send the build whole: overload slows the line, and no longer adds to its work.
