# X172. A host that can start neither of two stop-first builds hardly pauses

Fixed. It was found in the attack on [X170](X170-a-long-pause-after-an-outage.md#attacked), and is the same without that fix. No listed promise is known to be broken: it wastes the host's time.

## How it showed

On one host's state machine, the port was in use for both the stable build and its fallback. Ten minutes later the host still made 138 tries a minute, and verified a build for most of them.

## Cause

The pause after an error of the host doubles up to 5 s, but is kept for one release only. After a few errors the host turns to the other build, and the count begins again.

## What has been tried

Nothing: it was found too late for a fix to be tested. The likely fix is to keep the count when the host turns from one build to the other.

## Fix

After twelve host errors in a row the host takes the two builds in turn, with one pause of 2.5 s for both. That is 24 tries a minute, in place of 138 (`TestAHostThatCanStartNothingPausesBetweenTries`).
Only keeping the count was not enough: with six tries of each, a build that had become possible would have waited for 30 s.
