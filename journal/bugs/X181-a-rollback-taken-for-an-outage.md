# X181. An operator's rollback just after a verdict was taken for an outage

Fixed. The fix of [X150](X150-an-outage-that-no-count-shows.md) had caused it.

## How it showed

In the rig, every host had lately counted 20 failures of the stable build. A bad build got a verdict, and an operator then rolled the stable build back too. The hosts needed 2 s to switch, as under `stop-first`.
An incident began, although nothing had failed. With a count of 5 there was none.

## Cause

At that limit the leader takes a loss of health for a failure of the stable build. It allowed for the next rollout, but not for a withdrawal, which stops programs too.

## Fix

A loss of health counts only while that release is still its stage's stable one. Only the leader's choice has changed, so old entries replay as before.

## Cost

After such a rollback, a true outage shows on those hosts no more than it did before the fix of X150.

## Tests

`rollout.TestLeavingTheStableBuildAfterAVerdictIsNoIncident` fails without the fix. `explore` found no violation on 200 seeds from 131800000 with outages, which may never meet the case.

## Attacked

Somebody else confirmed that the test fails without the fix, and tried 224 shapes in the rig: 4 or 40 hosts, a fixed count of 5 or 20, a switch of 2 or 20 s, and the next event up to 30 s after the verdict.
No rollback of the stable build, next rollout, or rollback of that began an incident. With a count of 20, a true outage began one in all 16 shapes, and in none of the 16 where it followed a rollback, which is the cost above.
Stages and a change of leader were not tried.
