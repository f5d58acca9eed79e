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

## An attack on the fix

Someone who did not write the fix tried to break it. Its test fails without it. A real host does count an excused loss of its supervisor among the failures that it reports (`reconcile.noteFailure`).

Sixty cases ran on the leader with a fake clock: an early wave, a last wave and turns, each with counts that flap or keep rising, hosts that reconnect, and changes of leader.

- **One fault.** Failures are counted only for hosts that are present. So a second host with one old failure seemed to fail anew each time that it reconnected. With a reconnection every 10 s, a sound build that
  had succeeded after 43 s ran to its deadline of 44 minutes. A relay whose counts flap did the same.
  The leader now keeps each host's highest count, and that build succeeds after 43 s again. `rollout.TestASecondHostsTimeDoesNotStartAgainWhenItReconnects` fails without this.
- No case barred a sound build, or ended after its deadline. A relay that invents ever higher counts can delay a rollout, as it already could by hiding a host's health.
- A new leader has missed the true times, and waits only three seconds after a failure. That is as before the fix.

The script was run again, in many copies at once on four cores of a busy machine. No run ended with "no other host has failed on it".

| Copies at once | Passed | Failed |
|---|---|---|
| 4 | 4 | 0 |
| 8 | 8 | 0 |
| 16, twice | 1 | 31 |

Two of the 31 had no leader while the disk did not answer. In the other 29 the build was blamed, but had reached three hosts and not two. In 23 of those, the second wave opened before any failure was shown:
the bake of 3 s was over before the host had reported the loss of its supervisor. The fix has no part in that, since it acts only after a host has blamed the build. The other six were not traced.

Someone else then read the change that keeps the highest counts, and found no fault. The shared sets are not changed, and a failure during an absence still counts on the host's return.
It has one limit: a host's time does not start again while its count is at or below its highest, as after its data folder is emptied or a relay overstates it. That host is then timed as before X43.
