# H13. A program that was stopped before it was ready got SIGKILL, with no stop signal

## How it showed

A stop-first store took writes on its fixed port while its check was not yet passing. Its rollout was aborted, and an acknowledged write was lost.

## Cause

The drain was skipped for a program that had never been ready, and so was the signal. The same held when `start_timeout` ran out.

## Fix

Every program that has begun to run is signalled and drained. It gets no traffic meanwhile.

With `inherit` that first needed a kill, since all programs shared one socket: after half a second, or for one with `run.data` or stop-first as soon as it was seen to serve.
Now each program has a socket of its own (W18), and those kills are gone.

## Cost

By reasoning: a stop-first rollback from a program that hangs and ignores its signal takes up to `drain` longer.

## Tests

`TestAProgramThatIsStillStartingIsKilledAtOnce` asserted the bug. It is replaced by `TestAProgramThatIsStillStartingGetsItsSignalAndItsDrain`,
`TestAProgramThatIsNotReadyInTimeGetsItsSignalAndItsDrain` and `TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic`.

## Attacked

Somebody else found that with `inherit` a program without `run.data` was still killed after half a second, as in the middle of a migration, and took that exception away. The other changed tests were read.
A third reader put it back: it had let such a program take clients at any time in its drain, and `TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic` had been loosened to allow that.
That test again demands the kill before the program is ready. `TestAProgramThatIsStillStartingGetsItsSignalAndItsDrain` asks for stop-first with `inherit` alone.
A fourth read that test. It is as strict for the other fronts, and the case that it gives up is the open one, which `knownbugs` had.
With a socket for each program, both tests make the same demands of `inherit` as of the other fronts. `TestAStatefulProgramThatInheritsIsKilledIfItGetsReadyAfterItWasStopped` asserted the kill, and is gone.
A fifth read the tests as they are with a socket for each program. They ask more of `inherit` than before.
