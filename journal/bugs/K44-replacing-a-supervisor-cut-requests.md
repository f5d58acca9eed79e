# K44. Replacing a supervisor cut requests (also M16)

**Found by** a tester (a model), in "hosts".

**How it showed.** A service always had requests of 5 s under way, and 7 of 183 got no answer.

**Cause.** The supervisor had to exit before its successor could begin, and did so after one drain, whatever was under way.

**Fix.** If it has found no quiet moment by then, it lets go of its locks, listeners and BPF objects, starts the successor, and passes its remaining connections for one more drain. Keeping new clients waiting until it is quiet was rejected: with a long drain that is an outage.

**Cost.** For up to one drain, a host has two such processes for the service. A switch in that time waits for the old one as for a client.

**Test.** `TestAHandOverCutsNoRequestOfAServiceThatAlwaysHasOne` in internal/host/supervisor.
