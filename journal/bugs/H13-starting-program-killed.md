# H13. A program that was stopped before it was ready got SIGKILL, with no stop signal

Partly fixed: with `front: inherit`, a program that has no `run.data`, is not stop-first and keeps its socket open gets its signal, but only half a second of its drain.
A longer one would let it take clients after a rollback (W18). To have both, each program needs a socket of its own, which was not built.

## How it showed

A stop-first store took writes on its fixed port while its check was not yet passing. Its rollout was aborted, and an acknowledged write was lost.

## Cause

The drain was skipped for a program that had never been ready, and so was the signal. The same held when `start_timeout` ran out.

## Fix

Every program that has begun to run is signalled and drained. Behind a proxy it gets no traffic meanwhile.

With `inherit` the program has the socket itself, and only a kill can keep it from accepting. If it has closed the socket, it gets the whole drain. If it still
has it after half a second, it is killed, unless it has `run.data` or is stop-first. Such a one gets its drain until it says `READY=1` or is seen with a new client. It can therefore answer clients for a moment, if it goes on
starting in spite of its signal. That was judged better than losing its data, and is what is left of W18.

## Cost

By reasoning: a stop-first rollback from a program that hangs and ignores its signal takes up to `drain` longer.

## Tests

`TestAProgramThatIsStillStartingIsKilledAtOnce` asserted the bug. It is replaced by `TestAProgramThatIsStillStartingGetsItsSignalAndItsDrain`,
`TestAProgramThatIsNotReadyInTimeGetsItsSignalAndItsDrain`, `TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic` and
`TestAStatefulProgramThatInheritsIsKilledIfItGetsReadyAfterItWasStopped`.

## Attacked

Somebody else found that with `inherit` a program without `run.data` was still killed after half a second, as in the middle of a migration, and took that exception away. The other changed tests were read.
A third reader put it back: it had let such a program take clients at any time in its drain, and `TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic` had been loosened to allow that.
That test again demands the kill before the program is ready. `TestAProgramThatIsStillStartingGetsItsSignalAndItsDrain` asks for stop-first with `inherit` alone.
A fourth read that test. It is as strict for the other fronts, and the case that it gives up is the open one, which `knownbugs` has.
