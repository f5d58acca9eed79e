# F2. A leader that had lost all relays, or all stores, kept leading

## How it showed

Packets between the leader and the relays were dropped, while the other two controllers reached everything. A rollback was confirmed, and
every host served the bad build for as long as the fault lasted. With the stores cut off instead, every rollout ran out of time.

## Cause

Raft elects a leader by the controllers' links to each other alone.

## Fix

Once a second the leader asks its followers which relays and stores are connected to them. Reach is ranked: any relay, then stores in two
regions, then the number of regions with a relay, and with a store. If a follower has ranked higher for 5 s, the leader waits until that one
has the whole log, steps down, and stays out of the next election. The ranking is a total order, so steady links cause no flapping. For links that
come and go, a controller's patience doubles with each handover, up to 5 minutes.

Builders and operators need no such rule, since any controller passes their calls on.

## Cost

By reasoning: one small call a second to each follower, and one election for each handover. Raft's own transfer of leadership is not used, because it
skips the pre-vote that fencing relies on. So another stranded controller may win first, and hand over in its turn. `Standing` has one more
field. A follower of version 0.1.0 reports no links, and so is never the reason for a handover.

## Tests

`controller/handover_test.go`.

## Attacked

The test was seen to fail with the fix taken out. With five controllers another stranded one won most elections, each after a longer wait. The leader now asks the other followers to stand back for 2.4 s
(`GuardCall.abstain`, `consensus.TestTheFollowerThatALeaderMakesWayForLeadsNext`). If the chosen one cannot win, the election takes that much longer.
