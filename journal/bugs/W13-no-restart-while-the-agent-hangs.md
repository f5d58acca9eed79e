# W13. A program that crashed was not restarted while its agent hung

Partly fixed: the wait is now at most about 22 s. It cannot be removed.

## How it showed

An agent was stopped with SIGSTOP, and its program was killed. Under a launcher the host served again after 17 s. By reading, the installed agent, which has no launcher, was replaced only by
systemd's watchdog, after a minute. That is twice what P8 allows.

## Cause

Only an agent can get a permit. And the watchdog had to be slow, because a launcher fed it only when its agent made progress, which a new one does not while it opens its cache.

## Fix

Once an agent has been ready, the launcher feeds the watchdog by itself, since it has its own watch on the agent. The unit's watchdog is now 20 s.

## What is left

The supervisor cannot restart the program by itself. Take two histories in which the agent is silent and the program has crashed: in one its build has just been rolled back, and in the other it
has not. The supervisor sees the same in both, and P5 forbids the restart in the first.

So the agent must be replaced first, and one that hangs looks like one on a busy host until some time has passed. A shorter time would end sound agents there, and during an upgrade that counts against the new one.

## Cost

An installed agent whose control loop stands still for 20 to 60 s is now restarted. Its programs go on serving.

## Tests

`launcher.TestTheWatchdogIsFedWhileTheNextAgentStarts`. The tests under a real systemd show the watchdog at work. None of them measures the 20 s.

## Attacked

Somebody else read the change, and found no fault. But "What is left" holds only for a supervisor that cannot ask for a permit. One that had the host's identity and a way to the relays could tell the two histories apart.
That would be a second agent, and was not tried. The 22 s are within P8's 30 s only if the next agent checks and starts the build in the rest.
