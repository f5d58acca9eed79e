# The fault tests before 0.2.0

A model that had written none of the product played these at ad394778, before the release's last fixes. Every count is of first runs.

## The machine

The runs had six or seven cores of a shared machine. The first plan was 14 fleets at once, and that was a mistake: a fleet costs about half a core even while it waits.
For the first 18 minutes the load averaged 685, and some task waited for a processor 93% of the time. Scenarios took up to five times as long, and leaders lost their terms with no fault in place.
With about half as many fleets, and less other work, the load averaged 168. No run had a quiet machine.

## `scenarios/faults`

56 of the 57 files were played, with 710 faults. **51 passed, one of them without testing anything, and five failed.** `half-a-percent` needs more threads than were allowed.

| Failed | What happened |
|---|---|
| `all-at-once` | P5: a host went back 12 s late. After a power cut of all five controllers, they got no answers from each other in time, and had no leader for 35 s. |
| `builders-wiped-at-a-revert` | Its fault never fired. The bad commit was held, and the scenario's own fix came before it was named. |
| `commits-through-faults` | P5: a verdict was 3 s late. P9: three commits were 16 s late. |
| `dead-gateways` | A `ship` was refused, since there was no leader for over 20 s after one was killed. Heartbeats had been missed before that fault too. |
| `hot-service` | P5: a verdict was 5 s late. P9: three commits were 7 to 9 s late. |

Each was a matter of time, and none a wrong result. To tell the machine from the product, each was played once more, unchanged and with the same binary, at a load of about 130. All five passed.
So starvation is the likely cause. They still count as failures.

**`dead-canaries` passed, and should not have.** It says that the train must go on by its waves. It had no early wave, so the train now rightly waits for the canaries. Nothing shipped for seven minutes.
The lab then gave up and undid the fault, and the checker was content, because P9's clock stands while any host is dead. The file now has two waves, and a last fault that fires only if a commit
reaches every host while the canaries are dead. It then shipped four rollouts in 30 s. No other file gave up on a step.

## The planted bugs

**54 of 58 were caught.** Three were missed, and one was stopped. All four had gone stale, and none showed a fault of the product.

| Bug | First run | Now |
|---|---|---|
| `ship-a-probe` | None of its 20 seeds showed it. | 200 seeds, of which 67 and 82 are the first to show it. |
| `ignore-the-control` | Ten incidents missed their targets, with 15 wrong holds, and broke no promise. They were not played without the bug. | `explore`, seed 1. |
| `hold-whatever-the-round-shows` | Forty incidents were stopped after 1,420 CPU seconds. | `explore`, seed 10. |
| `trim-the-canary-bake` | The runs lasted their whole 8 s, since the hosts' proofs still asked for that. | It is caught once it trims `HealthyForMs` too. |

Those four seeds pass without their bugs. No planted bug is now left that shows that `incidents` can fail. These changes, and that of `dead-canaries`, have had no second reader.

`planted` used to play all of each bug's seeds, over 2,000 in all. It now plays them in growing batches, and stops at the first that shows the bug. Most show within a dozen.

## `chaos`

These were runs of `--mixed --minutes 3 --hosts-per-region 2`. **One of four passed, and they had only 131 faults.**

| Seed | Result |
|---|---|
| 52001, and 52002 with `--chores all` | The fleet did not start, for want of a leader, at a load of up to 940. So no chore was played. |
| 52003 | **Failed,** with 54 faults: deadlines of P1, P5, P8 and P9 were missed, and the last `ship` found no leader (P10). The controllers went through 29 terms, twelve of them after the last fault of one. No request failed without an excuse. That looks like starvation, and it was not played again. |
| 52004, with `--lost-hosts` | Passed, with 77 faults, in 599 CPU seconds. |

## The check from outside

These were the 98 scenarios that CI leaves out, with seed 5201 and 0.1.1 as the previous version. **94 passed,** among them every upgrade. The run was stopped after 21, and went on with half the threads.
That abandoned ten plays unjudged, which were begun again. One of them, of `probes-on-a-busy-branch`, was already a second try.

| Failed | What happened | Cause |
|---|---|---|
| `migration-is-not-repeated` | D128: a migration started on a host 2.7 s after the order to drain it. | **The product.** A new leader had not yet given the drain its turn, and chose among all hosts that still counted. e36a1e22 mends that. The scenario has not been played since. |
| `last-replica-stays` | D125: the last replica was not named, because it had been stopped, 4.5 s after the other two had died. | **The product,** and known. With 174a5910, seeds 5201 and 4 passed. The rule for D124 said nothing, since it allows 8 s for a death to be noticed. |
| `reboots-in-turn-on-six` | A sound build was barred. | **The product:** [X5](bugs/X5-one-host-went-down-twice.md). |
| `random-day` | D34: three minutes after the last merge, about a third of its commits were live. It had seven bad ones. | **Not settled.** It ran at the worst of the load, and rounds kept ending, but no train left for 130 s. Probes shared its two builders and four canaries, and may have slowed the rounds. |

