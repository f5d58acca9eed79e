# C7 = J7. A service that was frozen for a day stopped the rollouts of every service

## How it showed

With 5,000 commits built and waiting, hosts got no permits, and a sound rollout of another service ran out of time. With 10,000 the leader
missed its heartbeats.

## Cause

Each idle builder has the leader look for work ten times a second, under the lock that everything shares. That went through every waiting
commit, and for each through all the others. The leader's own step also went through them all fifty times a second, with a dry run of any
command that was waiting for permits.

## Fix

Which builds are needed is derived once with the line (see J15). The leader keeps what builders may do for a service until its record changes, so
a poll no longer depends on the queue. A commit is found by its id through an index. And a service with over 1,000 waiting commits rests for
20 µs for each between two decisions, unless its record changes or an order comes.

## Cost

With 50,000 waiting commits, each decision of that service may come a second later, a rollback's too. Measured with 49,000 on a busy machine: an entry about
that service still takes 30 ms, a dry run 60 to 110 ms, and `status` or `where` 1 ms. A poll took 24 s at first, and 5 ms after J15 alone.

## Tests

`rollout.TestIdleBuildersDoNotGoThroughTheWaitingCommits` (50,000 commits, 24 builders and canaries), `rollout.TestALongQueueIsNotGoneThroughAtEveryStep`
and `rollout.TestAServiceWithTheLongestQueueStillShips`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. Then 49,900 commits were thawed with canaries and 24 builders: unbuilt, unbuilt with 1,000 reverts,
and all crashing. A profile showed only the cost for each entry that is given above. On an overloaded machine a poll by all 24 took up to 0.16 s, and the worst step, with its entries and dry runs, 1.7 s (4.4 s beside other tests).
