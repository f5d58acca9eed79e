# W13. A program that crashed was not restarted while its agent hung

Partly fixed: the wait is now at most about 17 s. An attempt at less was worse.

## How it showed

An agent was stopped with SIGSTOP, and its program was killed. Under a launcher the host served again after 17 s. By reading, the installed agent, which has no launcher, was replaced only by
systemd's watchdog, after a minute. That is twice what P8 allows.

## Cause

Only an agent can get a permit. And the watchdog had to be slow, because a launcher fed it only when its agent made progress, which a new one does not while it opens its cache.

## Fix

Once an agent has been ready, the launcher feeds the watchdog by itself, since it has its own watch on the agent. The unit's watchdog is now 15 s, which is what a launcher allows. It was 20 s at first.

## What is left

The supervisor cannot restart the program by itself. Take two histories in which the agent is silent and the program has crashed: in one its build has just been rolled back, and in the other it
has not. The supervisor sees the same in both, and P5 forbids the restart in the first.

So the agent must be replaced first, and one that hangs looks like one on a busy host until some time has passed. A shorter time would end sound agents there, and during an upgrade that counts against the new one.

## Cost

An installed agent whose control loop stands still for 15 to 60 s is now restarted. Its programs go on serving.

## Tests

`launcher.TestTheWatchdogIsFedWhileTheNextAgentStarts`. The tests under a real systemd show the watchdog at work. None of them measures the 15 s, but see below.

## Attacked

Somebody else read the change, and found no fault. But "What is left" holds only for a supervisor that cannot ask for a permit. One that had the host's identity and a way to the relays could tell the two histories apart.
That would be a second agent, and was not tried. The 22 s are within P8's 30 s only if the next agent checks and starts the build in the rest.

## Measured under systemd

The package ran under a real systemd. Its agent was stopped with SIGSTOP just after it had fed the watchdog, and its program, which starts at once, was killed. To cut the host off, all three relays were stopped too.
These are the times until it served again, in two runs each.

| Watchdog | In contact | Cut off |
|---|---|---|
| 20 s | 22.5 and 22.5 s | 29.1 and 29.0 s |
| 15 s | 17.5 and 17.6 s | 24.1 and 24.1 s |

P8 allows a build 12 s to be verified and get ready. With 20 s such a build would have missed the 30 s even in contact, so the watchdog was shortened. On a host that is cut off, one that takes over 6 s still misses them.
A first series with 15 s gave 21 to 33 s. It killed the same release for the fifth to eighth time, and so included the host's pauses after repeated crashes.

## An attempt that was not kept

A supervisor whose program had ended killed its agent after 5 s without an order or a ping. In `knownbugs/run W13` the program was then down for 5.9 s, and not for 16.9 s.

But on two hosts, a sound new agent was paused for 8 s during its bake, and the program crashed meanwhile. Without the change that upgrade succeeded. With it, it was rolled back, because "the build failed on 2 of the 2 hosts".
That trades a delay for a wrong verdict. Agents on trial could be spared, but one on a starved host would still be killed just when it is needed. And pings do not come from the control loop, so by reading it catches
a frozen process, and not a loop that is stuck.

## An attack on the 15 s

A further reader found no way in which they end a sound agent. An idle one feeds the watchdog every 4 s, and before its first turn the watchdog does not run. In an upgrade it goes unfed only while the launcher starts, and hashes one binary.
A disk that stalls for 15 s just then, or a pause of the whole machine that its clock counts, restarts the agent, and a trial is then excused. `TestThePackageUnderARealSystemd` had always set 15 s for its second half.
`deploy.TestTheWatchdogSparesAnIdleAgentAndLeavesAProgramTimeToStart` now holds the unit to both bounds, and fails with 20 s.
