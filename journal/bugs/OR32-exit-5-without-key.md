# OR32: exit code 5 came without the key

**Found by** a tester (a model), in "orders".

**How it showed.** With a full disk under its output, `token create` gave no key to repeat with.

**Cause.** Only one of the ways to exit with 5 named it.

**Fix.** `Main` adds it to all of them.

**Cost.** None.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
