# CN73. The `tcp` front turned a reset into an orderly end

**Found by** a tester (a model), in "connectors".

**How it showed.** With bytes backed up the other way, a cut upload looked whole in about 75 of 100 tries.

**Cause.** The blocked write took the socket's one error, so the read found an end.

**Fix.** The front asks the kernel for the socket's state before it passes on an end.

**Cost.** Five calls of `getsockopt` for each connection.

**Test.** `TestAResetIsPassedOnWhileBytesAreBackedUpTheOtherWay` in internal/host/proxy.
