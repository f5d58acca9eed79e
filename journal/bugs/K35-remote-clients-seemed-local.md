# K35. Remote clients came from the host's own address

**Found by** a model that read the journal, and shown by a tester (a model) in "hosts".

**How it showed.** A program that allowed `/admin` only to its host let anybody in.

**Cause.** The proxy connected from the address that the client had reached.

**Fix.** A client from elsewhere comes from 240.70.87.0/24, which [was at first only a reserve](../what-a-program-sees.md). The client's own address would need routing rules for the whole host. Still open: a host without root, or whose network uses 240.0.0.0/4, cannot have that range.

**Cost.** Each root host with remote clients gets one local route. Programs must trust forwarding headers from that range.

**Test.** `TestARemoteClientDoesNotSeemToBeTheHost` in internal/host/proxy.
