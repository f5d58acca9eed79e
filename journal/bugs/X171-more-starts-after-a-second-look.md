# X171. A build that hangs its supervisor is started again after its second look

Fixed. The lab reported it under P4, whose text allows one more start of a candidate that a host has left.

## How it showed

In both runs of seed 12213 of `chaos --mixed` ([the fault tests](../fault-tests-after-the-fixes.md#after-x155-and-x156)), a build hung its supervisor while it was watched at its second look.
The host started it again half a second later, and gave up when it did the same. The fallback kept the traffic. On one host's state machine there are two such starts if the build has not been excused before.

## Cause

Two failures of a running program may be put down to the host, and a lost supervisor is one such. `noteFailure` grants those excuses during a second look too, and an excused failure does not end the look.
The checker allows another start only after a fault that the lab has played. A host cannot tell that from one that the build has caused.

## What has been tried

Nothing: it was found too late for a fix to be tested. To count the failure against the build would let an accident of the host accuse a sound one.
The likely fix is to end a watch at an excused failure, and report that the host cannot tell. A build like this one would then stall its rollout, where it is now accused.

## Fix

Every start counts. A second look that ends in an excused failure, or with the host's loss while it is watched, is over, and the host says that it cannot tell (`one-second-look.txt`).

The first try ended the look at any failure that could be the host's. A build that had used up its excuses was then no longer accused, which `excuses.txt` showed. Such a failure counts against it, as before.
