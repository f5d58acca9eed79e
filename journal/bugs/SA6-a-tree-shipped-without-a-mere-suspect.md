# SA6. A tree shipped without a suspect that had lost no round

Fixed. Found by `fleetwave-lab explore`. That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A commit failed on its return, and became a suspect. An earlier tree that lacked it shipped before it had lost a round.

## Cause

The judge walks the branch once, and had put those trees in the line before the commit was a suspect.

## Fix

They become provisional when the suspect is found.

## Cost

They wait for one round. No format or protocol changes.

## Tests

`judge.TestNoTreeShipsWithoutASuspectThatWasFoundAfterIt`.
