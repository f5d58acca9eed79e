# T27. `status` showed an incident that was over, while the service was frozen

Partly fixed: an incident of spoilt builds ends only when a new build has run well, and a frozen service starts none. So unless builds are reproducible, it is shown until the thaw.

## How it showed

An operator froze a service during an outage. A minute after the outage had ended, the incident was still shown.

## Cause

A frozen service started no canary run, and only a pass ends an incident.

## Fix

A frozen service goes on probing an incident, with its stable release alone.

## Cost

The stable build is started again and again on the canaries, or on one borrowed host, during a freeze too.

## Tests

`TestAFrozenServiceFindsTheEndOfAnIncidentWithItsStableReleaseAlone`.

## Attacked

An incident of spoilt builds is the exception, as the first lines say.

## What is left

Take a frozen service whose builds are never the same twice. In one history the mirror is mended, and in the other it is not. In both, builders succeed and report bytes that have never run, and the stable build does well.
Only a run of a new build tells the two apart, and a frozen service starts none. To end the incident at the freeze would be wrong in the second history instead.

So the diagnosis of such a frozen service no longer says that builds *are* being spoilt. It says that the incident may be over, and that only a thaw can show it (`TestEachCauseIsOneProblem`).
The incident stays on record, so the reproduction still fails.

**Attacked.** Another has read this change. It alters only what is said, and its test fails without it.
