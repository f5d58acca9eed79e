# A second reading of the tests that were replaced after 0.1.1

A test that is rewritten together with its code can come to assert whatever the code does. So a model that had written none of the changes read
the removed lines of the tests and checkers from 6f79f99f to 31fb9b8a, against [the changed promises](../check/PROMISES.md#what-has-changed-since-011).
For the rewrite of blame it read the lab's checkers and scripts, but of the deleted unit tests only the names.

## Made stricter

| What | Why it was too weak | Now |
|---|---|---|
| `explore`, P3: when a healthy program may be stopped | It took the goal's word that an operator had ordered the stop. No operator in `explore` gives that order, so a controller that made one up would have passed. A start in any stage counted as evidence. | The goal excuses nothing, and the start must be in the host's own stage. |
| D19 and D66 in `check/PROMISED.md` | The new wording was right, but no scenario that was named for it had a program that saves slowly, or waited for a supervisor to be replaced. | `slow-save` and `hand-over`. |
| `restore-from-a-backup`, and `chaos` | They order `keep --recorded` at once, so they never see whether hosts stay as they are. | `restore-changes-no-host`. |
| D37, D39, D50 and D74 | They still had the old wording. | Reworded. `secrets-across-a-rollback` judges D50. |

## As strict as the new promise

| What | Reading |
|---|---|
| `explore`'s test of a rollback of settings | It wanted a stop on a guess, and now wants none. |
| `explore`'s order of stages | After a withdrawal, code and secrets may have passed a gate apart. Each must still have passed it. Any earlier withdrawal opens this, and not only the one that joined them. |
| `reconcile`'s transcripts | Each stop after a time became a stop after evidence. The lines that want *no* stop now have that evidence too, so they are stricter. `keeping.txt` has 24 hours without it. |
| Four tests in `blame_test.go`, and `hoarding_test.go` | They tested the guesses, which are gone. `wayback_test.go` tests what replaced them. |
| The hand-over's tests, and H6 | The connection that stays is now tried on every front, and a supervisor that refuses is killed. They choose the supervisor by its process id, so only `hand-over` shows that a withdrawn agent's are the ones chosen. |
| `inherit_test.go` | It lost the fallback that no longer exists, and a skip. |
| `steer_test.go` | A skip became an assertion. Where Multipath TCP is off and the test is root, the fallback to the proxy is still untested. |
| The builder's test world | It runs builds with `set +e`, and believes an earlier tip at once. `script_test.go` and `stale_test.go` test the real rules. |
| The twin pointers of Git LFS | The faulty build is no longer wanted to be blamed, only not to ship. A sound one with the same bytes now does not ship either, which the changelog says. |
| The builder's reverts | The job is handed out a second time, as the controllers do. No expectation changed. |
| `TestTheReferenceIsCurrent` | It compares the whole page with the code, where three tests looked for names. |
| `controller/machine_test.go` | The logs of 0.1.0 are replayed to the same final state in `migrate`. A controller no longer stops at a field that it does not know: `statelog` tests that it keeps it. |
| Tokens, unproven builds, and keys that are not on record | What was allowed under conditions is refused, and the tests say so. |
| The lab's checkers of blame | A trial no longer excuses a bar. The rule that a release leaves out only what was reverted became four rules about holds. |
| About a hundred service files in tests | They state `waves: [100]` and `bake: 0s`, which were the defaults. |

## Left as it is

- No test now wants a round to be thrown out because its control started after the suspect had failed. That rule is gone on purpose: see [holding commits](holding-commits.md).
- `explore` never orders `rollback --stop-first`. The transcripts and `no-stop-on-a-guess` do.
- Most of the [newer promises](../check/PROMISED.md#promised-since-011) have no judge from outside.

## What the new scenarios found

| Scenario | First run | Cause |
|---|---|---|
| `orders-in-flight` | Orders that raced were told the same version of a secret. | **The product.** The answer was read from the state after the order. It is now in the order's receipt. |
| `no-stop-on-a-guess` | The reason for `rollback --stop-first` was not in the audit record. | **The product,** mended. It was first taken for a fault of the judge, which did have one there too. The scenario also read a wrong field of the status. |
| `secrets-across-a-rollback` | A build had two rollouts for one order, and a rollback left no ending. | The judge. It now allows one rollout of settings for each order that rolls a secret out, and looks for `--secret` and `--stop-first` only in the audit record. |
| `restore-changes-no-host` | The judge crashed. | `keep` records a lost success again, without counts. The judge passes over that one record, and its hosts are judged by what their clients got. |
| `new-version` | Endings changed. | The judge. The command line of 0.1.1 cannot show a stamp's new `clockRun`, so that field is dropped from the records of upgrades. |

`new-version-leads-early` tested a mixed cluster, which can no longer form. `new-version-one-by-one` upgrades the controllers in the old way, against the manual, and wants nothing lost.

## A later reading, whose findings are not mended yet

- `explore`'s `goesBack` does not require that the earlier rollout succeeded. An order that matches a failed one skips the rules about commits that are left out.
- Under `going-back`, `returnedTo` is permanent and covers all stages. A secret that was rolled back is checked only at that entry, so a later rollout could bring it back unnoticed.

## What that reading led to outside `explore`

| What | Why it was too weak | Now |
|---|---|---|
| A build that `keep` takes over after a restore | The judge passed over all its starts and all its successes, for ever. | Only the one rollout that `keep` records lacks counts. It stands from the restore on, and can be undone or superseded like any other. Two doctored records show that. |
| Rollouts of a secret | Each version was allowed one for the same order. | Each order gets the first rollout of settings after it, and no other. One doctored record. |
| `released/open.txtar` | It passed a stored service that reverts only after its file is applied again. | Before the file is applied, `where` must announce the revert, and the file must change `revert_after` alone. The fleet's clock cannot be put forward, so `new-version-reverts-unprompted` sits the ten minutes out, outside CI. |
| P9 in the trains' judge | Only two scenarios looked at what a release lacks, and none at the rounds before a revert. A bad commit could be reverted on one failure. | Three rules for every scenario, each with a doctored record. |

The reproduction of X70 has the old helper word for word, and calls it once where it called it twice. So it is no weaker, but the product is: one outage again counts against
the agent after 0.1.0. The bug's description says so, and its entry in this journal now does too.

## `explore`, tightened after that reading

- `goesBack` now needs an earlier success. A secret that was rolled back may be in no later goal, and the version that replaces it passes only the gates that it had passed.
- The feature `holding` has `hold`, `free`, `in_order` and `Depends-On`. Its first 100 seeds found one fault (seed 67). A branch that is cut short has its head queued again.
  A release of a dropped commit was then not known to contain that head, so a live commit could be held and left out. A dropped commit now records its parent.
  They also showed that a whole id was called ambiguous if it began another, which cannot happen with git's ids.
- Thirteen planted bugs of blame were played, three of them new. Twelve were caught. `keep-the-sides` was missed, because no seed had a host that stays sick. With the feature `sick-canary`, 5 of 40 seeds
  name a sound commit under that bug, and none of 60 without it. The checker files that under P9, so the bug's label changed from P5.

## The tests that changed with reboots, outages, mirrors and frozen builds

A model that had written none of those changes read the removed lines of the tests and checkers, from a4cc6e51 to 3cb7a4a8.

| What | Reading |
|---|---|
| A served bake, in `lab/check` and `explore` | As strict as the new D23. One process must have lasted a whole bake, and only a restart of the host may have ended it or any after it. |
| Hosts out of the count, in `lab/check` | As strict as the new D25 about the limit and the names. It is looser about the cause: a host may be called silent if anything has ever harmed it. The judge from outside wants it silent during that rollout. |
| Bars, in `lab/check`, `explore` and `state` | They allow the bar at a conviction again, as P5 says, and only with the rounds that a revert needs. |
| `git-history` and `force-push-with-publish` | **They expect something else,** and the end of PROMISES.md does not list that. A force push back past live commits used to take hosts back by itself, and now needs an order or a commit. No statement promised the old way, D88 is stronger for it, and the changelog says so. Neither waits out the old 30 s, so `replica-lags` now lags for 45. |
| `reconcile`'s transcripts | A candidate is given up at its second failure, and no longer its third. The counts of failures above 20 now vary. No line about a start, a permit or a stop was weakened. |
| `stuck-rollout.txtar` | One host that leaves no longer blocks a rollout, so two leave. Every assertion is still there. |
| `restore.txtar`, `elsewhere_test.go` | They expect the lost release in the history, and a job for a commit that has failed. Both are as narrow as the new behaviour. |
| The builder's tests | A build may now read the mirror of its own repository, which the page on security says. The other attacks follow the new paths. A mirror is replaced only if it is damaged, and the test now wants both halves of that. |
| `explore`'s rules for going back | Stricter, as the reading above asked. |
| `explore`'s fleet | Relays are now members in every run. That may change what a recorded seed plays, as any new message does. |
| `cache`'s test of damage to a base | **Weaker.** With mirrors, a host lost no build when a whole base was overwritten, cut short or deleted. Parity mends one chunk. No statement promised more, but a cut-off host that loses a base now has neither good build until it reaches a peer. |
| `guards_test.go`, `sim`'s floor for one core | The first stages its case by orders, and wants the same. The second follows the simulator's new cost of hashing. |
| `explore`'s date of a rollback (688dfac3) | It is forgotten only while that rollout runs again, so failures from before a lost rollback's repeat count as evidence. They are real failures of the running candidate, so no wrong bar is excused. |
| `explore`'s holds by order | New rules. A commit is also excused for what it `Depends-On`, as P9 says. |
| `explore`'s end of a hold, and its straggler among 200 | A hold ends only after an operator's own rollout of the commit has succeeded. Whether it still counts as shipped is the product's word, so a wrong `shipped_in` after a withdrawal would go unseen there. One host of 200 may be missing, as P6 says. |
| `shared-files` | Its build makes hard links from `$HOME`, which an overlay refuses, so it failed. It now states `plain_checkout`, as the upgrade steps say, and is otherwise the same. Its reader made that change. |
| `incidents` | **Looser:** its world is audited 64 times more seldom, for speed. `explore`'s own runs are as before. |
| The lab's `ship` step | It now lets commits replace its build, and ends no freeze. So the lab never plays a kept hotfix. `hotfix-without-a-freeze` does. |
| `check/fleet/crashes.py` | New, and it can fail: it counts the runs that answered clients. |
| The test under systemd | Its agent now has `--build-memory`, so the default is no longer tried there. |
| Planted bugs | `keep-the-sides` has the same edits. It is now caught by a run with a sick canary, as a sound commit that is named, so P9 is the right label. Others only follow the code. |

The rest were renames and new arguments.

Three rules of `check/fleet/rules.py` were replaced by that same model, so somebody else should read them: `has_served_a_bake` and `wrongly_uncounted` for the new P6,
and `goal_is_lost`, which leaves a start that obeyed a lost withdrawal to the first of the two judgements. The records of upgrades also lose `allCount`, which the command of 0.1.1 cannot show.

## The weaker rules, tightened

| Rule | Now | Shown by |
|---|---|---|
| `has_served_a_bake` | The program logs when it is ready. A bake counts from then, and the running program must be ready too. A power cut that a scenario makes for a build is a failure. | A doctored record, and `build-reboots-hosts-late` |
| `wrongly_uncounted` | A host must have been silent or slow for the rule's time. A percentage is no longer rounded up. | A doctored record |
| `goal_is_lost` | The first judgement also has the answers of the second after the loss. | A doctored record |
| `allCount` | It is recorded beside the ending. Only a success that the previous version may have decided can lack it. | Two doctored records |
| `shared-files` | It runs under the overlay, and makes sure of that. Its outputs are hard links to sources that the builder changes in place. The former build is `shared-files-in-a-plain-checkout`, which CI does not play. | |
| Silent hosts, in `lab/check` | Something must have harmed the host during the rollout or the 30 s before it, and something at least the rule's time before the ending. Any fault of a relay or a controller still counts for every host. | Four stories |

Every scenario of `fleet` that CI plays was then played once, at 94004547 and a load of about 330. Of 53, `permits` failed: three frozen agents died of SIGHUP, in the second in which the shell that had started the check
ended. That is what the kernel does to a process group that is orphaned with stopped members. In a session of its own, at c0b6a545, it passed.

## Three later changes

A model that had written none of them read these.

| What | Reading |
|---|---|
| `explore`'s `checkUncounted` (dbc1c864) | **Looser than the promise.** The page on security lets a stolen relay take *its* hosts out of the count. The checker excused every host, for the theft of any relay. It now excuses only a host that was connected to the thief during that rollout. Seed 54, which led to the change, passes at 94004547, and none of 150 broke this rule. |
| `scripts/slow-servers.sh` (9962883c) | As strict. Its exit code never depended on a time. P6 takes excluded hosts out of the count, so the success is the right thing to time, and the time with all hosts is printed beside it. But the ratio of that success to a day with no fault has not been measured by it: 64.7 s is one loaded run. The manual's 4.37 is the other figure, which the script now gives only in seconds. |
| Secrets in `check/` (75f620d3) | `orders-in-flight` is as strict: each order must still make exactly one version. The random days passed `--again` for every value, and so no longer played the ordinary order. They now pass it only for the one value that recurs. Nothing from outside races two orders with the same value and no `--again`. |

## Five more changes

A model that had written none of them read these at ad394778, against the end of [PROMISES.md](../check/PROMISES.md).

| What | Reading |
|---|---|
| `explore` excuses a last replica's stop while a relay is stolen (16749bfc) | Looser than before, and no looser than the promise. The page on security lets a relay's key defeat `max_unavailable`, and P11 is about goals and successes. It is right to excuse every shard, since the thief calls all hosts healthy, and not only its own. The excuse ends once the last lie and the permit that rests on it have expired. The check of `run.advertise` comes first, and still applies. |
| `explore` excuses it after a rollback's last call (16749bfc) | Stricter than before: the old rule also excused every stop after half of the deadline. **Both take the product's word for when the last call is.** With a planted bug that makes it come at once, the 12 seeds of the shards' bugs found nothing. Seven tests of `rollout` failed, so that fault would not go unseen. |
| D74 ignores running times | Sound. A leader logs a life only with a success or once it has grown by 15 minutes, so the figure is a lower bound and no decision. 0.1.1 has no such field, so an upgrade can lose none. Lives that have failed are still compared whole. Nothing from outside would now notice if a new leader lost a sound life that was in the log. |
| CI's `shared-files` | The same commits, faults, limit and checksum, and it now demands the overlay. **It stages a different hazard.** Its outputs are links to sources, where they were links to a cache that the next build rewrote. The old build is kept word for word as `shared-files-in-a-plain-checkout`, so the whole check is stricter. CI alone has traded one case for the other. |
| `reconcile`'s transcripts omit `FAILED_AT_AGE` | No weaker: the fact came with the same commit, so no line of any transcript was lost. But at ad394778 no test said when a host must *not* report it. c699d75c added one. |
| The limit of 10,000 services is tested at 1,000 (84c77e48) | As strict about the rule, with the same assertions at the limit. **Weaker about the number:** no test now fails if the limit changes, or if another budget refuses a fleet's 10,000th small service. The former test was run once, and passed in about 10 CPU seconds. |

## CI, the planted bugs and the tests of turns

A model that had written none of them read the changes from ad394778 to a22128a5. It played no scenario and no planted bug.

| What | Reading |
|---|---|
| `.ci/run`, `.ci/run-package` | The same tests, limits and seeds, and `exec` keeps each exit status. Tests in real time now meet less load by accident, which had shown real bugs. `outside` has at most 3,000 threads, where it had 11,000. |
| `dead-canaries` | Stricter. Its waves have changed, but the old file passed with nothing shipped, and a fault that never fires is a violation. That fault asks only that *some* commit reaches every host, so the fix of the bad one need not ship while the canaries are dead. |
| `ship-a-probe`, `trim-the-canary-bake` | As strict: the same promise must be named. The first needs 68 seeds, so a run of 20 says little about that fault. |
| `ignore-the-control`, `hold-whatever-the-round-shows` | As strict about the bugs. **Weaker about `incidents`:** no planted bug now shows that it can fail. |
| Seeds in batches | As strict. Each seed is played once, and one batch must both fail and name the promise. |
| `[VERSION]` in `open.txtar` | As strict. 0.1.0 and 0.1.1 each get the very lines that they got before, and an unknown version is still an error. |
| `migrate`'s fixtures | As strict: the same two. 0.2.0 has no log to migrate, and `open.txtar` opens it. |
| The anchor in `rules_test.go` | As strict. The migration is still added in `init`, after the package's variables are set. |
| `explore` forgets a secret's rollback | Looser than before, and no looser than P10. The entry must have been lost, and no goal with it published or shown. |
| `nodesNeverFail` | No check changes. Only `incidents` sets it. |
| `TestAHostWritesItsBuildAgainWhenTheBaseIsDeleted` | The same assertions, and the host must now do without the store. |
| Two tests of lost single runs use a service with no source | The same assertions. A service with a source must now be told `--through`, which new tests cover. |
| `TestManyFilesAreSyncedTogether` | The same bound, which now leaves out the syncs of parity. |
| `unwritable-disk.txt`, `dns_test.go`, `holds_test.go`, `mergePin`, `fetchFromQuietCanary` | New wording or parameters, and no assertion less. |

The new tests of turns, rounds, reboots and postponed work passed 8 times of 8, and those of the supervisor and `reconcile` 15 of 15, as root and without the race detector.
