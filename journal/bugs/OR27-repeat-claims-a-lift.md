# OR27: a repeated `apply --retry` claimed to lift a bar

**Found by** a tester (a model), in "orders".

**How it showed.** It named a build that had been barred since, and stayed so.

**Cause.** The answer was made from the present state.

**Fix.** The receipt keeps the answer.

**Cost.** Receipts of `apply`, `hosts` and `token create` are larger.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
