# CN128. The repeat of a killed `leave` was refused

Found by a tester (a model), in "connectors-3".

## How it showed

It said that the host still counted.

## Cause

The note of having asked was written after the call.

## Fix

It is written before, and removed if the call is certainly refused.

## Cost

If `leave` is killed before its call and an admin then revokes the key, a repeat takes that for its own success.

## Tests

The tester's script, and `cli.TestLeaveHasNotedItsCallBeforeItCanBeKilledInIt`.
