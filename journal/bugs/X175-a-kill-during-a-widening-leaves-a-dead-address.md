# X175. A supervisor that was killed as it widened an address left that address dead

Fixed. The fix of [X111](X111-a-wider-address-resets-connecting-clients.md) caused it, and the attack on that found it by reading.

## How it showed

A release moved `listen` from `127.0.0.1:PORT` to `:PORT`. The supervisor was held just after the old socket had stepped aside, and killed. Its successor adopted the old program, which passed its checks,
but clients of `tcp`, `http` and `kernel` were refused. Eight kills that were aimed at that moment without a hold did not show it.

## Cause

Stepping aside cannot be undone, and the record still named the old program when it was done. The successor took the socket for a sound one, and closed the wider front, which no program used ([X140](X140-fronts-outlive-their-programs.md)).

## Fix

The record names the new program before a socket steps aside (`supervisor.saveWith`). That costs such a switch one more write of the record. And a successor does not take over a socket that has stepped aside (`proxy.HasSteppedAside`),
which a rollback would otherwise use if the new program had died too.

## Tests

`supervisor.TestAnAddressIsServedIfTheSupervisorDiesAsItWidensIt` and `TestAnAddressCanBeUsedAgainIfTheProgramTooDiesAsItIsWidened`.

## Attacked

Only by reading, by somebody who had not written the fix. Nothing was found. A kill was imagined after each step of `switchTo`.

- The record names the new program only after the router has switched within the permit. So no program is adopted that was not allowed the traffic.
- Its saved phase is still that of a ready program, and it may not yet have been admitted. `adopt` sets the one and does the other.
- After a kill between the record and the stepping aside, the narrower front is taken over, and drained as unused. If the record cannot be written, it is dropped, and no program outlives the supervisor.
- The old program now dies with the supervisor from a moment earlier, without its drain. That is what happens to any program that is draining.
