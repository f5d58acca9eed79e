# X-slowvote. Controllers with slow disks never elected a leader

Partly fixed: see [X20](X20-no-leader-on-very-slow-disks.md).

## How it showed

`consensus.TestOnRealSocketsAndDisks` timed out now and then on a busy machine. Four copies of it failed together, in two minutes
during which a synced write took 0.5 to 0.8 s. In virtual time, no election was won in 20 s once a write took 0.3 s.

## Cause

A candidate and its voter each make three writes, and Raft drops a vote that comes after the candidate's timeout of 0.6 to 1.2 s.
Two more limits stood behind that one. A vote was abandoned after 2 s, like any other call. And a voter with an empty disk stopped Raft
after 4 s without a leader, and fenced the candidate that it had just voted for.

## Fix

After two terms in a row without a leader, each further one doubles a candidate's timeout, up to 4.8 s. A leader resets it, and so do 19 s without a
new term. A vote may take as long, and a controller that is catching up does not start again while it is asked for votes.
No rule of safety depends on these times.

In virtual time, with 80 ms round trips, a bare majority of three now has a leader after about 25 s if each write takes 0.8 s, and after 40 s at 1.2 s.
With still slower disks there may be none.

## Cost

By reasoning: nothing for the first two elections. After more have failed, an attempt that fails for another reason is repeated after up to 9.6 s, and not 1.2 s.

## Tests

`consensus.TestABareMajorityWithSlowDisksElectsALeader` and `TestElectionsAreSlowOnlyWhileTheyKeepFailing`.

## Attacked

Somebody else cut the leader's power 150 times in virtual time. Of three controllers, another led after 1.7 s at the median and 2.1 s at the 90th percentile, and of five after 1.6 s and 1.9 s. With the fix taken out it was 1.8 s and 2.3 s, and 1.6 s and 1.9 s.
By reading, no permit and no lease depends on the election timeout, and `FailoverTime` is that of a first election, which has not changed.
