# S12. Anybody with `view` could run a controller or a host out of memory

Partly fixed: whoever has a token can enrol many names, and each has a quota.

## How it showed

A viewer who signed in 20 times, and left calls unfinished with each key, made the leader grow by 1 GB. One who asked an agent 250 times for 2 MB of a log, and read no answer, made it grow by 530 MB.

## Cause

Quotas were kept for each key, and one ID token gets any number of keys. They also counted a call with a large answer like any other.

## Fix

Quotas are kept for each name. Only 16 of an operator's reads are answered at once, and the others wait until those answers have been taken. So a name holds at most 16 answers, at the
controller that it called or at the leader behind that. Orders, and calls that follow a rollout, never wait in that line, and a few calls are kept for a name's other keys, since the shared dashboard reads with one key and orders with another.
The log names a caller who is over the quota of calls.

## Cost

CI jobs that sign in under one name share 1,024 connections to each node, and 16 reads at a time.

## Tests

`breakin.TestAViewerWhoSignsInManyTimesHasOneQuota` and `breakin.TestAnswersThatNobodyReadsTakeLittleOfAHostsMemory`.

## What is left

With one token for viewers, 20 names made the leader grow by 798 MB. With one for hosts, 198 names with 4 of their 64 connections each made it grow by 412 MB. A rollback took under a second in both cases.
No fix has been tried. One quota for all names, or for all of a token's, would let the thief keep an honest rollback out. A number of names for each token would have to be very small, and would stop scripts that enrol each CI job.

## Attacked

`GetRollout` was exempt from the line of reads, and 1,920 unread answers made the leader grow by 537 MB. Calls that follow a rollout now have 64 MiB of unsent answers for each name, and 30 s to send one.
Beyond that the client is told to ask again (`breakin.TestRolloutsThatNobodyReadsTakeLittleOfAControllersMemory`).
Through a follower, unread streams of `WatchStatus` made it grow by 677 MB, since it waited on five bytes that were not counted. It now counts every part, and takes in only 128 KiB of each stream ahead
(`breakin.TestStatusesThatNobodyReadsTakeLittleOfAFollowersMemory`). The same calls at the leader or at a relay took about 110 MB, and `GetRollout` through a follower 55 MB.

`TestStalledCallsCostLittleMemoryAndKeepNobodyOut` then failed twice, at 213 MB against its 210. Version 0.1.0 had been within 5 MB of that whenever the test's controller was a follower,
which passed each unfinished call on to the leader. A call whose body has a bound is now read whole first, as a stranger's always was.
