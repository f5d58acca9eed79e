# X140. A new supervisor kept addresses open at which nobody answered

Fixed. It was found in the attack on [X99](X99-a-change-of-address-drops-waiting-clients.md), and shows without that fix too.

## How it showed

A service listened on `:PORT`, and its candidate on `127.0.0.1:PORT`. The supervisor was killed before the switch. From then on no client of `127.0.0.1` got an answer, with any kind of front, although the serving program had been adopted.
And if the supervisor was killed just after a move to another address, the former one stayed taken, and its clients got no answer either.

## Cause

The new supervisor took over every front in the record, but only the serving program. It accepted nobody from the other fronts, and closed them only when some program was next switched to or forgotten.

## Fix

An adoption ends as a switch does: the fronts that no program uses are closed. One that overlaps the serving program's address first passes on the clients that have waited in it, unless that program inherits its socket ([X144](X144-a-narrower-candidate-holds-clients.md)).

## Tests

`supervisor.TestTheNarrowerAddressOfACandidateThatDiesWithTheSupervisorKeepsNoClient` and `TestAFormerAddressIsClosedIfItsProgramDiesWithTheSupervisor`.

## Attacked

Somebody else read the fix for an address of the adopted program that it might close. That could happen only together with the fix of X111: see [X175](X175-a-kill-during-a-widening-leaves-a-dead-address.md).
