# H9. listen could not move to another address with the same port

## How it showed

A change from `0.0.0.0:8080` to `127.0.0.1:8080` failed with "address already in use", and was rolled back.

## Cause

The supervisor opened the new address while it held the old one.

## Fix

If the clash is with a front of its own, both sockets have `SO_REUSEPORT` just for that moment. Until the switch the new address leads to the old program, and at the switch the old
address is closed. `:8080`, `0.0.0.0:8080` and `[::]:8080` are one address.

## Cost

By reasoning: a client that is in the old socket's backlog at the switch is reset. With `inherit`, or on a named port, clients of a narrower new address wait for the new program.

## Tests

`TestAServiceCanMoveToAnotherAddressWithTheSamePort`.

## Attacked

Somebody else ran the reproduction, and tried the move with `inherit`, where it had opened a gap in the fix of H1. See that file.
