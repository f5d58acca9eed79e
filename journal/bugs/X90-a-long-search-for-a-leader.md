# X90. A host took over ten minutes to find the one region that had a leader

Fixed, in two steps.

## How it showed

It was found in the attack on [X47](X47-hosts-keep-moving-without-a-leader.md), on a fake clock. A host reaches every relay, but only those of one region hear a leader. P5 gives a rollback ten minutes to reach it.

## Cause

The host tries one region after another, for up to 45 s each and a jitter. Meanwhile its return to the preferred relay came due. That forgot which regions had been tried, and so began the search again.

## First fix

With relays in more than five regions, a host that has moved and still has no leader puts off its return (`failover.tryToReturn`). Its search comes round to its own region too.
With five or fewer nothing changes, since starting again fits in the time.

These are the longest times of 400 hosts, with three relays in each region, and 10, 1,000 or 4,000 hosts on each relay.

| Regions | Before, in minutes | After |
|---|---|---|
| 5 | 6.1, 5.5, 3.1 | The same |
| 9 | 10.7, 9.8, 6.2 | 4.2, 4.7, 6.2 |
| 10 | 10.7, 15.9, 7.2 | 4.9, 5.3, 7.2 |
| 14 | 13.8, 17.1, 10.2 | 7.6, 8.1, 10.2 |
| 20 | 16.9, 23.6, 14.7 | 11.2, 12.0, 14.7 |

If no region has a leader for the first 200 s, the search then takes up to 7.2 minutes with ten regions, and 9.5 with thirteen. The fix was not run on real processes. Somebody else read it and found no fault: a return is put off only while the host has no leader, and the first good answer ends that.

## Cost

If the leader comes back only in the host's own region, a host that is searching finds it when that region's turn comes, and not at its next return.

## Second fix

One round of the regions still took too long if there were over thirteen. It had two parts, and each now has a bound.

- **The stay in each region.** From the third on, stays are shortened in proportion if there are over nine regions, so a round takes about seven minutes however many there are (`failover.patience`).
- **Relays that cannot be reached.** They stayed at the head of the order, so every move waited for all of them again. From the second move on, a relay that is dialled goes to the end (`race.searching`).

Asking several relays at once was weighed, and not built. A host must shake hands with every region once in a round either way, so that would make the same handshakes in bursts, and need more connections.

These are the longest times of 400 hosts on a fake clock, in minutes, with three relays in each region, and 10, 1,000 or 4,000 hosts on each relay. A connection takes 0.6 s.

| Regions | Of them out of reach | Before | Now |
|--:|--:|---|---|
| 9 | 0 | 4.2, 4.7, 6.2 | The same |
| 14 | 0 | 7.6, 8.1, 10.3 | 4.9, 5.5, 7.2 |
| 20 | 0 | 11.3, 12.1, 14.8 | 5.4, 5.9, 7.6 |
| 30 | 0 | 18.0, 19.1, 22.8 | 5.8, 6.4, 8.1 |
| 30 | 15 | 11.6, 13.2, 19.7 | 4.5, 4.9, 6.2 |
| 50 | 0 | 30.8, 32.4, 38.7 | 6.2, 6.8, 8.6 |
| 50 | 47 | Not run | 7.2, 7.5, 9.4 |

Each relay that is out of reach still takes 3 s of a round, so with well over 150 of those the ten minutes would not be enough. This fix was not run on real processes, and `swell` was not run again.

Sending a relay to the end at first made [X110](X110-a-slow-relay-loses-every-race.md) worse, so that was fixed with it.

### Cost

While there is no leader at all, a fleet of over nine regions makes more handshakes, though not in the first minute ([X47](X47-hosts-keep-moving-without-a-leader.md)). These are the moves of 1,000 hosts, with 4,000 on each relay.
The first move, which has not changed, brings 1,000 in ten seconds.

| Regions | In the first minute | In the busiest ten seconds after it | In each later minute |
|---|--:|--:|--:|
| Any number before, and up to 9 now | 1,080 | 415 | 1,285 |
| 14 | 1,080 | 487 | 1,981 |
| 20 | 1,080 | 596 | 2,802 |
| 30 | 1,080 | 804 | 4,136 |
| 50 | 1,087 | 1,164 | 6,678 |

## Tests

`failover.TestAReturnDoesNotRestartTheSearchOfManyRegions` and `TestAHostFindsTheOnlyLeaderInTimeForARollback`. `TestManyRegionsDoNotMakeALargeFleetMoveSooner` guards the first minute.

## Attacked

Somebody else saw the test of the second fix fail without it. In 600 random fleets on a fake clock, the fix took those in which a host needed over ten minutes from 80 to 34. Hosts made 11% fewer connections in all.
In all 34, only one relay of its region had the leader. That is [X143](X143-one-relay-of-a-region-has-a-leader.md), whose fix counts relays where this one counted regions, and has the present figures.

A host that has found the leader still goes back to its preferred relay now and then, and must search again if that has none. It did so before.
On real processes, `check/fleet` passed `far-host`, `partitions`, `stranded-leader`, `split-brain`, `long-outage`, `slow-link`, `withdrawn-cut-off` and `permits` at 089565c2. Those fleets have too few relays for shorter stays.
