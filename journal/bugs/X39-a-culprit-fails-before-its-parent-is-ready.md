# X39. A culprit that fails before its parent is ready is never convicted

Open. It was found in the attack on [X9](X9-a-late-report-hides-an-unfair-round.md), and shows without that fix too.

## How it showed

In the rollout package's rig, a culprit crashed a second after it was ready, and its parent took three seconds to become ready. After ten minutes of trials there was no conviction.
With a parent that is ready at once, there is one. It has not been tried on real processes.

## Cause

Such a round ends with "it was not running yet when the suspect failed", and counts for nothing, since an outage may have held up the parent too. The next trial is staged in the same way.
Only a parent that had not even been started is sent ahead next time, and the suspect then waits for its start, not for its health.

## Fix

None has been tried yet. After a few such rounds, the suspect could wait until its parent is healthy. But an outage that begins in between then counts against the suspect, and X9's table shows that sound commits
get reverted that way. So the change needs the same measurement first.

## Tests

`TestBugX39ACulpritThatFailsBeforeItsParentIsReadyIsNeverConvicted`, in `knownbugs`.
