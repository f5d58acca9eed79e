# X91. Two outages leave a stop-first host on its fallback

Fixed.

## How it showed

In seed 11222 of `chaos`, a host of a stop-first service was never brought to its goal (P6, P9). It gave up on the sound stable build in an outage of starts, and later served it again. After 29 s an outage of 2 s failed its
health checks. The host went to the fallback, and was still there when the run ended, four minutes later. In the reproduction it is still there after three hours.

## Cause

A host forgets failures only once the program has run for five minutes. So the second outage counts as a relapse (`reconcile.strike`). After a relapse, a host does not stop a healthy fallback
for a stop-first release again (`reconcile.target`), since each try is an outage. Version 0.1.0 has the same two rules. The host reports that it has given up, and it leaves the fallback at the next rollout, or when that fails.

## What was tried

Without the second rule the reproduction passes. But a host whose stable build really cannot start then stops its healthy fallback 28 times in a day, where it now does so once. That goes against P4, by which a host
does not flip back and forth, and fails the transcript `stop-first-fallback.txt`. It was undone.

One more try for a build that had served in between was not tried. It would move the limit to three outages.

## Fix

A build that had served since it was given up gets one more try (`two-outages.txt`). One that cannot start still costs one stop. A third outage within minutes looks like a fault of the build,
so the host then stays on its fallback, and says so.
