# OR26: a repeated `apply` reported changes that it did not make

**Found by** a tester (a model), in "orders".

**How it showed.** It printed "c" -> "b", and the fleet kept c.

**Cause.** The command compared its file with the present service.

**Fix.** With `--key`, the command first asks whether the key is used. If so it checks, uploads and compares nothing, and says that the answer is the earlier one.

**Cost.** One more call, GetKeyUse, for `apply`, `ship` and `upgrade` with `--key`.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
