# HO10. One idle client kept Redis out of service for half of its `drain`

**Found by** a tester (a model), in "hosts".

**How it showed.** With `drain: 30m`, a rollback sent the signal only after 15 minutes.

**Cause.** The wait for clients grew with the drain.

**Fix.** Where nothing can serve until the program has exited, and at a shutdown of one with data, clients put off the signal for 15 s at most. 

**Cost.** There a request has 15 s until the signal and 30 s in all, however long `drain` is.

**Test.** `TestAnIdleClientPutsOffTheSignalOnlyBriefly` in internal/host/supervisor.
