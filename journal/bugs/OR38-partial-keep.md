# OR38: `keep` exited with 4 after keeping and thawing a service

**Found by** a tester (a model), in "orders".

**How it showed.** Another service had been refused.

**Cause.** A command of several orders had its last order's exit code.

**Fix.** One place turns 4 into 5 if any of the orders was carried out.

**Cost.** None.

**Test.** cmd/fleetwave/testdata/first-answers.txtar tests that place, with `apply`.
