# X156. Traffic returned to a candidate after a reboot, or after the host could not check it

It broke P4: a host does not flip back and forth. It is what the fix of [X124](X124-traffic-returned-after-an-excused-failure.md) had left.

## How it showed

In an attack on that fix. A candidate served, and then the host went down, or had no thread for the health command. The restarts failed, so the host went back to the stable build.
At the second look the candidate got the clients again.

## Cause

Only the two failures that a build is excused left a trace of its having had the traffic. A first loss of the host left none, and nor did a failure that is always the host's.

## Fix

All of them now leave it (`noteExcusedRun`). After a reboot the host does not know whether the program had been ready, and assumes so, unless it had already given up on it.

## Cost

By reasoning: if a host goes down while it runs or starts a sound candidate, and that then fails its restarts, as when a database comes back later than the host, the host stays on the stable build.
The rollout may then end as stalled, where it used to go on. That stall counts as any other does (T3, "What is left").

## Tests

The cases `reboot` and `starve B` of `reconcile.TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused` fail without the fix.
`reconcile.TestARebootOnTheFallbackDoesNotKeepTheTrafficFromASecondLook` holds its limit. No transcript has changed.

## Attacked

A reader who had written neither this fix nor that of X155 played 11,064 histories on one host's state machine, with and without `stop-first`. They mixed reboots, lost supervisors, restarts of the agent,
crashes, outages and absent controllers. Every host ended up serving, and none went on starting programs. Without the two fixes, the same run ended in X155's loop.
In the 816 histories with one reboot and no other failure of a program after it, the host kept the candidate. Both fixes were kept.

The cost above is real, and the README and the changelog now say more of it:

- The host stays on the stable build even if the candidate had never been ready before the reboot. So a power cut in each of two rollouts, with failed restarts after each, is a case of T3.
- A bad `stop-first` build that first fails after a reboot used to be accused at its second look. Now the host cannot tell, so the bar comes in the next rollout.

The runs on real processes are in [the fault tests](../fault-tests-after-the-fixes.md#after-x155-and-x156).
