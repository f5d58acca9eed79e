# Faults that are suspected, and have no test yet

Second readers suspected fifteen faults in the code for stacks, scale and rounds, after they had mended seventeen others.
Each was to get a test, and then a mend or a folder in `knownbugs`.

All fifteen are settled. See [pins](pins.md), [order](order-between-services.md) and [single runs](single-runs.md), among others.

Of 768 new seeds of `explore` at 495653ed, two had a violation. [One is mended](shards.md#a-last-replica-that-was-stopped), and [the other was the checker's fault](going-back.md).
Of 400 more, over mixes of pins, order, going back, holding and lost hosts, two stalled, and both are mended. The one below is from another run, and may play differently since.

| Command | Violation |
|---|---|
| `--with pins,shards --seed 8100014` | The train waited for an `unpin`. By the log, a verdict in a later stage had gone back to a hotfix, which rightly revives its pin, 10 s after the model's operators had unpinned for the last time. |

Another seed shows a fault of the judge. [Quicker reverts](quicker-reverts.md#three-more-seeds) has its cause.

| Command | Violation |
|---|---|
| `--with holding,probes --seed 8100006` | A bad commit was convicted, although one round's control had started 3 s after the suspect crashed. |

[The last fault tests](fault-tests-before-0.2.0.md#the-second-pass-at-9477b916) left further failures open, of `explore`, `chaos` and the check from outside.

## Turns, rounds and hosts

These come from reading a22128a5. None has been reproduced.

| Area | Suspicion |
|---|---|
| Health | A health command that never gets started takes eleven timeouts to fail, where it took one. A build that starves its host is found out that much later. Its proofs stop after about 6 s, so it should serve no bake meanwhile. |
| Rounds | A whole round whose control fails or is cancelled no longer counts as lost. If that control fails every time, a convicted commit stays held and is never reverted. |
| Reboots | `oldBuildGoesDownAsOften` takes a relay's word, with no proofs, and may excuse any number of rollouts in a row. A stolen relay could so keep a build that reboots hosts from being barred. It is still rolled back. |
| Notes | The agent's loop waits up to 1 s for each note. If the disk takes no writes and `/run` is slow without hanging, new goals for many services add those waits up, and a rollback waits behind them. |
