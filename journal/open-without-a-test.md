# Faults that are known and have no expected failure yet

The [known issues](../README.md#known-issues) list the bugs that a test shows. These were noted while the bugs of 0.5.0 were fixed, by the models that fixed them, and still need a test or a fix.

## What remains of fixed bugs

| Bug | What remains |
|---|---|
| U1 | A restore loses the bars before the last 128, if no store is connected at `keep`. |
| NF6, OU4 | They remain in fleets that 0.5.0 has already migrated. For OU4 that is the case of an emptied `--data`. |
| OU9 | It remains for a second new service that shares a `run.user`. |
| K6 | An older file that is copied over the path which was applied last looks like an edit. |
| CT8 | An old program can still be scraped on canaries, with agents or relays of 0.5.0, and behind a `tcp` main port after two minutes. |
| U7 | A rollback is still refused while a later stage gets its first `run.data`. |
| TK13 | One healthy host is enough for a rollback of code to keep a new secret. |
| TK15 | Secrets and restarts can still keep commits waiting. |
| U13 | `min_healthy` keeps no host that lacks the label. |
| U14 | Failures of background processes are not seen in containers. |
| U24 | After a restore, a plain `approve` may go to a release that its stage already runs. That was not reproduced. |
| U33 | On a rough day, only 2 of 54 culprits are reverted. |
| SD12 | A builder of 0.5.0 still shows it. |
| CL2 | `watch --each` reports a shard's older success, if the last shipment never reached that shard. |
| CT13 | A grant cannot name a family. |

## Seeds of the explorer that end in a violation

None of these has been traced to its cause. A seed plays another history once the code has changed, so each names the commit near which it was seen.

| Arguments of `explore` | Near | What shows |
|---|---|---|
| `--seed 77007` | d1bad650 and b993d31b | A goal keeps a secret that was rejected in the second stage. |
| `--with turns,stop-first,stages,pins --seed 22118` | d1bad650 | Hosts are pinned again after an election that lost the unpin. The checker may only lack that loss. |
| `--with turns,stop-first,stages,pins --seed 22309` | d1bad650 | A host stops its program after a secret's rollback, with no successor that needs that. |
| `--with shards,pins,tryouts --seed 21108` | 13efac9f and d1bad650 | A commit is left out without a lost round. |
| `--with data --seed 913019` | 952bd7d9 | Three hosts switch where two may. |
| `--with restarts,hotfixes,canaries --seed 7303` | f1b7db51 | The train seems to replace a hotfix that never started. |
| `--days --seed 91002` | 13efac9f | A commit waits for an approval of settings. |

The check `test/check/stack` did not settle after its restore with the seeds 921, 9401 and 90211. Its calm has since been given the new flags, and has not been played again.
