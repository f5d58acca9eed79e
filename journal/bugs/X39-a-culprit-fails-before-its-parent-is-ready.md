# X39. A culprit that fails before its parent is ready is never convicted

Open: a fix was made and undone. It was found in the attack on [X9](X9-a-late-report-hides-an-unfair-round.md), and shows without that fix too.

## How it showed

In the rollout package's rig, a culprit crashed a second after it was ready, and its parent took three seconds to become ready. After ten minutes of trials there was no conviction.
With a parent that is ready at once, there is one. It has not been tried on real processes.

## Cause

Such a round ends with "it was not running yet when the suspect failed", and counts for nothing, since an outage may have held up the parent too. The next trial is staged in the same way.
Only a parent that had not even been started is sent ahead next time, and the suspect then waits for its start, not for its health.

## The fix that was undone

After three such rounds the parent went first, and the suspect was started once that was healthy. A round did not count if the suspect then failed without ever having been ready, and the parent's head start
was no part of the time for which it had to stay healthy. In the rig the culprit was convicted after 48 s, or after 134 s if its parent took 20 s to become ready. It is commit d2e08657.

It was measured in `explore`'s world, with only sound commits, programs that start within 3 s, and 16 seeds of 60 outages of starts or of health, each 1 to 4 s long and about 1 to 10 s apart.
Only 2 rounds ended with a parent that was ready too late, so the second row has the suspect wait in every round. `explore` has no outage that ends only new programs.

| | Rounds | Lost by a sound commit | Not counted, since the suspect never became ready | Sound commits reverted |
|---|---|---|---|---|
| Before | 226 | 2 | | 0 |
| The suspect always waits | 211 | 0 | 27 | 0 |

## Attacked

Somebody else gave the rig such outages. A sound commit takes 1 s to become ready, and its parent 5 s. Each time that the commit has been ready for a second, an outage ends every program that has been ready for 1.5 s or less.
With the fix the commit was convicted in its sixth run, since its parent was always too old to be harmed. Without the fix it is not. That breaks D38.

It takes outages that are timed just so, six runs in a row. With outages that come and go by the clock, and a commit that is ready at once, no conviction was seen in 23 runs with the fix, or in 108 without it. Both sweeps were cut short.
But a wrong revert is worse than a culprit that must be reverted by hand, so the fix was undone.

What has not been tried is to delay the suspect by the difference of the two start times, so that both become ready together. Neither would then be older than the other.

## Tests

`TestBugX39ACulpritThatFailsBeforeItsParentIsReadyIsNeverConvicted`, in `knownbugs`, shows the bug.
`rollout.TestOutagesThatEndOnlyNewProgramsDoNotConvictACommitThatStartsSooner` fails with the fix that was undone.
