# OR28: a repeated `hosts label` was answered from later state

**Found by** a tester (a model), in "orders".

**How it showed.** It showed a later order's label.

**Cause.** The answer was made from the present state.

**Fix.** The receipt keeps the answer.

**Cost.** Receipts of `apply`, `hosts` and `token create` are larger.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
