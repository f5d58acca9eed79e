# X146. Retries of new settings held every commit back for ever

Fixed. It came with the fix of [X74](X74-compared-with-a-barred-builds-time.md), and was never released.

## How it showed

In the leader's test rig, during the attack on X74. New settings failed a query with a range of ten minutes in their last wave. They were never rejected, and a sound commit never left.

## Cause

Settings did not wait for the pause, and were tried again every five minutes. Where the pause is longer than that, no try had a fresh baseline, and each began the pause again.

## Fix

A retry of settings waits for the pause, as a commit does. Their first try does not, since they may be the cure.

## Cost

A retry of settings can come after the whole pause, and not after five minutes.

## Test

`rollout.TestRetriesOfSettingsDoNotProlongThePauseForEver` fails without the fix.

## Attacked

Together with [X145](X145-an-unjudged-last-wave-was-the-baseline.md#attacked). The test fails with the fix taken out, and no retry of settings held a commit back for good.
The reverse could happen: [X167](X167-a-commit-without-data-held-back-settings.md).
