# X90. A host took over ten minutes to find the one region that had a leader

Partly fixed: with more than about thirteen regions it still can. `knownbugs/run X90` shows that.

## How it showed

It was found in the attack on [X47](X47-hosts-keep-moving-without-a-leader.md), on a fake clock. A host reaches every relay, but only those of one region hear a leader. P5 gives a rollback ten minutes to reach it.

## Cause

The host tries one region after another, for up to 45 s each and a jitter. Meanwhile its return to the preferred relay came due. That forgot which regions had been tried, and so began the search again.

## Fix

With relays in more than five regions, a host that has moved and still has no leader puts off its return (`failover.tryToReturn`). Its search comes round to its own region too.
With five or fewer nothing changes, since starting again fits in the time.

These are the longest times of 400 hosts, with three relays in each region, and 10, 1,000 or 4,000 hosts on each relay.

| Regions | Before, in minutes | Now |
|---|---|---|
| 5 | 6.1, 5.5, 3.1 | The same |
| 9 | 10.7, 9.8, 6.2 | 4.2, 4.7, 6.2 |
| 10 | 10.7, 15.9, 7.2 | 4.9, 5.3, 7.2 |
| 14 | 13.8, 17.1, 10.2 | 7.6, 8.1, 10.2 |
| 20 | 16.9, 23.6, 14.7 | 11.2, 12.0, 14.7 |

If no region has a leader for the first 200 s, the search then takes up to 7.2 minutes with ten regions, and 9.5 with thirteen. The fix was not run on real processes. Somebody else read it and found no fault: a return is put off only while the host has no leader, and the first good answer ends that.

## Cost

If the leader comes back only in the host's own region, a host that is searching finds it when that region's turn comes, and not at its next return.

## What is left

One round of the regions takes too long if there are many. A shorter stay in each would bring back the handshakes of X47, and was not tried. Nor was asking several relays at once.

## Tests

`failover.TestAReturnDoesNotRestartTheSearchOfManyRegions`.
