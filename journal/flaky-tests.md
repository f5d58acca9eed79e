# Tests that failed now and then

Each row is a test that failed on a busy machine, or that could be made to fail by a delay at one place.

| Test | Cause | Mend |
|---|---|---|
| `agent.TestACrashLoopEndsInTheFallbackForGood` | A bug: the supervisor gave a dead program's output only 20 ms to be read. | X-lastwords. |
| `supervisor.TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic` | Behind the kernel front the stop signal comes 50 ms after the order. It could hit the Go program before that had set its handler. | The shell becomes that program only after it has had the signal. |
| `explore --seed 179` | The lab was wrong. Its operator applied a file before setting the secret that it uses, was refused in words that said so, and never applied it again. | The operator sets the secret first. No rule of the checker has changed. |
