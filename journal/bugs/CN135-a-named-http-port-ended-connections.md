# CN135. A named port with `front: http` ended every connection

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** Each answer had `Connection: close`, and HTTP/2 clients that do not retry lost requests.

**Cause.** The port's backend did not say which front it had, and so passed for one whose service had changed that.

**Fix.** It says so.

**Cost.** None.

**Test.** `TestANamedPortsHTTPFrontKeepsConnectionsAlive` in internal/host/supervisor.
