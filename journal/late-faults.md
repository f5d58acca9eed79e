# Faults that outlast a bake

## The problem

In `scenarios/late-fault.yaml` one commit turns unhealthy after 60 s, and a bake is 40 s. Every tree passed the canaries and failed its last wave. Version 0.1.1 rolled back 13 rollouts, and p99 was 1,901 s.

## The design

After a verdict that came more than a bake after the first wave opened, a waiting tree counts as passed only if it has run for that long, up to eight bakes. A verdict takes two failures on a host, so that is about twice the
time to the first. The builds exist already, so the search costs canary time alone. The suspect's trial keeps a bake of 1.5 times its own failure's for good. Otherwise its next round would free it.
It all follows from the rollouts' records, and ends when a release gets past the one that failed.

If the bad commit was that rollout's tip, its build is barred, and a round on its parent would give the same bytes and lose unrun. So a later tree must fail first, and the round is made on a later tree.

## Wrong guesses

- *That only passes had to be voided.* The first long run failed in a build that had passed, which is the definition of an outage. The incident excused it, and p99 was 1,976 s.
- *That a probe's base is sound.* With 10 GB, hosts start a minute apart, so an ordinary run outlasted the fault, and sound commits on a faulty base became suspects. A failure after the start now counts only on a base that still stands.
- *That commits after the failed rollout needed probes again.* Forty of those took half of the builders just when the line had to be rebuilt.

## Figures

Simulated, seeds 1 to 3: p99 494, 483 and 509 s, over a floor of 230 s. The bad commit was held and reverted, and no other. All 20 hosts ran it, in its first rollout. There were 1.2 builds for each commit.
