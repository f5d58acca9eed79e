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
