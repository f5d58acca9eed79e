# S12. Anybody with `view` could run a controller or a host out of memory

Partly fixed: whoever has a token can still enrol any number of names, and each is kept in the state.

## How it showed

A viewer who signed in 20 times, and left calls unfinished with each key, made the leader grow by 1 GB. One who asked an agent 250 times for 2 MB of a log, and read no answer, made it grow by 530 MB.

## Cause

Quotas were kept for each key, and one ID token gets any number of keys. They also counted a call with a large answer like any other.

## Fix

Quotas are kept for each name. Only 16 of an operator's reads are answered at once, and the others wait until those answers have been taken. So a name holds at most 16 answers, at the
controller that it called or at the leader behind that. Orders, and calls that follow a rollout, never wait in that line, and a few calls are kept for a name's other keys, since the shared dashboard reads with one key and orders with another.
The log names a caller who is over the quota of calls.

One token enrols many names: 20 viewers made the leader grow by 798 MB, and 198 hosts by 412 MB. So the HTTP connections of all viewers and deployers also share a pool of 128 MiB at each node, and those of hosts, relays and stores another.
A pool counts connections, calls and answers that have not been taken. One quota for all would let a thief keep a rollback out, so a pool refuses nobody. When it is full it closes a heavy connection, by weight and age, or, if those hold no more than a quarter of it, the oldest light one.
A new connection with an order outlasts 380 later ones, and an order whose connection is closed is repeated with its key. The links of nodes are in no pool, nor are a host's first two connections while they are light.

## Cost

CI jobs that sign in under one name share 1,024 connections to each node, and 16 reads at a time. By reasoning, about 1,600 jobs can follow rollouts through one controller, and any more make the oldest connect again.
So do large answers that add up to over 128 MiB while they wait to be taken. An answer to a caller in a pool ends with one more HTTP/2 frame, and has no `Content-Length` over HTTP/2.

## Tests

`breakin.TestAViewerWhoSignsInManyTimesHasOneQuota` and `breakin.TestAnswersThatNobodyReadsTakeLittleOfAHostsMemory`. In `breakin.TestAStolenTokenForViewersCannotFillTheLeadersMemory`, 25 names make the leader grow by 184 MB.
`breakin.TestARollbackGetsThroughWhileThievesTakeAllThatTheyCan` keeps every controller's pool full, and `wire/pool_test.go` has the rule. The pool of hosts is tested only there.

## What is left

Each name is a record of up to 4 KB in the state, which is never removed, and each relay or store has a link to the leader outside the pools. Only a number of names for each token would bound those, and none has been tried.
It would stop scripts that enrol each CI job, and for relays it would have to be very small.

## Attacked

`GetRollout` was exempt from the line of reads, and 1,920 unread answers made the leader grow by 537 MB. Calls that follow a rollout now have 64 MiB of unsent answers for each name, and 30 s to send one.
Beyond that the client is told to ask again (`breakin.TestRolloutsThatNobodyReadsTakeLittleOfAControllersMemory`).
Through a follower, unread streams of `WatchStatus` made it grow by 677 MB, since it waited on five bytes that were not counted. It now counts every part, and takes in only 128 KiB of each stream ahead
(`breakin.TestStatusesThatNobodyReadsTakeLittleOfAFollowersMemory`). The same calls at the leader or at a relay took about 110 MB, and `GetRollout` through a follower 55 MB.

`TestStalledCallsCostLittleMemoryAndKeepNobodyOut` then failed twice, at 213 MB against its 210. Version 0.1.0 had been within 5 MB of that whenever the test's controller was a follower,
which passed each unfinished call on to the leader. A call whose body has a bound is now read whole first, as a stranger's always was.

A call whose answer was small, or a refusal, stopped counting when its handler returned, although it stayed in memory until the caller took that. So one name could hold 256,000 calls, by reasoning.
Such calls now count in the pool: `wire.TestCallsWhoseSmallAnswersNobodyTakesFillThePool`.

Another person broke the pool, which first closed the heaviest connection whatever the others held. Three names with 2,850 idle connections made every answer of over 4 KB the heaviest, so that 0 of 20 reads got through at a real leader.
Heavy connections now keep a quarter of the pool, and among them age counts too. Then 20 of 20 did: `wire.TestThievesWhoFillAPoolAndWaitKeepNoAnswerOut`. By reasoning, an answer of over 32 MiB can still be kept out.
They read the accounting for leaks and deadlocks, and found none. Uploads, and the calls of builders and admins, are in no pool.
They also read the test that replaced the reproduction. It allows twice as much growth for 25 names as that did for 10, which is less for each name, and a controller without the pool fails it.

The new choice of a connection was then played with 180,000 random joins, holds, releases and departures. It always found one to close, and the pool kept its bound and its sum. Nothing was found.
