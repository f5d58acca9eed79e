# O17. `login --fleet` put another fleet behind the current context's name

## How it showed

After a login to staging, the command that production prints replaced that session. Orders with `--context staging` then went to production. A folder with
somebody else's `ca.pem` was overwritten.

## Cause

Any session could be replaced, as could any folder that did not load. A context that had been added by hand was pointed at a new folder.

## Fix

A session is replaced only by one with the same first root certificate, which no rotation changes. A folder that has other credentials is refused. A context that
works keeps its folder.

## Cost

A damaged session, or one of a fleet that has been made anew, has to be removed by hand. The message names its folder.

## Tests

`examples.TestALoginReplacesOnlyASessionOfTheSameFleet`.

## Attacked

The reproduction was run again by somebody else, and it held.
It held too with `$FLEETWAVE_FLEET`, with two contexts, and with a session whose certificate was damaged.
