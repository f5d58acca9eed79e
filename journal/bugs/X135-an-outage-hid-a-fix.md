# X135. A culprit was reverted because an outage had failed its fix

Partly fixed: see [what is left](#what-is-left). The attack on the last fix of [T5](T5-reverted-after-its-fix.md) found it, but it is older.

## How it showed

In the rollout package's rig, `bad` was followed by `fix`, and nothing could start for a while from the fix's merge. An outage of one second was enough for `bad` to be reverted, which takes out a fix that conflicts too.
That happened in 9 of 18 timings.

## Cause

One failed run of a later commit showed that it was no fix. It had no control, so an outage was noticed only if it also struck the culprit's trial. A build that fails on top of a culprit was already tried twice.

## Fix

A possible fix that has failed on canaries must fail again, after another program has been started and has done well in that region. Any pass will do, or a round of a trial that the parent has won.
If there has been none, the leader runs the stable release. Should that fail too, the hosts are doubted or there is an incident, as ever, and the fix's failure no longer counts.
The second run is in the region of the first, so that a pass elsewhere cannot clear a fault of the commit's own. It is the same for a possible fix that is built without later culprits.

Such builds are on the list that T5 has for those which have passed elsewhere (`OpenChances`). Only the leader's decisions have changed.

## Cost

A revert with a possible fix that is none comes later by one failed run, and often by a bake too. In the rig, with a bake of 5 s, it was 10.2 s after the conviction instead of 2.4 s. On a quiet branch the newest commit is always a possible fix.
If that region's canaries have died, the revert waits for `source.timeout` and four bakes. A fault that shows only now and then has one more run in which to get past the canaries.

## Tests

`TestAnOutageThatFailsAFixDoesNotHaveItsCulpritReverted` and `TestARevertGoesAheadOnceAPossibleFixHasFailedAgainAfterASoundRun` fail without the fix.
`TestARevertGoesAheadOnceAFixWithoutASecondCulpritHasFailedWhereTheFirstDid` now expects two failures instead of one, and the revert as soon after the last as before. A second reader found that it no longer bounded the time between the two failures, so it now demands the revert within two bakes of the first.
A third compared that with the test as it came in 5feb1c05. It checks all that it did, of both failures. Only the bound from the first failure is wider, by the one bake that this fix costs.

`explore` found no violation in 400 new seeds with canaries, reverts and outages, before the fix and again after it. Seeds 125000000 to 125000011 of `incidents` print the same as at 82284fac, so they do not reach this code.
21 scenarios of `check/trains` passed. All of that was before the second run was limited as below.

## The attack on the fix

Somebody who had not written it found no new bug. The tests of `internal/control/...` passed on its last commit, and `explore` found no violation in seeds 130000000 to 130000399.
By reading, no applied entry depends on `inconclusive`, so old logs replay as before.

In the rig, with a bake of 5 s, three shapes of groups and three timings, the revert always came. These are its times after the conviction:

| | At 82284fac | Now |
|---|---|---|
| A quiet branch | 0 to 2.4 s | 2.4 to 10.2 s |
| A new leader every 3 or 8 s | 0 to 5.3 s | 4.4 to 14.3 s |
| A host on which the possible fix has failed dies | 0 to 2.4 s | 2.4 to 10.2 s |
| All the canaries of its region die | 0 to 2.4 s | up to `source.timeout` and four bakes |
| A commit every 2, 6 or 9 s | 0 to 13 s | 6 to 26 s |
| The same, and the first eight are late possible fixes, which is the most there can be | 0 to 28 s | 27 to 90 s |

The wait for a dead region stays: its death is a reason to doubt the failure, and a pass elsewhere could ship a fault that shows only there.

Two tests of the lab race the revert against the author's fix ([flaky tests](../flaky-tests.md)). Times are from the culprit's merge.

- `ci-out-of-order`, whose fix comes after 42 s: in eight seeds of the simulator the revert is 2 to 4 s later than at 82284fac, and comes after 17 to 21 s. One real run took 16.9 s.
- `incidents`, whose fix comes after 27.5 s: with eight seeds, and with eight other build times, 14 of the 16 reverts come at the same time as at 82284fac. The others are 0.7 and 1.5 s later.
  Two real runs took 17.2 and 20.4 s. One at 82284fac took 30.1 s, and so reverted the culprit after a fix that had come since the conviction ([T5](T5-reverted-after-its-fix.md)).
  The simulator does that too, then as now, if a build takes 2.5 s or more. So the race is still close on a slow machine.

## What is left

- An outage that comes back can fail both runs. `knownbugs/run X135` shows that. No number of runs rules it out.
- The wait ends without a result after `source.timeout` and four bakes, or after four cancelled runs, since otherwise dead canaries would hold up the revert for ever.
- A fix that neither touches nor names the culprit has its second run only while it is the newest commit. More would make more reverts late ([N5](N5-a-round-that-was-not-side-by-side.md)).
  We tried it for every last chance of a quiet branch. In `scenarios/faults/incidents.yaml` the revert then came 8 and 11 s after the conviction, and only 9 and 6 s before the author's fix. Now it came after 3 s, and 12 s before.
- A failed build is kept only while it is the head's or among the ten newest. To keep it longer would change how old entries replay.
