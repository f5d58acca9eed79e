# M3. Slow builds make sound commits late

Found by a model that read the documents.

## How it showed

In `slow-builds`, two commits in three took over 30 minutes.

## Cause and fix

See [thirty-minutes](../thirty-minutes.md).

## Test

`TestSlowBuildsMakeNoSoundCommitLate` in internal/lab/sim, and probes_test.go and latefaults_test.go in internal/control/rollout. `knownbugs/run M3` shows what remains.
