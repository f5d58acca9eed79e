# X124. Traffic returned to a candidate after a failure that was put down to the host

It broke P4: a host does not flip back and forth. It came with the second look of [T3](T3-one-failure-on-two-hosts.md).

## How it showed

In seed 12213 of `chaos --mixed`, a build served, and hung its supervisor. Its restarts failed in an outage, so the host went back to the stable build. At the second look the bad build got the clients again, and failed their requests.

## Cause

A host knew that a candidate had had the traffic only from failures that counted against the build. The first two losses of a supervisor are put down to the host, and left no such trace.

## Fix

A failure that is put down to the host now leaves that trace too, if the program had been ready. So the second look only watches the candidate.

## Cost

By reasoning: a sound build that loses its supervisor, and then meets an outage, ends its rollout as stalled, as one that crashes and then meets an outage already did. The host's record has no new field.

## Tests

`reconcile.TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused` fails without the fix. No transcript has changed. Seed 12213 passed with it, though its faults vary with timing.

## Attacked

A reader who had not written the fix broke it, and mended it.

- It caused [X155](X155-a-second-look-became-a-watch.md): a lost supervisor during a second look made a host stop and start its fallback without end.
- It missed two other losses that are put down to the host: [X156](X156-traffic-returned-after-a-reboot.md).
- Its cost was understated. Such a stall counts as any other does, so the same accidents in the next rollout can bar a sound build (T3, "What is left"). That is by reasoning.

The test fails without the fix. The trace outlasts a restart of the agent. A supervisor that is replaced leaves it too, and under `stop-first` the host stays on its fallback and says that it cannot tell.
These attacks were made on the state machine, not on real processes.
In 300 seeds of `explore` from 129000000 there was no violation before or after the mends, and the numbers of successes, rollbacks and wrong bars were the same. So those seeds say little about these cases.
