# OP91. `keep` ended the turns of a rollback

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The controllers were lost while the hosts of a `stop-first` service with `max_unavailable: 1` took turns to follow a rollback. At `keep` all three were down at once.

**Cause.** `keep` cleared the turns, and brought back only those of a rollout.

**Fix.** It also takes a rollback's turns from the goal.

**Tried.** The goal does not say who has had a turn. A first version took every other counted host of those stages to have one. A tester (a model) showed that one dead host then filled the bound (CO220): the bad build served for 166 s, against 37 s without a restore. Now nobody is taken to have one.

**What is left.** Hosts that are still switching at `keep` do not count, so up to twice the bound may be down, once. knownbugs/OP91 shows that. By reading, the same holds for a host that has fallen silent in its turn of a rollout.

**Cost.** The leader's time for the turns begins anew. Each host still stops waiting by its own timer.
The bound is that of the file on record, so one that is newer than the backup must be applied before `keep`.

**Test.** `TestKeepLetsTheTurnsOfARollbackGoOn` in internal/control/state, and the tester's script.
