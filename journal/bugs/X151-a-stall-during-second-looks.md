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

`rollout.TestHostsThatGaveUpEarlyDoNotCutShortTheSecondLooksOfOthers`. Two cases fail without the fix, and the third shows the limit. Their hosts' reports are scripted.

## Attacked

Somebody else confirmed that the two cases fail without the fix, and tried 72 shapes with the same scripted reports: 4, 6 or 40 hosts, one or two of them broken, a `start_timeout` of 10 s, one minute or three, and a stable build
that needs 1 s, half of that timeout, all of it, or never starts. The 54 in which it starts had their verdict as soon as the looks ended. The other 18 stalled, a minute and four `start_timeout`s after the last progress: at worst after 16 minutes.
By reading, the fix only puts an ending off, by a time that no report can lengthen, and adds no accuser. Hosts that take turns, and a change of leader, were not tried.
