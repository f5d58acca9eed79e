# J13. In an incident, a waiting setting or secret kept the curing commit from ever shipping

## How it showed

The cure's probe ended the incident. The setting then went first, on the broken stable build, and began the incident again, every 7 s for ever.

## Cause

Changes always went ahead of commits, and so did the releases at gates.

## Fix

A commit whose pass has ended an incident since the last rollout goes ahead of the changes and of every gate, and carries the
changes. And commits do not wait while changes pause for a second try.

## Cost

If the outage merely ended during that commit's probe, the changes get no rollout of their own. They have passed the same probe. Such a commit does not
wait for `rollout.every`, since the changes would not have.

## Tests

`rollout.TestTheCureOfAnIncidentGoesAheadOfAWaitingChange`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git.
