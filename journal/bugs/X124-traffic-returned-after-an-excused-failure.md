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

`reconcile.TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused` fails without the fix. No transcript has changed. Seed 12213 passed with it, though its faults vary with timing. Nobody else has attacked the fix.
