# X143. A host took half an hour to find the one relay that had a leader

Fixed, in two steps. It was found in the attack on [X90](X90-a-long-search-for-a-leader.md), on a fake clock, and shows without that fix too.

## How it showed

There are three regions of ten relays. The host reaches all of them, and only one hears a leader. The search took up to 34 minutes, and P5 gives a rollback ten.

## Cause

A round of the search tried one relay in each region, and X90 bounded only that. With five regions or fewer, a return to the preferred relay also began the search again.

## Fix

The bound is on relays, and regions are no longer counted. The first four moves go from region to region as before, at full patience. After them each relay gets a turn, and the stays are shortened so that a round takes about six minutes (`failover.patience`).
A return is put off if there are over five relays.

These are the longest times of 200 hosts, in minutes, with 10, 1,000 or 4,000 hosts on each relay. A connection takes 0.6 s.

| Regions | Relays | Out of reach | With a leader | Before | Now |
|--:|--:|--:|---|---|---|
| 3 | 30 | 0 | One region | 0.3, 0.7, 1.6 | The same |
| 20 | 60 | 0 | One region | 5.3, 5.8, 7.6 | 4.8, 5.4, 7.0 |
| 50 | 150 | 0 | One region | 6.3, 6.8, 8.6 | 6.9, 7.2, 8.7 |
| 50 | 150 | 141 | One region | 7.1, 7.4, 9.4 | The same |
| 3 | 9 | 0 | One relay | 8.8, 9.9, 6.5 | 3.8, 4.4, 6.1 |
| 3 | 30 | 0 | One relay | 25.0, 34.3, 23.0 | 4.7, 5.2, 6.9 |
| 10 | 30 | 0 | One relay | 16.1, 17.2, 20.9 | 6.4, 7.1, 9.0 |
| 20 | 60 | 0 | One relay | 17.2, 18.3, 21.7 | 6.9, 7.6, 9.6 |
| 50 | 150 | 0 | One relay | 19.0, 20.2, 23.9 | 8.2, 8.8, 10.7 |
| 50 | 150 | 141 | One relay | 21.9, 22.3, 24.3 | 15.4, 15.7, 18.0 |

In 600 random fleets of up to 75 relays, with slow and unreachable ones and regions of uneven size, some host of six needed over ten minutes in 36 before, and in none now.

## Cost

If there is no leader at all for over two minutes, a fleet of over eight relays makes more handshakes ([X47](X47-hosts-keep-moving-without-a-leader.md)). These are the moves of 1,000 hosts, with 4,000 on each relay.

| Regions | Relays | First minute | Second | Each from the fourth on |
|--:|--:|---|---|---|
| 3 | 9 | 1,117, as before | 1,749, as before | 1,470, from 1,300 |
| 3 | 30 | 1,117, as before | 1,749, as before | 4,850, from 1,300 |
| 30 | 90 | 1,117, from 1,120 | 1,749, from 3,962 | 14,300, from 4,300 |

With 120,000 hosts that is about 320 handshakes a second at each relay, however many there are. And if only one whole region gets a leader after such an outage, a host can need a round to find it, where it went from region to region.
Of 389 random fleets in which a whole region had the leader, 15 were over a minute slower. On average they were 10 s faster.

## Second fix

The last two rows, since each relay that was out of reach took 3 s of a round. A cap on relays would have capped the fleet at 240,000 hosts. Having a relay without a leader name one that has one was
considered, but the relay is likely to be cut off from just that one. Simply dialling faster lets near relays beat a slow one in every round.

So a round now has sixteen batches. The relays of a batch wait for their answers together, and one stays in its batch until it has connected, or the rest have been silent for 3 s. The time to connect also counts towards a stay.
These are the longest times of 100 hosts, with 4,000 on each relay and a leader at one. The first two rows took 18.0 and 10.7 minutes. What each of the two changes gains by itself was not measured.

| Relays | In reach | Round trip to the one | Minutes |
|--:|--:|--:|--:|
| 150 | 9 | 0.3 s | 6.5 |
| 150 | 150 | 0.3 s | 8.8 |
| 150 | 75 | 0.3 s, 2.5 s | 6.7, 6.3 |
| 300 | 9 | 2.5 s | 8.9 |
| 300 | 150, 300 | 0.3 s | 8.2, 9.4 |

A host still shakes hands with one relay after another. By reasoning, with over 500 relays at 0.6 s each that alone passes the ten minutes. A round is also shorter by its handshakes, so a fleet with no leader makes up to a quarter more of them.

## Test

`failover.TestAHostFindsTheOneRelayOfARegionThatHasALeader`.

## Attacked

Somebody else asked whether the cost brings back X47. That was neither shown nor ruled out, and the fix stays: a missed rollback is worse than a load that ends when a leader is back.

These are the shares of a fleet of 120,000 that move in ten seconds, from 600 hosts on a fake clock. The first move takes all of them in ten seconds, with or without the fix.

| Relays | From the fourth minute, before | Now | Handshakes a second in all, now |
|--:|--:|--:|--:|
| 18 | 16 to 26% | 45 to 51% | 5,800 |
| 30 | 16 to 26% | 77 to 83% | 9,600 |

So the steady rate stays below that of the first move, 12,000 a second. But it lasts, and with 30 relays it is above the peaks of 63% that X47 had. With `swell`'s one machine, expect a long outage at that size to fill it.

`swell --plain --hosts 3000 --relays 30 --outage 170s` was run once each way, on four shared cores.

| | Cores that the hosts used | Relays lost in the run | End of the phase, after the outage |
|---|--:|--:|--:|
| Before | 0.7 | 346 | 12.0 s |
| Now | 0.9 | 41 | 11.5 s |

Both runs failed, since the outage is longer than that rollout's limit of 162 s. So they do not show how soon the hosts were back. Three earlier runs with 15,000 and 7,500 hosts, without `--plain`, never reached the outage.
Other work had their cores, hosts kept losing their relays, and `ship all` ran out of time. One of the three was without the fix.
