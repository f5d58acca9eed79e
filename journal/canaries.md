# Canaries

**Problem.** With 1.5% of commits bad, a train of twenty commits met one a quarter of the time. In the simulator the p99 from merge to
success was 805 s, and four culprits of nine were ever named.

## The design

- **A run is an assignment.** Each group of canaries has an assignment and a permit group of its own, so hosts and relays needed almost
  nothing new. The leader now waits for the permits of several commands at once, and proposes whichever is ready first.
- **Groups are fixed.** Choosing free hosts for each run would cope better with dead hosts, but a host that changes its permit group
  voids the permits of all idle canaries. Fixed groups also get a swarm of their own. Evidence is carried from run to run instead: one
  failure cancels the run, and the next goes to a group with a second host in that region.
- **Only proofs count.** A pass and a failure both need the hosts' MACs. One rule for both is simpler than asking for proofs only before
  a revert, and a stolen relay can then only delay a run.
- **A failure to start is blamed at once,** when the parent has proved that it starts. That saves the rest of the parent's bake. We did not
  extend this to later failures: a fault that strikes at a random time could spare the parent for a while, and blame its child.
- **The train plans.** A run's end is known a bake ahead, so the build that will pass just in time is staged, and verified, half a bake
  before it leaves. The train waits for a later build only if commits behind a culprit are late already, and the wait shortens the
  longest time (`rollout/departure.go`).
- **The canaries' permits for the stable release are held back** for the last 2 s of a rollout, or each success would wait for them.

## The stores set the pace

We expected the train to be the bottleneck. But a store writes each 10 GB build whole, which takes 5 s of the 5.8 s between commits, so
it is 86% busy before anything is rebuilt. These are simulated runs of 25 to 70 commits with small racks, one each. Other changes to the
uploads landed in between, so they show the direction and not the exact gain of each step.

| No bad commits | Built to ready, median | p50 | p99 |
|---|--:|--:|--:|
| Each canary fetches from the stores, and builders upload whole builds at will | 52 s | 278 s | 335 s |
| A swarm for each group, deltas from builders, and turns at the stores | 57 s | 252 s | 318 s |
| The second store takes deltas only from the first, with 16 pieces in flight | 23 s | 222 s | 264 s |

The second store had been taking whole chunks from canaries, whose deltas have another base, and then one piece at a time from the first.

| A second culprit six commits behind the first | The first sound commit behind them |
|---|--:|
| The second store lags | 498 s |
| Rebuilds without the culprit go last, until the revert has failed | 421 s |
| They go right after the revert, and each group keeps its last build as a base | 366 s |

**The second store still fell behind.** Those runs were too short to show it. Over the first 150 commits of `corvane-bad-day`, with
racks of 2 hosts and 32 pieces, the median time from built to ready grew to two to four minutes. Three seeds gave a p50 of 263, 1,144 and 306 s and a
p99 of 979, 1,393 and 685 s, and the second missed one of the three culprits. With no bad commits, two seeds of all 600 gave a p99 of 311 and 333 s. A build that is not ready cannot be an upload's base, so the lag makes uploads larger,
and runs that wait for such builds hold the groups. The coarse pieces may exaggerate this.

**So a builder's turn now lasts until its build is ready,** and the line at the stores has an order. Each row is the whole of `corvane-bad-day`,
simulated, with the p50 and p99 of seeds 1 to 3. Each row after the first adds to the first.

| The line at the stores | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| A turn lasts until a second store has the build | 250, 447 | 254, 771 | 248, 690 |
| One upload at a time at least, and suspects and reverts jump the line | 231, 359 | 240, 492 | 241, 596 |
| The same, and the newest commit takes turns with trial builds | 241, 423 | 232, 526 | 231, 389 |
| The same, and builds that nobody waits for go only when the stores are idle | 236, 426 | 228, 528 | 240, 611 |
| Two at a time at least, without that last rule | 238, 465 | 248, 569, a culprit missed | 242, 430 |
| Two at a time at least, with every rule | 228, 401 | not finished | 230, 426 |
| The same after tidying, as it is now | 234, 398 | 239, 664 | 230, 407 |

We chose the last for its medians, before its second seed had finished. That seed turned out to be one of the worst in the table, and the
differences between rows are no larger than those between seeds, so the choice is not well founded. Only the first step is a clear gain. No order
of the line reaches 320 s, because none makes the stores write less.

On real processes, with 20 MB builds, `bad-day` gave 30.5 s and 40.8 s with these rules. Before them it gave 30.8 s and 39.5 s and all six culprits, in one run on an overloaded machine. That run
had to be interrupted after its last commit had shipped: it found that a commit which had shipped long before kept showing an ended run as
under way.

**What failed.** The first gate at the stores forgot an upload that took four times the fastest. Under a backlog that let every builder
in, and all finished minutes late. Now one more may begin only when nothing has moved for a while.

**Not tried.** Rebuilding without a suspect at its first failure: those builds never ship, so they would help only with a second culprit,
and they would add to the stores' work. A store that keeps an unshipped build as its delta alone would remove the bottleneck.
