# OR25: the repeat of a finished order exited with 5 for ever

**Found by** a tester (a model), in "orders".

**How it showed.** That was after its token had expired, or its service had been deleted.

**Cause.** The answer was made from the present state.

**Fix.** The receipt keeps the answer.

**Cost.** Receipts of `apply`, `hosts` and `token create` are larger.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
