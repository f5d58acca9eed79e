# X111. A switch to a wider address resets the clients that are just connecting

Open. It is what the fix of [X99](X99-a-change-of-address-drops-waiting-clients.md) has left.

## How it showed

Eight clients posted without a pause over loopback, while `run.listen` changed from `127.0.0.1:PORT` to `:PORT`. A client was reset in 3 of 200 switches from the `http` front, 3 of 100 from `tcp`, and 49 of 100 from `inherit`.
A real network has longer handshakes, so it should be more common there.

## Cause

The kernel prefers the narrower socket, so the old one gets new clients until it closes. Closing resets those whose handshake is under way, and those in its backlog. They can be moved only to a socket with the very same address.

## What was tried

The proxy now accepts the backlog just before it closes the socket, which took the `http` front from 34 switches of 80 to the figure above. That cannot help a handshake, nor a socket that a program has inherited.

## What is left

The old socket would have to get no new client, and stay open for a round trip. Binding it to an interface that does not exist might do that. It was not tried: a start, a rollback and an adoption all take a closed front's address to be free at once.

`knownbugs/run X111` shows it.
