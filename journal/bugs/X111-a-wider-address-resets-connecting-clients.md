# X111. A switch to a wider address resets the clients that are just connecting

Closed by a refusal: [`apply` no longer accepts such a change](../what-a-program-sees.md) under `inherit`. It is what the fix of [X99](X99-a-change-of-address-drops-waiting-clients.md) has left.

## How it showed

Eight clients posted without a pause over loopback, while `run.listen` changed from `127.0.0.1:PORT` to `:PORT`. A client was reset in 3 of 200 switches from the `http` front, 3 of 100 from `tcp`, and 49 of 100 from `inherit`.
A real network has longer handshakes, so it should be more common there.

## Cause

The kernel prefers the narrower socket, so the old one gets new clients until it closes. Closing resets those whose handshake is under way, and those in its backlog. They can be moved only to a socket with the very same address.

## What was tried

The proxy now accepts the backlog just before it closes the socket, which took the `http` front from 34 switches of 80 to the figure above. That cannot help a handshake, nor a socket that a program has inherited.

## Fix

At the switch the old sockets are bound to an interface that does not exist (`proxy.StepAside`). The kernel then gives new clients to the wider address, and those that are connecting or waiting can still be accepted.
The sockets are closed after a `drain`, or as soon as a program is started or the supervisor shuts down, so a rollback finds the address free (`supervisor.linger`).

Under the same load, 16 of 50 switches from `inherit` to `inherit` lost a request before, and none of 50 now. The other three fronts lost none in 50 each, before or after. A kill of the supervisor, a hand-over and a drain of the host
within that time were tried with each front, and left no socket behind. The fix was run on one kernel only. Somebody else broke it with a kill in the middle of the switch, which is [X175](X175-a-kill-during-a-widening-leaves-a-dead-address.md).

`supervisor.TestAClientThatIsConnectingIsServedThroughAMoveToAWiderAddress` shows it.

## What is left

- With `inherit`, the clients that wait at the old address while no program serves it, as with `stop-first`. No program has their socket, and the proxy would hide their addresses.
- Without root, the binding takes Linux 5.7. Before that, the socket is closed at the switch as it was.
- A client that is still connecting when the next program is started, or when an old program that inherits closes its socket, a second or more after the switch.
