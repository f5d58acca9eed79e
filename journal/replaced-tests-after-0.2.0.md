# A second reading of the tests that were replaced after 0.2.0

A test that is rewritten together with its code can come to assert whatever the code does. So a model that had written none of the changes read
the removed lines of the tests and checkers from 6f79f99f to 31fb9b8a, against [the changed promises](../test/check/PROMISES.md#what-has-changed-since-020).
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
- Most of the [newer promises](../test/check/PROMISED.md#promised-since-020) have no judge from outside.

## What the new scenarios found

| Scenario | First run | Cause |
|---|---|---|
| `orders-in-flight` | Orders that raced were told the same version of a secret. | **The product.** The answer was read from the state after the order. It is now in the order's receipt. |
| `no-stop-on-a-guess` | The reason for `rollback --stop-first` was not in the audit record. | **The product,** mended. It was first taken for a fault of the judge, which did have one there too. The scenario also read a wrong field of the status. |
| `secrets-across-a-rollback` | A build had two rollouts for one order, and a rollback left no ending. | The judge. It now allows one rollout of settings for each order that rolls a secret out, and looks for `--secret` and `--stop-first` only in the audit record. |
| `restore-changes-no-host` | The judge crashed. | `keep` records a lost success again, without counts. The judge passes over that one record, and its hosts are judged by what their clients got. |
| `new-version` | Endings changed. | The judge. The command line of 0.2.0 cannot show a stamp's new `clockRun`, so that field is dropped from the records of upgrades. |

`new-version-leads-early` tested a mixed cluster, which can no longer form. `new-version-one-by-one` upgrades the controllers in the old way, against the manual, and wants nothing lost.

## A later reading, whose findings are not mended yet

- `explore`'s `goesBack` does not require that the earlier rollout succeeded. An order that matches a failed one skips the rules about commits that are left out.
- Under `going-back`, `returnedTo` is permanent and covers all stages. A secret that was rolled back is checked only at that entry, so a later rollout could bring it back unnoticed.
- In `check/fleet/check.py`, `was_kept` never expires, and `exact_success` skips every later success of that version. The allowance for settings rollouts is granted again for each version.
- `released/open.txtar` would pass a migrated service that reverts only after its file has been applied again.
