# HO37. Another service got past the front at the host's own address

**Found by** a tester (a model), in "hosts".

**How it showed.** A program listened on `0.0.0.0:$PORT`, and another reached it with an `X-Forwarded-For` of its choice.

**Cause.** The filter on `connect` took every address but loopback for another machine's.

**Fix.** A second filter drops the first packet of such a connection if it is routed to this host. A list of the host's addresses was rejected, since those change.

**Cost.** Every packet that a program sends passes two more instructions, or a few over loopback. The caller times out, and is not refused.

**Test.** `TestAnothersPortCannotBeReachedAtTheHostsOwnAddress` in internal/host/portguard.
