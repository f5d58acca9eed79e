# CL5: `dns` dropped a lost service

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore it answered NXDOMAIN for a service that was serving.

**Cause.** `ListEndpoints` said "not found".

**Fix.** It says that a restore may have lost the service, and `dns` keeps its list. Until `keep`, the list of a service on record does not replace an earlier one either.

**Cost.** Until `keep`, a balancer does not hear of hosts that fail.

**Test.** `TestWhatRelaysSayOfALostServiceCountsOnceItIsBackOnRecord` has the rule, and the regression script the rest.
