# DB5. Durations were wrong after an outage of the controllers

Found by a tester (a model), in "dashboard".

## How it showed

A rollout that was 3 s old had baked for 38 s.

## Cause

A relay forgot its estimate of the fleet's clock only if a new leader's first message had a status. After a restart it has none.

## Fix

The first status of a new leader replaces the estimate, whichever message brings it.

## Cost

None.

## Tests

`statusapi.TestTheFleetsTimeIsTheNewLeadersEvenIfItsFirstMessageHasNoStatus`.
