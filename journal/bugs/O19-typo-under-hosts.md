# O19. A typo under `hosts` stopped a service everywhere, and nothing found fault with that

## How it showed

With `rack1` for `rack-1`, `apply` exited with 0 and every program stopped. `status` said "idle", and `doctor` was all "ok".

## Cause

`plan` and `apply` looked only at the new selector. The diagnosis counted hosts that were down, and a service without hosts has none.

## Fix

Both commands say how many hosts leave and join. `apply` refuses to stop a service that has a release on more than half of its hosts, unless it is given
`--allow-stop`. A service with a stable build and no host is an outage.

## Cost

A script that moves a service to other hosts needs the flag. `apply` reads the service first, and lists the hosts if its selector has changed. The check is the command's, so the
API's `ApplyService` takes what it took before.

## Tests

The script `hosts-typo`, and `diagnosis.TestEachCauseIsOneProblem`.

## Attacked

The reproduction was run again by somebody else, and it held.
It held too on real processes with nothing under `hosts`, an empty value, an empty list, and a selector that leaves only excluded hosts. Exactly half of the hosts leave without the flag, as intended.
