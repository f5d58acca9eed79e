# H12. With front: inherit, one program could kill the socket for all later ones

## How it showed

A build called `shutdown` on its listening socket as it exited. From then on every client was refused, while the host was shown as healthy.

## Cause

All programs share that one socket, and nothing looked at it again.

## Fix

Each program has a socket of its own (W18), so it can shut down only that. The kernel moves the clients that were waiting in it to the serving program. One that does this while it serves fails its checks.

The first fix made the shared socket listen again, every millisecond of a drain, and excused the programs that had been harmed. It lost the clients in the backlog.

## Cost

See W18.

## Tests

`TestAProgramThatShutsItsSocketDownHarmsNoOther`.

## Attacked

Somebody else read the first fix, ran the reproduction, and ran the tests under the race detector. Nothing broke.
