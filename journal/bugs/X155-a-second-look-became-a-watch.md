# X155. A lost supervisor turned a second look into a watch, and under stop-first into an endless outage

It broke P4. It came with the fix of [X124](X124-traffic-returned-after-an-excused-failure.md), and was in no release.

## How it showed

In an attack on that fix. An outage failed a sound build's first starts, and the build got the traffic at its second look. Later its supervisor was killed.
The host went back to the stable build, and said that it could not tell. Under `stop-first` it started the stable build, stopped it to make way for the candidate, started it again, and so on without end.

## Cause

A host decides as a second look begins whether the candidate gets the traffic, and whether it can be watched. The fix of X124 marked the candidate as having lost the traffic during the look too.
The look then became a watch, which wants the fallback to serve first. A stop-first candidate wants it stopped.

## Fix

A failure that is put down to the host leaves that mark only before the host has given up. During a second look the candidate is restarted, as it was before X124. If that fails, the host leaves it for good.

## Cost

None.

## Tests

`reconcile.TestAFailureOfTheHostDoesNotTurnASecondLookWithTrafficIntoAWatch` fails without the fix. It was attacked together with [X156](X156-traffic-returned-after-a-reboot.md#attacked), and held.
