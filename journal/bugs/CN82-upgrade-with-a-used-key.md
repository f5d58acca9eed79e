# CN82: `upgrade` of another binary, with a used key, exited with 0

**Found by** a tester (a model), in "connectors".

**How it showed.** It printed the first rollout's "Succeeded".

**Cause.** An order's digest left the build out.

**Fix.** As for [OR21](OR21-other-files-same-key.md).

**Cost.** As there.

**Test.** `TestARepeatMayDifferInItsReasonButNotInItsBuild`
