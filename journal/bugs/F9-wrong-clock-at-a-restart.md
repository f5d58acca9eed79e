# F9. A wrong wall clock ended a fresh rollout as out of time

Partly fixed: it can still happen if a *machine* of a bare majority restarts, no controller stays up, and the new leader's clock is wrong. See "What is left".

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

After a reboot, a controller that has stayed up says how much time has passed. Each follower asks the leader for its clock once a second, and keeps an upper and a lower
bound on it, which rise with its own boot clock. A booting controller gets them with the answer to its probe. If they are of the term that wrote the log's last command,
the new leader charges the rollout by the upper bound, and asks no wall clock. So a slow wall clock cannot change an ending then, either.

## Cost

By reasoning: one read of the last entry and one write to memory for each write to the log. The systemd unit has a `RuntimeDirectory`.

Each follower sends one more probe a second. The upper bound charges too much by a round trip, and by about 2.5% of the time since the leader was last heard.
`Standing` and `BeginTerm` have one more field each. A controller of version 0.1.0 gives no bounds, and the wall clock is then asked as before. The stores are unchanged.

## Tests

`consensus/bootrecord_test.go`, `consensus/bounds_test.go`, and `state.TestAnAmnesicTermThatKnowsHowFarItIsBehindAsksNoWallClock`. The scenario `clock-at-reboot` of `check/fleet` has real
processes, and ended all three of its rollouts early without the bounds. `model/deadline.pml` holds in 10 million states with four terms, and refutes four flaws. In `explore`, every other term that has lost entries gets bounds.

## What is left

No controller has stayed up since it heard from the last leader, which takes until a second after that leader's first command is durable, or it last heard over 45 minutes ago. The new leader finds a running rollout, and a wall clock that is past its deadline.

1. The clock is right. Meanwhile the absent controller, and this one before its disk went back in time, have shown the rollback.
2. The clock is wrong, and seconds have passed.

It sees the same in both. To go on would change an ending in the first, so it rolls back in both, bars nothing, and says that this is as far as a bare majority could tell.

## Attacked

A process that was killed between a write and the update of its record could not vouch for itself. The record now names the write in progress too
(`TestAProcessThatIsKilledDuringAWriteCanVouchForItself`). It is no longer kept in `/dev/shm`, where another user could take its name first.
The two histories were read. They prove that the rollout cannot safely go on. It could be left without an ending until the absent controller is back, but that breaks P1 instead.
A later reader found that they prove less than the bug covers. They hold if every machine that can be asked has restarted. If a store or the other controller has stayed up since before the rollout, its steady clock could
bound the time that has passed, and nothing asks it. That is now done for a controller. It is not done for a store: a stolen one could
understate the time, and so turn a rollback that was shown into a success. `knownbugs/run F9` shows what is left.

A third reader attacked the bounds, and mended three things. Each has a test in `consensus/bounds_test.go` that failed before.

- The bounds assume that no later leader's clock is ahead of an earlier one's. But a deposed leader that applied its successor's entries in the instant before it noticed kept its own clock, which is
  ahead by a whole outage if the successor has rebooted. If it led again, it could show a rollback that a leader who went by the bounds would not repeat. That history was read, and not staged. A term now ends before
  its controller applies a later term's entry or a snapshot.
- A leader that had been overruled shared its clock, although none of its commands was truly durable. It no longer does.
- A controller that had been cut off from the leader for ten hours charged 15 minutes too much, with every clock right. Bounds that are over 45 minutes old are now not used, and the wall clock is asked as before.
  Younger ones can still charge 68 s too much, or about twice that if this controller's boot clock is 2% fast.

No changed ending was found by reading in chains of leaders, charges that add up, five controllers, a restore, or a suspended machine. A controller of version 0.1.0 stops at a newer leader's first command, so it cannot follow one that has shared its clock.
A successor whose boot clock is 2% faster can be ahead of the upper bound by 2% of the gap between two entries, or 1.2 s. The 3 s before the stores vouch, and the drain of permits after that, cover it.
A virtual machine that is paused without its boot clock going on breaks the bounds, as it breaks the permits. `controller/term_test.go` checks with real processes that a leader gets the bounds.

A fourth reader saw each of the three tests fail without its mend, and by reading found no fault in them. In particular a snapshot is restored only on a follower or while Raft is stopped, so it ends no sound term.

## The stores keep time too

[CO3](CO3-a-slow-clock-changed-an-ending.md)'s fix made this bug wider: with no controller staying up, a rollout was rolled back even with right clocks. Two stores that have stayed up now give the bounds in that controller's place.
Each mark brings a note of the leader's clock, which the store keeps in memory. The note names the store's own clock as of its previous answer. A first design counted from the note's arrival, and was wrong for a store that is frozen with a note in its socket.
A leader needs notes of the right term from two stores, and takes the widest bounds. So one stolen store can end a rollout early, as it can keep a bare majority waiting, but cannot bring one back.

What is left needs the controllers and all but one of the stores to restart together. No clock that can be trusted has then run on, and the two histories above hold.
It costs some 50 bytes in each mark and its answer, and no write. The test is `TestTwoStoresThatStayUpBoundTheTimeThatIsLost`.
