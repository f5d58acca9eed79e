# X166. A commit without data held the sound ones before it back for ever

Fixed. It came with the fix of [X145](X145-an-unjudged-last-wave-was-the-baseline.md), and was never released.

## How it showed

In the leader's test rig, during the attack on X145. The policy had one wave, and the comparison had no data of the newest commit. It was tried six times in 40 minutes, and the sound commit before it never.

## Cause

The newest commit goes first after the pause. That now followed every deadline in a last bake too, so the search never had its turn.

## Fix

It goes first only after a stall without a control, as before. After a deadline, older commits and the newest take turns.

## Cost

By reasoning: after such a deadline, a fix can wait for one rollout of an older commit, and for another pause if that runs out of time too.

## Test

`rollout.TestACommitThatKeepsLackingDataDoesNotHoldBackAnOlderOne` fails without the fix.

## Attacked

Only by reading, by somebody who had not written the fix, in search of a commit or settings that never get a turn. Nothing was found.
