# X99. A change of `run.listen` drops the clients that are connected to the old `http` front

Fixed. It was found in the attack on [X-spelling](X-spelling-two-fronts-on-one-address.md), and shows without that fix too.

## How it showed

Under load, 6 of 15 switches from the `http` front to another spelling of its address each lost one request. A client that connects before such a switch, and sends its request after it, got no answer in 20 runs of 20.
With one spelling it is answered.

## Cause

By reading: each spelling has a front, and the switch closes the old one. That shuts its HTTP server down, which finishes the requests under way and hangs up on any that it reads later.
The same must happen in a move to an address that overlaps the old one, where the client is still welcome.

Runs under load showed two more causes. Closing the socket reset the clients in its backlog. And between the switch and the closing, the old front took the connections that were meant for a new program that inherits, which gave a POST a 502.
By reading, the clients of a named port's former address had nowhere to go at all.

## Fix

A front that the service has moved away from is drained (`Front.Drain`). It accepts its backlog and gives up the address. Each answer in HTTP/1 is then the last on its connection, and the server is shut down only after the serving program's `drain`.
A connection that was diverted counts as refused, so its request waits and is passed again. A named port's former clients go to the port of the same name. A host that is being drained still closes its fronts at once.

Eight clients posted without a pause through a switch from the `http` front to `http` or `inherit`. These are the switches that lost a request.

| The new address | Before | With only the later shutdown | Now |
|---|--:|--:|--:|
| Another spelling | 50 of 80 | 0 of 80 | 0 of 200 |
| Narrower | 49 of 80 | 0 of 80 | 0 of 200 |
| Wider | 54 of 80 | 34 of 80 | 3 of 200 |

Those three had not finished connecting, which is [X111](X111-a-wider-address-resets-connecting-clients.md).

## Cost

A client that is connected to the old address is served for up to one more `drain`, even if the release has narrowed the address to keep it out. While it stays, the supervisor does not hand over to another.

## Tests

`supervisor.TestTheClientsOfAFormerAddressGetOneMoreAnswer` and `TestTheClientOfANamedPortsFormerAddressReachesThatPort`. In `proxy`, `TestADrainedFrontServesTheClientsInItsBacklog`,
`TestADrainedFrontHangsUpOnAnIdleClientAtTheLimit` and `TestARequestWaitsWhileConnectionsToItsProgramAreDiverted`.

## Attacked

Somebody else saw the tests fail without the fix, but for that of the limit, which guards the other side. With a real supervisor these held: a move and a move back within one drain, from `http` to each kind of front, at another address, another spelling and a wider one;
another service taking the former address while a client stayed; a drain of the host; and twenty moves with each kind of front, which left no socket behind. Goroutines were not counted.

The attack found [X140](X140-fronts-outlive-their-programs.md), [X141](X141-a-former-address-does-not-wait.md), [X142](X142-a-former-client-holds-up-new-ones.md) and [X144](X144-a-narrower-candidate-holds-clients.md).
