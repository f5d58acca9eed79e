# X141. A client of a former address was hung up on while nothing served

Fixed. It was found in the attack on [X99](X99-a-change-of-address-drops-waiting-clients.md).

## How it showed

A `stop-first` service moved to another address, and was rolled back within its `drain`. A client that was still connected to the first address sent a request between the two programs. It was hung up on, with all twelve
pairs of a kind of front and a kind of move, where any other client waits.

## Cause

The clients of a closed front never waited for a program. That was meant for a host that is being drained.

## Fix

They wait like others from the moment that a program is taken out of service until the next switch (`routes.expected`). A supervisor that shuts down says that none is to come (`Router.End`).

Two smaller faults were found by reading, and mended with it. A failed attempt to hand over let a front that had just been drained keep its clients alive again. And if a named port's address had become the main one, its clients had nowhere to go after a further move.

## Tests

`supervisor.TestTheClientOfAFormerAddressWaitsForAStopFirstRollback`, and `TestTheClientOfAFormerAddressDoesNotWaitOnAHostThatIsBeingDrained`, which fails without `Router.End`.
In `proxy`, `TestADrainedFrontKeepsNoClientAliveEvenIfItIsResumed` and `TestAFormerAddressBelongsToThePortThatItServedLast`.

## Attacked

Somebody else read the fix for lost requests and leaks, and found none. No new case was run.
