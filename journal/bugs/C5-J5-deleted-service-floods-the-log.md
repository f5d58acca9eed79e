# C5 = J5. Deleting a service that had canaries made every leader flood the log

## How it showed

After `fleetwave delete`, the leader committed about 250 rejected entries a second, for ever. So did the next leader.

## Cause

The deletion emptied the groups of canaries and kept the service file, so the leader asked for the groups again. And nothing told the leader
that a command had been rejected, so it proposed the same one at its next step.

## Fix

The canaries of a deleted service decide nothing. The driver now gives the leader the answer to each command (`Leader.Applied`). A kind of
command that was rejected waits until the service's record changes, or for a pause that doubles from 250 ms to a minute
(`rollout/rejections.go`). Meanwhile `status` gives the rejection's reason, as does `doctor` from the second time on, and the canaries, the stores' inventories and orders go on.

## Cost

None, by reasoning. A command that lost a race with another entry is repeated at once, as before, since that entry changed the record.
`ServiceStatus` has a new field, `refused_step`.

## Tests

`rollout.TestTheLeaderDecidesNothingForADeletedService` and `rollout.TestARejectedCommandBacksOffAndDoesNotPutOffTheEnding`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git.
