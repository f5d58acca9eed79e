# BY3: a repeated `ship` reported a rollout that could not finish

**Found by** a tester (a model), in "bytes".

**How it showed.** A killed job ran again with other bytes, and exited with 0 for the first build, which no store had.

**Cause.** An order's digest left the build out, on purpose, so that a job could build other bytes when it ran again.

**Fix.** The receipt keeps the build, and another build is another order. It stands beside the digest, which stays as it was, so stored receipts and older controllers still compare. A killed upload now uses no key.

**Cost.** A job that builds other bytes under the same key exits with 4, and needs a new key.

**Test.** `TestARepeatMayDifferInItsReasonButNotInItsBuild`, `TestAKeyIsRefusedForADifferentOrder`
