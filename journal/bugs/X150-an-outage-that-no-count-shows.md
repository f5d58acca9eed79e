# X150. An outage just after a verdict went unseen on hosts that had counted 20 failures

Fixed. The fix of [X115](X115-old-failures-of-silent-hosts.md) had made it wider.

## How it showed

In the rig, every host had lately counted 20 failures of the stable build, as after an outage of some minutes. A build got a verdict, and then the stable build went down everywhere. No incident began,
so the commit kept the blame. That was so before the fix of X115 too, unless most hosts had been silent from before the rollout.

## Cause

On a host where the stable build had kept failing already, only a rise of the count was news. But a host reports no more than 20.

## Fix

On such a host it is news too if the stable build has worked since the host left the barred one, and now nothing is healthy there. That holds until the next rollout opens a wave, since that may stop
programs itself, and watches the stable build for itself. Only the leader's choice has changed, so old entries replay as before.

## Cost

If most accusers are at that limit, and lose their health for another reason in the minute after a verdict, there is a false incident. The build stays barred.
A host at that limit on which the stable build has not worked since it left the barred one still shows nothing, since it may only be starting. That is [X180](X180-an-outage-before-the-stable-build-is-back.md), which is open.

## Tests

`rollout.TestAnOutageAfterAVerdictShowsOnHostsThatCanCountNoFurther`. Two of its four cases fail without the fix, and one of those passed before the fix of X115.

With this fix and that of [X151](X151-a-stall-during-second-looks.md), `explore` found no violation on 150 seeds from 128000000 with outages, or on 150 from 128001000. They may never meet either case.

## Attacked

Somebody else confirmed that the two cases fail without the fix, and by reading that it can only begin an incident, and neither end a rollout nor bar a build. In the rig, an operator's rollback of the stable build
was enough for the false incident. That is [X181](X181-a-rollback-taken-for-an-outage.md), which is fixed. The case that the fix leaves does break a promise, and is X180.
