# OR21: `ship` of other files, with a used key, exited with 0

**Found by** a tester (a model), in "orders".

**How it showed.** No host got the files.

**Cause.** An order's digest left the build out, on purpose, so that a job could build other bytes when it ran again.

**Fix.** The receipt keeps the build, and another build is another order. It stands beside the digest, which stays as it was, so stored receipts and older controllers still compare.

**Cost.** A job that builds other bytes under the same key exits with 4, and needs a new key.

**Test.** `TestARepeatMayDifferInItsReasonButNotInItsBuild`, `TestAKeyIsRefusedForADifferentOrder`
