# OR42: a repeat under other credentials ran twice

**Found by** a tester (a model), in "orders".

**How it showed.** A second admin repeated a `secret set`, and the old value became the newest.

**Cause.** A key belonged to its caller.

**Fix.** It also holds for other callers' orders of the same kind for the same service. One set of keys for all would let a team's pipeline take another's keys. At first the reason did not count, and `TestNobodyGetsAnothersName` showed a second person's freeze being confirmed and not made. So for a freeze, another caller's reason must be the same too.

**Cost.** Each order with a key reads through the receipts, 10,000 at most.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
