# CO19: An overtaken rollout was shown as rolled back, and served on

**Found by** a tester (a model), in "core".

**How it showed.** A `ship` overtook a rollout just after a bare majority had lost its stores. Hosts stayed on the overtaken build.

**Cause.** Only three kinds of command counted as a rollback.

**Fix.** Any command that ends a rollout as rolled back counts, a term's first included. See [CO10](CO10-a-later-order-hid-a-rollback.md).

**Cost.** As for CO10.

**Test.** `TestHostsLeaveARolloutThatIsOvertakenWithoutAStore`.
