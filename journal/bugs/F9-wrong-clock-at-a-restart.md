# F9. A wrong wall clock ended a fresh rollout as out of time

Partly fixed: it can still happen if a *machine* of a bare majority restarts, and the new leader's clock is wrong. See the last section.

## How it showed

One controller was dead. The other two restarted during a rollout, with clocks an hour out. The rollout was rolled back after 7 s of its 600.

## Cause

No controller trusted its own disk, so a bare majority could restart only on the stores' word. Entries may then have been lost, among
them a rollback that was shown at the deadline, and only the wall clock can say whether the deadline has passed.

## Fix

A controller keeps its term and last position in a file in memory, and updates that before it acknowledges a write. If its disk agrees with
the record at a start, it has forgotten nothing. It then vouches for itself, nothing is lost, and no wall clock is asked. That also
lets a controller be upgraded or restarted while another controller and a store are dark.

The record is empty from a start at which it does not match until the controller has caught up. The lab erases it with a power cut.

## Cost

By reasoning: one read of the last entry and one write to memory for each write to the log. The systemd unit has a `RuntimeDirectory`.

## Tests

`consensus/bootrecord_test.go`.

## What is left

After a reboot the new leader finds a running rollout, and a wall clock that is past its deadline.

1. The clock is right. Meanwhile the absent controller, and this one before its disk went back in time, have shown the rollback.
2. The clock is wrong, and seconds have passed.

It sees the same in both. To go on would change an ending in the first, so it rolls back in both, bars nothing, and says that this is as far as a bare majority could tell.

## Attacked

A process that was killed between a write and the update of its record could not vouch for itself. The record now names the write in progress too
(`TestAProcessThatIsKilledDuringAWriteCanVouchForItself`). It is no longer kept in `/dev/shm`, where another user could take its name first.
The two histories were read. They prove that the rollout cannot safely go on. It could be left without an ending until the absent controller is back, but that breaks P1 instead.
A later reader found that they prove less than the bug covers. They hold if every machine that can be asked has restarted. If a store or the other controller has stayed up since before the rollout, its steady clock could
bound the time that has passed, and nothing asks it. That would narrow the bug and not end it, and needs a change to the guard's protocol. It has not been tried. `knownbugs/run F9` shows what is left.
