# HO12. One stream held a host with data for as long as its client liked

**Found by** a tester (a model), in "hosts".

**How it showed.** A sound program waited for an event stream to end, and its host served nobody.

**Cause.** Only a kill closed connections, and a program with data is not killed.

**Fix.** Clients that stay after the signal are reset at the program's own sockets, which works behind every front. A reset cannot pass for the end of an answer. Cutting them off before the signal was rejected: a program could then not end its streams in order.

**Cost.** There a request has 15 s until the signal and 30 s in all, however long `drain` is.

**Test.** `TestAClientThatStaysIsCutOffBeforeTheTimeToSaveBegins` in internal/host/supervisor.
