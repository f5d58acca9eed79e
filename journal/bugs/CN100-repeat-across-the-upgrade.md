# CN100: the repeat of a file of services ran again after the upgrade

**Found by** a tester (a model), in "input-fixes".

**How it showed.** Its first service was applied again, and an old setting returned.

**Cause.** The fix for OR30 changed that service's key, and stored receipts have the old one.

**Fix.** The command looks for the old key, and repeats those orders as they were given.

**Cost.** One more call.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
