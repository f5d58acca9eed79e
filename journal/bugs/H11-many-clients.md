# H11. Enough idle clients made a sound program unhealthy

## How it showed

Behind the `tcp` front, as many idle clients as the host had ephemeral ports made every check fail with "cannot assign requested address". The build was barred.

## Cause

Clients and checks all went from 127.0.0.1 to one port of 127.0.0.1, and a check that could not connect counted as failed.

## Fix

When those ports have run out, the supervisor connects from 127.0.0.2 and so on. A check for which it lacks a port or a descriptor is neither a pass nor a failure.

## Cost

By reasoning: beyond that number each new connection first tries the addresses that are full. A program that trusts only 127.0.0.1 as a proxy should trust 127.0.0.0/8.

## Tests

`TestAProgramCanHaveMoreClientsThanThereAreEphemeralPorts`, `TestACheckThatLacksAFileDescriptorIsNeitherAPassNorAFailure`.

## Attacked

Somebody else read the fix, ran the reproduction, and ran the tests under the race detector. Nothing broke.
Another reader took the supervisor's file descriptors away, as enough idle clients do, and broke two things. A listening socket that it had not yet seen was taken for a stranger's, so the check failed.
And a program that was stopped got no stop signal, only the kill. Both are mended (`TestAListenerThatCannotBeInspectedIsNotTakenForAStrangers`, `TestAProgramGetsItsStopSignalFromASupervisorThatLacksFileDescriptors`).
By reading, in that state only the first process's group is signalled, and the drain ends when that process does.
A third reader ran that case, and it lost data: a child in a group of its own was killed with no signal. Without cgroups the program also counted as gone while the child ran, and with them one that ignored its signal was not killed.
A listing now knows whether it lacked a descriptor, and then shows nobody to be gone. The signal is tried again for the rest until the drain ends, and the first group is killed without a descriptor
(`TestAProgramsChildrenGetTheirSignalAndTheirDrainOnceThereAreFileDescriptors`, `TestAProgramIsKilledByASupervisorThatLacksFileDescriptors`). If the lack lasts for the whole drain, the other groups still get only the kill.
A fourth read that mend, saw its tests fail without it, ran them ten times under the race detector, and reran the reproduction. Nothing broke.
