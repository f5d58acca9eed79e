# CN87. The `tcp` front lost an early answer

**Found by** a tester (a model), in "connectors".

**How it showed.** A program refused a large upload and closed. About 400 of 2,000 clients read nothing.

**Cause.** A failed write closed the program's connection before its answer had been read.

**Fix.** The other direction now passes the answer on, waits until it has arrived, and only then resets.

**Cost.** A reset comes up to two seconds later to a peer that reads nothing.

**Test.** `TestAnAnswerThatCutsAnUploadShortReachesTheClient` in internal/host/proxy.
