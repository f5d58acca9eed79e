# X167. A commit without data held new settings back for ever

Fixed. It came with the fix of [X145](X145-an-unjudged-last-wave-was-the-baseline.md), and was never released.

## How it showed

In the leader's test rig, during the attack on X145 and [X146](X146-settings-prolonged-the-pause.md). Sound settings ran out of time once, in a gap in the data. A commit of which the comparison had no data then took them along.
It ran out of time again and again, and in 40 minutes the settings had no other try of their own.

## Cause

Commits went first after the pause whenever the settings' last rollout had caused it, even if that rollout was a commit's.

## Fix

They go first only after a rollout of the settings alone. So the two take turns.

## Cost

By reasoning: a commit can wait for one more try of the settings, and for the pause after it.

## Test

`rollout.TestACommitThatKeepsLackingDataDoesNotHoldBackSettings` fails without the fix.

## Attacked

Only by reading, by somebody who had not written the fix, in search of a commit or settings that never get a turn. Nothing was found.
