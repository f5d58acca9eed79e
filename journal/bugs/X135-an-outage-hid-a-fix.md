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
`TestARevertGoesAheadOnceAFixWithoutASecondCulpritHasFailedWhereTheFirstDid` now expects two failures instead of one, and the revert as soon after the last as before. Nobody else has checked that change, or attacked the fix.

`explore` found no violation in 400 new seeds with canaries, reverts and outages, before the fix and again after it. Seeds 125000000 to 125000011 of `incidents` print the same as at 82284fac, so they do not reach this code.
21 scenarios of `check/trains` passed. All of that was before the second run was limited as below.

## What is left

- An outage that comes back can fail both runs. `knownbugs/run X135` shows that. No number of runs rules it out.
- The wait ends without a result after `source.timeout` and four bakes, or after four cancelled runs, since otherwise dead canaries would hold up the revert for ever.
- A fix that neither touches nor names the culprit has its second run only while it is the newest commit. More would make more reverts late ([N5](N5-a-round-that-was-not-side-by-side.md)).
  We tried it for every last chance of a quiet branch. In `scenarios/faults/incidents.yaml` the revert then came 8 and 11 s after the conviction, and only 9 and 6 s before the author's fix. Now it came after 3 s, and 12 s before.
- A failed build is kept only while it is the head's or among the ten newest. To keep it longer would change how old entries replay.
