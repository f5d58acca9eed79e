# X-leftovers. A local fleet took addresses at which a killed one had left programs

## How it showed

On a shared machine the script `traffic-stranger` once waited two minutes for canaries that never started their program. No log of a host was kept, so the cause is not proven.
Holding the app's port at both canaries' addresses gives the very same output, and other runs of the scripts were being killed on that machine.

## Cause

Programs outlive their agents. The claim on a block of loopback addresses does not outlive a `fleetwave dev` or a test that is killed, so the next fleet took a block whose ports were in use.

## Fix

A fleet passes over a block in which anything listens. A script that fails now prints `fleetwave hosts`, and the end of each host's log.

## Cost

By reasoning, one reading of `/proc/net/tcp` for each free block that is tried.

## Tests

`dev.TestAFleetAvoidsTheAddressesAtWhichAnEarlierOneHasLeftPrograms`.

## Attacked

Somebody else read the fix, and found no fault. Nothing was run beyond its tests.
