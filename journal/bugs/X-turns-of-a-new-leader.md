# X-turns. A new leader exceeded `max_unavailable`

## How it showed

In a test, a host was down and its report reached the new leader after 2.7 s. Another host had been given its turn by then.

## Cause

Only hosts that report count as down.

## Fix

A leader gives no turn until every live host has had time to report.

## Cost

By reasoning: turns go on a second later after an election, since they waited 2 s for permits already.

## Tests

`rollout.TestANewLeaderGivesNoTurnBeforeItKnowsWhichHostsAreDown`.

## Attacked

Held through four elections in a row, none of whose leaders heard from the host that was down until the last.
