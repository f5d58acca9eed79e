# H12. With front: inherit, one program could kill the socket for all later ones

## How it showed

A build called `shutdown` on its listening socket as it exited. From then on every client was refused, while the host was shown as healthy.

## Cause

All programs share that one socket, and nothing looked at it again.

## Fix

The supervisor makes the socket listen again: at each check, every millisecond of a drain, and when a program starts or ends. It says so in the log. The
programs that had the socket then may have given up on it, so each must next show that it accepts a connection. If it fails or exits, and another program
shared the socket, the failure is put down to the host, and the program is restarted.

## Cost

Clients that were in the backlog, or that come in that millisecond, are still lost: the kernel drops them at the `shutdown`.

## Tests

`TestTheSocketOutlivesAProgramThatShutsItDown`, `TestAProgramIsNeitherHealthyNorBlamedIfAnotherHasStoppedItFromAccepting`.

## Attacked

Somebody else read the fix, ran the reproduction, and ran the tests under the race detector. Nothing broke.
