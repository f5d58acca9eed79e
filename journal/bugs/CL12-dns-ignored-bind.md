# CL12: `dns` and `endpoints` listed an address at which nothing listened

**Found by** a tester (a model).

**How it showed.** A host had one address for Fleetwave and another, in `--bind`, for clients. Balancers were given the first.

**Cause.** The controllers never learnt `--bind`.

**Fix.** It is part of the host's record and of its certificate, like its address, and the agent announces a change by a renewal. It is not among the facts that relays pass on, since those are sets of hosts, and each host would need a set of its own. A loopback address is not announced by a host that is reached from elsewhere, since it would lead a balancer to itself.

**Cost.** One entry in the log for each host whose two addresses differ. An agent of version 0.5.0 is listed as before.

**Test.** `TestAHostIsListedWhereItsServicesListen`, and the script.
