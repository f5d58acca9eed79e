# HO30. An idle client kept a shutdown from signalling the program

**Found by** a tester (a model), in "hosts".

**How it showed.** `fleetwave drain` gave up after ten minutes, before a store with `drain: 30m` had been signalled.

**Cause.** The wait for clients grew with the drain, and the wait for that did not.

**Fix.** Where nothing can serve until the program has exited, and at a shutdown of one with data, clients put off the signal for 15 s at most. Others get it within five minutes of a shutdown. So does a `start-first` program behind the `http` front: the first version cut a request of 100 s there, which `TestThePackageUnderARealSystemd` showed. `drain` no longer gives up.

**Cost.** There a request has 15 s until the signal and 30 s in all, however long `drain` is.

**Test.** `TestAnIdleClientPutsOffTheSignalOnlyBriefly` in internal/host/supervisor.
