# X43. A second host that kept failing was taken to show that a build was sound

## How it showed

The script `blame-supervisor` failed once, with sixteen fleets on four cores. A build that kills its supervisor was rolled back, but not barred, because "no other host has failed on it".
The second host had by then lost its supervisor to it twice.

## Cause

A rollout stalls once a second host is healthy, and has run the build for longer than the first lasted. That time ran from its first start, whatever had happened since. But a host excuses a build twice for a
lost supervisor, and is healthy in between. So it was enough for the second host to be three seconds slower than the first in coming to blame the build.

## Fix

A second host's time starts again at each failure that it reports, excused or not.

## Cost

After such a failure, the next wave or the stall comes later, by at most the time that the first host lasted and three seconds. No format changes.

## Tests

`rollout.TestASecondHostsTimeStartsAgainAtEachFailureThatItExcuses` fails without the fix, with the same reason. The script is unchanged.
