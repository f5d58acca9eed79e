# X110. A host never reached the only relay with a leader, if that was slow

Fixed. It was found on a fake clock, in the work on [X90](X90-a-long-search-for-a-leader.md).

## How it showed

There are three regions with one relay each. Two are near and have no leader. The third has one, and a round trip of 1 s. After half an hour the host was still moving between the first two.
With 4,000 hosts on a relay it took a round trip of 2 s, and with three relays in each region of a small fleet, 2.8 s.

## Cause

A relay has a head start of 0.7 s before the next is dialled too. The near one then connects first, and the slow one's dial is abandoned, in every race.

## Fix

Once a first move has found no leader, each relay has 3 s to accept, which is the longest round trip that a host can work with (`race.searching`). The failure of an earlier dial does not cut that short.
With round trips of up to 2.8 s, and 3, 9 or 20 regions, the search now takes only some seconds longer than with 0.4 s. It was not run on real processes.

## Cost

From its second move on, a host that has no leader waits 3 s for each relay that is out of reach, and not 0.7 to 2.2 s. It keeps its connection meanwhile. A host that has no connection dials as promptly as before.

## Test

The two cases with a slow relay in `failover.TestAHostFindsTheOnlyLeaderInTimeForARollback`.

## Attacked

Somebody else saw both cases fail without the fix, and found no fault in it. [X90](X90-a-long-search-for-a-leader.md#attacked) has the runs.
