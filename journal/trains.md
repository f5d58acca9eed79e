# Which build the train takes

The *train* is the rule that starts a service's next rollout with the newest built commit, which carries all earlier
ones. *Staging* sends that build to the hosts while the previous rollout is still running.

Two choices in `rollout/train.go` decide how long a commit waits. Each alternative was committed and run in the
simulator, so **every figure here is simulated**. They are seconds from merge to healthy: the median p99 of five seeds,
and in brackets the worst.

    git checkout COMMIT && make build && cp bin/fleetwave-lab /tmp/lab && git checkout main
    scripts/trains.sh staging /tmp/lab        # or faults, or long

The variants use racks of one or two hosts and coarse pieces. They rank policies, and predict nothing else. Where a real
run exists it agrees: `thin-store-link.yaml` has p50 9.8 and p99 14.0 in 8 rollouts, and simulated 9.2 and 14.2 in 8.

## When to choose the next build

The choice is now among builds that are still being stored, too. See [slowest-commit](slowest-commit.md).

A rollout of `peak-commits.yaml` takes 16 s, and its delta is fetched in under a second. Three variants ship fresh bytes
over slower links. The last column is the commit step of `corvane.yaml`, with about a hundredth of its racks.

| Policy | Commit | peak-commits | 4 s to fetch | 10 s | 20 s | Corvane |
|---|---|--:|--:|--:|--:|--:|
| Early: as soon as the running build is staged | `d3a53f7` | 56.1 (57.4) | 73.1 (78.2) | 72.3 (76.4) | 96.1 (98.3) | 459.5 (465.5) |
| Late: at departure, with no staging | `1791496` | 40.3 (40.8) | 63.0 (66.0) | 78.6 (83.5) | 114.1 (117.7) | 336.0 (346.5) |
| Chase: stage each newer build once hosts hold the last | `da97ce5` | 39.8 (40.4) | 59.7 (60.8) | 78.5 (86.0) | 96.1 (98.3) | 322.3 (331.3) |
| Timed, with no margin | `86b57ef` | 40.2 (40.9) | 60.0 (66.5) | 70.9 (73.7) | 96.1 (98.3) | 327.2 (332.8) |
| **Timed: 1.25 x what staging last took, before the end** | `ed87ffa` | 40.3 (41.0) | 64.3 (68.3) | 67.4 (73.0) | 96.1 (98.3) | 328.5 (335.3) |

**Early** costs nearly a whole rollout: whatever merges after the choice waits for the train after next. **Late** is as
good as any while the fetch is short, and has the best median on peak-commits (30.9 against 33.3). With a slow fetch it
loses 17 to 19%, because every rollout is longer by the fetch and a commit waits for two. When the fetch takes longer
than a rollout, all the policies that stage become the same one.

**Chase** surprised me. It needs no estimate, and wins three columns by 1 to 7%. It loses by 16% at 10 s, and it has every
host fetch and write nearly every build that is made, where the others write one for each train. At Corvane's times that
is some ten builds of 10 GB for each rollout, to gain 2%.

The timed choice stays: it is never more than 8% from the best. I expected its margin to be pure waste, since a second too
early costs as much as a second too late. Without it two variants moved by 4 s in opposite directions, so it was left.

## After a bad train

The commits before the fault should ship and the culprit be named, which halving the suspects does. The fix should go out
as soon as it merges, though nothing marks it. The variants have Poisson gaps and two commits that crash, each fixed so
many commits later. "Named" counts the culprits found, of ten in the five seeds. No policy blamed a wrong commit.

| Variant | Halving first, `b1483d0` | Fix first, `209053e` | **In turns**, `ed87ffa` | Named |
|---|--:|--:|--:|--:|
| bad-commits.yaml | 56.6 (56.7) | 61.3 (61.3) | 61.3 (61.3) | 10, 10, 10 |
| Bakes of 5 s, fixed after 2 | 48.8 (77.2) | 45.8 (53.0) | 48.1 (55.0) | 4, 0, 0 |
| fixed after 6 | 53.9 (55.5) | 60.8 (67.1) | 56.4 (65.7) | 10, 0, 3 |
| fixed after 20 | 54.7 (57.7) | 80.4 (97.7) | 59.7 (67.5) | 10, 2, 10 |
| Bakes of 40 s, fixed after 2 | 290 (611) | 290 (293) | 290 (313) | 1, 0, 0 |
| fixed after 10 | 395 (476) | 312 (353) | 318 (325) | 9, 0, 0 |
| fixed after 50 | 433 (445) | 385 (463) | 360 (443) | 10, 7, 8 |

With short bakes halving first looked the winner, and I nearly took it. But a train then carries only five commits. With
Corvane's bakes it carries twenty, each half that passes takes a whole rollout, and a fix that is ready waits for all of
them: 611 s at worst. Fix first spends its time on later commits that are still broken, and seldom names anyone.

Taking turns stays. It is within 10% of the best in every row. Its price is in the last column: a fault that is fixed
within a rollout or two ships with its fix, and its commit is never named.
