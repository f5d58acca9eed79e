# BY22: an interrupted `ship --detach` exited with 0

**Found by** a tester (a model), in "bytes".

**How it showed.** With one store down, SIGTERM gave exit code 0 while the build was in one region.

**Cause.** The wait for the second region dropped its error.

**Fix.** `follow` gets that error, and exits with 5.

**Cost.** None.

**Test.** cmd/fleetwave/testdata/upload.txtar
