# X145. A bad build passed a comparison with its own unjudged last wave

Fixed.

## How it showed

In the leader's test rig, during the attack on [X74](X74-compared-with-a-barred-builds-time.md). A build was bad only when every host had it. Its last wave ran out of time, because one host was silent, or because the comparison had no data.
It was tried again at once, and succeeded.

## Cause

The baseline skipped only rollouts that had been judged to go badly. But this build had been on the hosts until a moment ago, and so was compared with itself.

## Fix

The baseline also skips every rollout that was rolled back from its last wave. A baseline that has no data would then be kept for ever. So the stage pauses after a rollout has run out of time in its last bake,
and the next has a fresh one. Commits then go ahead of a retry of settings, as they do after any deadline.

## Cost

A service with comparisons pauses for five minutes or more after such a deadline. A `ship` within that pause has the same baseline, with or without data. A bad build that closely follows any rollback of a last wave takes one more rollout, and the pause, to be barred there.

## Tests

`rollout.TestABuildIsNotComparedWithItsOwnUnjudgedLastWave` fails without the fix. `TestAGapInTheDataDoesNotStayTheBaseline` and `TestACommitGoesAheadOfSettingsThatKeepLackingData` guard against what it could have broken.

## Attacked

By somebody who had not written the fix, in the leader's test rig. With the fix taken out, the first test fails and the two guards pass.
The fix missed a deadline under a bare majority ([X165](X165-a-bare-majoritys-deadline-left-no-mark.md)). And a commit that always ran out of time in its last bake
held back older commits ([X166](X166-a-commit-without-data-held-back-older-ones.md)) and settings ([X167](X167-a-commit-without-data-held-back-settings.md)) for ever. All three are mended.

After those mends, 60 random runs each had one outage or a bad build, with gaps in the data, a silent host, a bare majority, commits, new settings and changes of leader.
No sound build was barred and no bad one succeeded. Once the faults had ended, the bad build was barred, a fix shipped, and no settings were left waiting. Nothing was tried on real processes.
