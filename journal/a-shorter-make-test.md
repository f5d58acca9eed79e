# A shorter `make test`

## The problem

The README promised five minutes on four cores. A newcomer saw 32 minutes of processor time, and tests that could not fork on a machine that allowed 2,500 threads.

## Where it went

One run as root on a busy machine, with each test binary and its children timed by `go test -exec`. It reached a limit of 3,400 threads, so some tests failed early.

| | Processor seconds |
|---|--:|
| `make build` with an empty cache, and compiling the tests | 265 and 158 |
| `control/rollout`, in virtual time, mostly on one core | 605 |
| `lab/breakin` | 352 |
| `cmd/fleetwave` | 192 |
| `host/supervisor`, `builder`, `examples`, `deploy` | 104 to 121 each |
| `control/state`, most of it in two tests | 90 |
| All tests together, without compiling | 2,075 |

The first guess was that fleets of real processes took nearly all of it. But the largest item starts no process at all. A fleet costs 2 s to start, a quarter of a core while idle, and 200 threads.
Eight packages with sixteen tests each could ask for 25,000.

## What was done

| Change | By itself |
|---|---|
| The tests of `rollout` collect garbage less often. Their live heap is a few megabytes. | Three of them took 12.4 s with `GOGC=100`, 5.9 s with 400 and 3.1 s with 1,600. The package went from 605 to 177 s, and now peaks at 1 GB. |
| `devtest.Build` asks Go once for each test binary. | `go run` took 1.2 s for each fleet, only to find that nothing had changed. |
| Six packages go to `make test-slow`, which CI also runs as `nobody`. | About 630 s leave `make test`, and none leave CI. |
| Three long tests in virtual time go to `make test-all`. They do not depend on the user. | Not measured apart. |
| Four packages with five tests each run at once. | The peak is 1,300 threads. |

As `nobody`, on four shared cores, `make test` then took 290 s and 784 processor seconds, compiling its tests included. With `make test-slow` beside it on sixteen cores, it took 245 s and 2,600 threads.

## What was not done

- `GOGC` in the Makefile would reach the product's own processes, and change what the tests of their memory measure.
- The same setting saved the tests of `state` only 9 s.
- `GOMAXPROCS=2` for test fleets saved a quarter of their threads, but would hide races.
- Keeping the old parallelism for `make test-slow` reached the limit of threads again.
- Sharing one fleet between tests would save the 2 s, but the tests kill nodes and revoke keys.
