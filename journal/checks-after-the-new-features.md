# The project's own checks, after the new features

A model that wrote none of the product played every check on new seeds, and compared the list of open bugs with the documents.
The machine was shared and mostly overloaded, so **no time here is a measurement.** Each result is that of a first run, unless it says otherwise.

## The runs

| Check | Commit | First result |
|---|---|---|
| All 724 regression scripts, in their default cases, up to 22 at once on six cores | d7075893 | 693 gone, 10 open and shown, 13 listed as open and not shown, **4 shown, 4 not staged** |
| The fleet's random scenarios, seeds 8401 and 8402, `--minutes 4` | d7075893 | 6 of 6 pass: 749 faults, 76,964 requests |
| The trains' random days, seed 8401 | d7075893 | 3 of 3 pass: 155 commits, 73 faults |
| The fleet's other scenarios, `--ci --seed 8403`, with 0.4.0 as the previous version | 28f18d5f | 80 of 80 pass: 963 faults, 158,276 requests. F4 was admitted, and M12 showed as a conflict of two promises. |
| The trains' other scenarios, likewise | 28f18d5f | 80 of 80 pass: 430 commits, 165,609 requests. T20 was admitted. |
| `chaos --mixed --slow-shippers --slow-servers --host-memory-mb 20 --hosts-per-region 2 --minutes 5 --seed 8411` | d7075893 | Passes: 196 rollouts, 97 faults, 202,623 requests, and no failure without an excuse |
| `explore`, 1,800 seeds in [nine mixes](#explore) | d7075893 | **4 seeds fail** |
| The 43 planted bugs | d7075893, 28f18d5f | 38 caught, **3 missed**, and the 2 that need `incidents` have no result |
| `test/knownbugs/run` | e60f2a6d | 71 of 71 fail, as expected |
| The same `chaos`, with `--minutes 7.5 --seed 8421` | a6a547f7 | **No verdict.** Its faults had been undone, and it had not ended some minutes later, when this was written. |
| `explore`, 1,350 further seeds | a6a547f7 | **Seeds fail:** see [the last check](#the-last-check) |

## Regression scripts

| Script | First run | Cause | What was done |
|---|---|---|---|
| OR66 | Shown | **The product.** `rollback` is refused while a later stage gets a first `run.data`. The refusal named only `abort`, which leaves the stages before on the bad build. | The refusal now names the `ship` that takes them off it, and the script passes. |
| BY10 | Shown | The script. Its disk was smaller than a store's reserve of ten builds, so the refill raced with giving waiting builds up. | The disk has the reserve, and the script asserts the same limit on what is used. It was not played without BY10's fix. |
| K44 | Not staged | The script. The harness waits for "1 of 1" in `doctor`, which the controllers' line can have too. | The script waits for its host. The harness's wait is as weak as it was. |
| ST5 | Shown | The cores were 96% busy, and the leader made way once, for a controller that reached more stores. It [waits a minute](slow-servers.md#a-congested-server-caused-elections) for a congested link, which was evidently not enough. | Nothing. It passed a second run, which proves no fix. |
| ST2 | Shown | Another service's commit took over 25 s. Overload is the likely cause, and is not proved. | Nothing. In a second run that took 3.7 s. |
| ZC1 | Not staged | The controllers were killed after a fixed 0.3 s, before the command had reached them. | Nothing. It passed a second run. |
| PR25 | Not staged | It needs git 2.47. | It passes with a newer git. |
| PR38 | Not staged | It needs qemu and a kernel. | It was not played. |

Eleven of the 693 count as gone because Fleetwave refuses the step that led to the fault. Of the loads, only the upgrade was played.

The 13 scripts that were listed as open have a default case that is fixed. Being listed, each could have regressed unseen, so they have left `open.txt`.
That showed that GE21, OP71 and OP76 had no test which failed. Each now has a Go test of its open form.

## Explore

`ALL` stands for `pins,shards,tryouts,restarts,hotfixes`. The first range of seeds is 84110000 onwards, and each row's begins 10,000 later. The last check began at 84510000.

| Mix | Seeds | Failed at d7075893 | In the last check |
|---|--:|---|---|
| The nine usual features, `slow-servers`, `slow-builds` and `ALL` | 150 | 84110085 | 84510018, 84510072, 84510122 |
| `--days` with `teams` and `ALL` | 300 | none | 84520021, 84520126 |
| `ALL` | 150 | none | 84530022 |
| `lost-hosts`, `slow-servers` and `ALL` but `shards` | 150 | 84140006, 84140063 | none |
| `--days` | 300 | 84150043 | none |
| Plain | 300 | none | none |
| `order` | 150 | none | stopped before its end |
| `data` | 150 | none | not played |
| `slow-builds` | 150 | none | not played |

- **84110085 was the product's fault.** Just after an incident, a host stopped its program and left its shard below `min_healthy`. It was mended in e4e4edc8.
- **84140006 and 84140063 were the checker's.** It held that no canary can be pinned, but an excluded host is no canary.
- **84150043 was the model operator's.** It went on approving the build of the newest rollout, while `status` asked for another.

A second model read the changes to these checkers, to the scripts and to the planted bugs, BY10's only from its description.

### The last check

This ran after the product's last change.

- **Three seeds were first listed as an open bug, LC9. A second reader of their traces, also a model, found the checker wrong in each.** The checker has not been changed, so they still report violations.
  In 84530022 the train was said to replace a hotfix. But that build never had a rollout as a hotfix: an operator shipped it by hand minutes later, and the train may replace such a build.
  In the days 84520021 and 84520126 a setting and a secret did not roll out. Every counted host was drained, and `status` asked for `hosts undrain`.
- **84510018, 84510072 and 84510122 are the model operator's fault.** They looked at first like a stall of the planner. With `shards` the home is data, so once the operator has stated a read-only one, each of its files is rightly refused, and a bad setting is never repaired.
  All three pass with [this patch](explore-repairs-a-refused-file.patch), which is not applied because it may move CI's seeds. That mix also tests fewer changes of settings than it seems to.

## Planted bugs

| Missed at first | Cause | Now |
|---|---|---|
| `revert-twice` | It shows in 4 of 300 seeds, and had 40. | It has 600, and is caught. |
| `an-answer-is-contact` | It first shows at seed 230, and had 200. | It has 2,000, and is caught. |
| `keep-the-sides` | It was listed under P5, but canaries no longer bar a build. That is not the whole cause. | **It is still missed,** under P9, with a third edit and 600 seeds, so `make planted` fails. The Go test of a sick canary does fail with it. |

`hold-whatever-the-round-shows` was stopped twice, after 34 and 47 minutes of processor time, the second time at 29 GB of memory. The cause is unknown. `ignore-the-control` was never reached.

So `explore` is less sensitive to these than it was, and a few hundred clean seeds say little about bugs like them.

With `keep-the-sides` planted, `explore --with canaries --seed 228` had a sound build barred without an excuse. Several hosts had their program killed twice in one rollout, which is X5.
A leader had lost an entry between the two kills, and that may be why the checker did not see the excuse. Without the planted bug that seed plays otherwise, and passes.

## From 0.4.0

| What | Result |
|---|---|
| The data of all four releases, and the test of a live upgrade | Both passed in `.ci/run` at 28f18d5f. They were not played a second time. |
| `loads/upgrade-under-load.py`, at 28f18d5f | It now goes on through `keys recovery`, the hosts' packages and `upgrade --finish`, and looks for old supervisors. Its first run failed on two new fields of an outcome, which 0.4.0's command cannot print. With those allowed for: 7,552 confirmed writes, 99 outcomes, no failed request and nothing lost. |
| 0.4.0's guide, word for word, and its demo, at d7075893 | Both pass. |
| 0.4.0's examples with their own tests, at d7075893 | Six subtests are refused for want of `run.drain`, and one of them for `hosts` too, as the changelog says. The others pass. |
| The changelog | It lacked a step for secrets that 0.4.0 stored as held. |

## A clean clone

These ran at 28f18d5f as `nobody`, with no network. The first attempt failed, because the modules that `migrate/build` needs had not been put in that user's cache.

| What | Result |
|---|---|
| `make demo` | It passes, in 71 s. |
| `make test`, on four cores that other work shared at a low priority | It passes, in 9:48, with 22 minutes of processor time and some compiling. The tests of `rollout` alone take over five minutes, mostly on one core. On six cores of its own, in CI, it took 6:16. |
| `make deb`, unpacked, and the demo from another folder | It passes. CI installs the package under a real systemd. |
| `go install` of a commit from a local git URL, and the demo from another folder | It passes. |

## Open bugs that were not listed

Earlier notes and the limits of the promises named these, and none had a test. Each now has one that fails, and each script passes its control.

| Kind | Bugs |
|---|---|
| Wrong answers | K19 (a stale page), K26 (no stored `drain`), LC1 (a held secret), LC2 (a host that is not scraped), LC3 (a build that kills a rack), LC4 (hosts that leave) |
| A delay | LC7 (one early exit) |
| Limits | LC5 (two outages hold a commit), LC6 (a replica that has just died), LC8 (a build that is never barred) |

The narrow forms in [forms-that-remain](forms-that-remain.md) were not gone through, and some stated limits still have no test: a program that prints its secret, clients' addresses under `--trust-programs`, and most of those of data and of `after`.
