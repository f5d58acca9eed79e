# S3. A program with `front: inherit` got past the port filter

## How it showed

The program accepted a connection from itself, made it blank again with `connect(AF_UNSPEC)`, and bound it to another service's port. That service's sound build was barred, or its address was lost.

## Cause

The kernel runs the filter of the cgroup in which a socket was made. The supervisor made the inherited socket, in a cgroup with no filter, and accepted sockets count as made there too.

## Fix

A short-lived helper makes every front's socket, in a cgroup of its own. That cgroup's filter refuses every `connect`, and every `bind` but to the front's port. The kernel keeps it for as long as the socket or any connection from it exists.
All fronts get this, since a service can change to `inherit` and keep its socket.

## Cost

One more process, once for each address that a supervisor opens. A socket that a supervisor of 0.1.0 opened has no filter until it is opened again, as at a reboot.

## Tests

`breakin.TestAnInheritedSocketGivesNoWayToAnotherServicesPorts`, for IPv4 and IPv6, with a socket that was opened under another front.

## Attacked

Somebody else read the fix and its test, and found nothing. No new case was run.
A third person tried inherited sockets with fast open, a deferred connect and a chosen source address, and plain and Multipath TCP ones too, to bind and to connect. The filter refused each.
