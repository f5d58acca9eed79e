# K35. Remote clients came from the host's own address

**Found by** a model that read the journal, and shown by a tester (a model) in "hosts".

**How it showed.** A program that allowed `/admin` only to its host let anybody in.

**Cause.** The proxy connected from the address that the client had reached.

**Fix.** A client from elsewhere comes from 240.70.87.0/24, which [was at first only a reserve](../what-a-program-sees.md). The client's own address would need routing rules for the whole host. Still open: a host without root, or whose network uses 240.0.0.0/4, cannot have that range.

**Cost.** Each root host with remote clients gets one local route. Programs must trust forwarding headers from that range.

**Test.** `TestARemoteClientDoesNotSeemToBeTheHost` in internal/host/proxy.

## Another range (also M13 and K48)

240.70.87.0/24 had three faults. A host with a route into 240.0.0.0/4 went back to its own address. One that reached such a network by its default route was cut off from it (K48). And Python's `is_private` is true of it.

| Option | |
|---|---|
| A routing rule only for packets from 127.0.0.0/8, with transparent sockets | It conflicts with no network. But systemd-networkd deletes rules that are not its own, which would stall every open connection. Not built. |
| A range for documentation | Python counts those as private too, and tests' networks use them. |
| **192.88.99.128/25** | The upper half of the range of 6to4 relays, which is retired. The check of the host's routes has gone. |

The test is `TestAHostOnANetworkOfClassEKeepsItsNeighboursAndPassesNoClientOffAsItself`.

**What is left.** An agent without root can bind only the host's own addresses, until an operator adds the route. To refuse remote clients there would stop every such service at its upgrade. See `knownbugs/K35`.
