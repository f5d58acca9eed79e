# X-lookup. A silent name server got the supervisor killed

## How it showed

Found by reading, and then shown by a test. A service's `listen` had a host's name, and the name server did not answer. After 10 s the agent killed the supervisor, with the connections in its proxy.

## Cause

The name was looked up under the supervisor's lock.

## Fix

It is looked up first, without the lock. Meanwhile the program is starting, and can be stopped. A name that cannot be looked up is the host's fault, as before.

## Cost

None.

## Tests

`TestANameThatCannotBeLookedUpDoesNotHoldUpTheSupervisor`, `TestAServiceCanListenOnAName`.

## Attacked

Somebody else found that the name was still looked up under the lock by a supervisor that adopts a program with no socket from the agent. The record now has the address that the name led to
(`TestAProgramThatListensOnANameIsAdoptedWithoutANameServer`).
Another read that mend, and saw its test fail without it. A record with no such address is treated as before.
