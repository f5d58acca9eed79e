# OR45: a repeated `apply` was refused by the command's own check

**Found by** a tester (a model), in "orders".

**How it showed.** It said that two hosts would stop, though a repeat stops none.

**Cause.** The command judged its file by the present service.

**Fix.** With `--key`, the command first asks whether the key is used. If so it checks, uploads and compares nothing, and says that the answer is the earlier one.

**Cost.** One more call, GetKeyUse, for `apply`, `ship` and `upgrade` with `--key`.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