## Thin margins in CI

These are the seconds that a wait took in three earlier runs of CI. Only the waits that print their time could be compared. No limit was changed.

| Scenario | Quiet | Loaded | Limit |
|---|--:|--:|--:|
| `three-culprits-in-a-row` | 59, 70 | failed | 120 |
| `broken-canaries` | 52, 54 | 95 | 90 |
| `fix-opens-the-gate` | 45, 48 | 65 | 90 |
| `mirror-serves-a-broken-package` | 18, 18 | 60 | 60 |
| `database-takes-turns` | 18, 24 | 65 | 90 |

`broken-canaries` passed only because a wait does not count the time for which the checker itself overslept.

## The second pass, at 9477b916

Two commits came later: merges that share an edit with a held commit, and one phrase of `commits`. All four lanes ran at once on 32 cores, at a load of 300 to 750, which was again too much.
These are first runs, and nothing was played again. The pass was stopped after 30 minutes, so `half-a-percent.yaml` was not played and `chaos` fell short of 2,000 faults.

| Test | Result |
|---|---|
| `scenarios/faults` | 56 of 56 pass |
| From outside, whole, seed 5301, with upgrades from 0.1.1 | 3 of 228 fail, and five more are the known bugs' |
| Planted bugs | 56 of 58 are caught. `save-the-bake-early` escapes its 20 seeds and `stop-the-last-replica` its 12, so `make planted` fails |
| `chaos --mixed --minutes 3 --hosts-per-region 2` | **13 of 25 runs fail,** with 1,734 faults in all |

**None of the failures below is mended,** and the causes come from a first look at the records.

| Run | Violation | Cause |
|---|---|---|
| `orders-race-for-turns` | Two replicas of one shard were down together for 0.2 s, where the file keeps two of three | A fault of the product. One pin had both hosts. The second was switched 0.3 s after the first had begun to leave its balancer, some 8 s after that one's own turn. |
| `reboots-in-turn-on-six` | A sound build was barred | X5. |
| `reboots-in-turn` | A sound build was rolled back, and not barred | Two hosts rebooted twice under it. |
| `chaos` 530108, `--lost-hosts` | P9: a rollout left out a commit that was live | Unsettled. The release before it had the same build and lacked the same two commits, which points at the checker. |
| 530103, `--chores all --host-memory-mb 20` | P4: a canary run had a host that was no canary | Unsettled. It was a single host, as is borrowed in an incident, but the checker knew of none. |
| 530101 | P6, P10: a stage waited 3 minutes for a soak of 2 s | Unsettled. A build that crashes after 6 s had passed the first stage, so its soak may rightly never end. |
| 530102 | P3: one request of 141,298 timed out | Perhaps the load. |
| 530105, `--slow-servers --slow-shippers` | A store exited again and again | Its disk went on giving errors. Whether the lab had failed to undo a fault was not found out. |
| 530112, `--chores all --lost-hosts` | After a restore, a stage waited for a thaw. One commit was also 0.4 s late | Unsettled. |
| 530107, 530115 to 530118, 530121, 530125 | Commits or a verdict came late, by 0.3 to 43 s in the lines that were read, or a rollout was still running | Perhaps the load. |

### New seeds of `explore`

They begin at 11000000. The first 8,250 ran at 6256f3d1, and seven had a violation. The other 1,750 ran at 9477b916, and had one.

| Seeds | Violation | State |
|---|---|---|
| 11000120, 11001111, 11007382 | A bad commit was convicted after two rounds on a lone canary, and one in which a second canary ran only the suspect. That one could have been sick. | Mended: it counts once it has run the control too. |
| 11002893 | A host was frozen until a permit ran out, and took that for a start that had failed beside its unhealthy program, which it then stopped. | Mended: the first such start shows nothing. |
| 11004891, 11008094, 11009417 | A sound commit never shipped. In the first, one commit breaks the build, the next crashes, and the fix of the second conflicts with the first. | **Open.** |
| 11005464 | A release left out a commit together with its revert, in a service that holds no commits. Its bytes were those of the whole branch. | **Open,** and perhaps the checker's fault. |
