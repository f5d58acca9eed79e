# S12. Anybody with `view` could run a controller or a host out of memory

Narrowed since: a token for a relay or a store has a name. The rest is [K34](../../test/knownbugs/K34). At the time it was partly fixed: the links of the 32 relays or stores that one token can enrol have no bound in common.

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

## The names of one token

Each name is a record of up to 9 KB, which is never removed, and one token enrolled any number. So did a token for one host with `--may-leave`, since a host that has left keeps its record.

A token now has a budget for the names that it adds (`state/names.go`): 16 MiB, with each name counted as 160 bytes at least. One for hosts has 64 MiB, and 1 KiB for each of its `--hosts`.
It also has at most 32 relays or stores that are not retired, where the design's 120,000 hosts need 27 relays. The leader marks each enrolment as bounded, so older entries keep their results, and tokens that
exist are bounded from the upgrade on. Records were not made to expire: a key that is on record can renew its lapsed certificate, and only such a key can be revoked.

That costs three new fields, at which a controller that lacks them stops. A script needs a second token for its 33rd relay or store, and the refusal says so. One that enrols each CI job gets about 100,000 from a token.
A new fleet gets 400,000 hosts from one, or 120,000 whose records have 550 bytes each. A thief can use up the token that they have stolen, but no other.

The tests are `state.TestATokenForViewersCannotMakeTheStateGrowWithoutEnd`, which was the reproduction, `state.TestHostsThatComeAndGoCannotMakeTheStateGrowWithoutEnd`,
`state.TestATokenHasOnlyAFewRelaysOrStoresAtATime` and `breakin.TestAStolenTokenMakesUpOnlyAFewRelays`.

## What is left

The link of each relay or store is outside the pools, and has only its own bound ([S1](S1-a-relay-fills-the-leaders-memory.md)). In `knownbugs/run S12` the leader keeps 1,006 MB of summaries for 32 relays, and messages that are being decoded come on top.
A smaller number would not let one token set up a large fleet's relays.

A bound for all summaries together was built: 128 MiB, and 32 bytes for each host and service, beyond which a relay with more than its share loses its link. The reproduction then passed, but the bug stayed.
On real processes, 32 relays that each sent 30 MB made the leader grow by 683 MB, against 923 MB without the bound. With the last byte of each message held back, it grew by 1,674 MB, against 1,332 MB.
Each figure is from one run. The memory goes to messages that have yet to arrive whole, which no bound on summaries sees. Since it could also cost an honest relay its link, the bound was taken out again.
A fix must make the links share the buffers into which they read, without letting a slow thief keep the others waiting. **It must be measured in that way too,** since the reproduction shows only what is kept.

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

Somebody else attacked the tokens' budgets, and they stay. Each of the four tests fails without its part of the fix. The one that was the reproduction allows 17 MiB where that allowed 32, and has larger labels. The rest was only read:

- 120,000 hosts fit on one token, and with `--hosts 120000` each record may have 1,580 bytes. A token of 0.1.0 starts with its whole budget. A name that is on record is never charged or refused again, with its own key or a new one.
- Hosts that come and go do use a token up: 400,000 in its 30 days are 13,000 a day. The refusal says what to do, and the changelog now lists this among the things that may break a script.
- An entry without the mark is neither charged nor refused. An older controller stops at the mark, since it looks for unknown fields at every depth, so none can diverge in silence.
