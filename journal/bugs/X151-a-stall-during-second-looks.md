# X151. A rollout stalled during second looks, if other hosts had given up early

Fixed. It is what the fix of [X123](X123-no-verdict-on-a-build-that-never-gets-ready.md) had left.

## How it showed

In the rig, a build never got ready, and two hosts of six said at once that they could not tell. With a `start_timeout` of a minute the rollout stalled just before the other four would have accused the build,
so it was not barred. One such host was enough if the stable build took two minutes to start.

## Cause

Only the first two hosts that fail or give up count as progress, and the broken hosts had used those places. Nor did a minute plus `start_timeout` cover the time from a host's failure to the end of its
second look, which has a start of each build in it.

## Fix

The time without progress does not run while hosts take second looks that could bring a verdict, for up to three `start_timeout`s after the last progress. Only the leader's choice has changed.

## Cost

If those looks never end, the rollout stalls three `start_timeout`s later than it did. The commits behind it wait that much longer, as in [X122](X122-a-commit-waits-behind-a-build-that-never-gets-ready.md).

## Tests

`rollout.TestHostsThatGaveUpEarlyDoNotCutShortTheSecondLooksOfOthers`. Two cases fail without the fix, and the third shows the limit. Their hosts' reports are scripted. Nobody else has attacked this fix.
