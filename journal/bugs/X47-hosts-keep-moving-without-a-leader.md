# X47. A large fleet without a leader kept moving between relays

## How it showed

`swell --hosts 120000` failed in its phase `leaderless`, in two of four runs at a12d05ce. The machine filled up, hosts lost their relays about 100,000 to 150,000 times, and the lab could not read the hosts' records in time.
So it restarted the controllers after 168 s and not after 60, in the run whose logs were read, and a sound rollout ran out of time. In that run other work also began on the machine, 14 s after the restart was due. The other had the machine to itself.
Version 0.1.0 failed two runs of six in the same way.

## Cause

A host leaves a relay that has no leader. If there is no leader at all, every host does so again and again, and at about the same times. Each move is a TLS handshake. Those made relays and hosts slow,
so that more connections were given up, which meant more handshakes. The lab has all hosts on one machine, so a real fleet's relays would suffer much less.

## Fix

In a large fan-in, a first move that finds no leader spreads the second over a longer time (`failover.patience`). The first move is as prompt as before, and so is that of a host whose clients wait for a permit.
In the first minute, 500 hosts now make 51 further moves, where they made 674.

The phase was run again at e0dd5c95, in turn with version 0.1.0 on a quiet machine. That has the fix as it was before the [attack](#attacked), with the same first minute.

| | Runs that failed | Delay of the others, with the outage of 60 s | Relays lost in a run, in thousands |
|---|--:|---|---|
| 0.1.0 | 2 of 6 | 69, 69, 84 and 115 s | 4 to 114 |
| a12d05ce | 1 of 3 | 71 and 84 s | 11 to 148 |
| e0dd5c95 | 0 of 3 | 66, 86 and 107 s | 4 to 35 |

Three runs do not prove that the phase now always passes. The first move alone can still fill the lab's one machine.

## Cost

If a host's second relay has no leader either, but a third has, it finds that one later: after 38 to 84 s in place of 13 to 24 s, with 4,000 hosts on a relay. With fewer than 100 on each, nothing changes.

## Tests

`failover.TestALargeFleetWithoutALeaderDoesNotKeepMoving`.

## Attacked

Somebody else saw the test fail without the fix, and then broke P5's ten minutes with it. At first every further move was spread, by as much as a return to the preferred relay. So the return often came first, and began the search again.
These are the times until a host found a leader, for 400 hosts on a fake clock, with 30 relays of 4,000 hosts each. The host reaches every relay.

| Regions with a leader | Before the fix | At first | Now |
|---|---|---|---|
| 1 of 3 | 40 s at most | 99 s | 99 s |
| 1 of 5 | 127 s | 21 min, and over 10 for 138 hosts | 180 s |
| 6 of 10 | 119 s | 20 min, and over 10 for 19 | 164 s |
| 1 of 10 | 6 min | 36 min, and over 10 for 297 | 7 min |

Now only the second move is spread (`TestAHostOfALargeFleetFindsTheOneRegionThatHasALeader`). The first minute is as it was with the fix. In the next two, at most 39% of the hosts move in any ten seconds, where 25% did at first,
and up to 63% before the fix. `swell` was not run again.

With 1,000 hosts on a relay or fewer, a return can come first too, as it could before the fix. If only one region of ten has a leader, two or three hosts of the 400 then took up to 11 minutes. That is [X90](X90-a-long-search-for-a-leader.md), whose fix makes hosts move more often in a large fleet, as does that of [X143](X143-one-relay-of-a-region-has-a-leader.md).
