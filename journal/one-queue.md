# One queue for CI

## The problem

CI took 41 minutes, and had refused four of nine submissions, each for one or two tests that failed only now and then. It ran five phases one after another. The lab's nine long tests
each had the whole machine, and used about one core of it. All tests shared ports, process ids, `/run` and one disk. A failure printed its last 40 lines, which were often a host's log, and kept no history.

## What was built

`.ci/plan.py` lists every test in each configuration that can differ, and packs the tests into jobs. `.ci/jobs.py` runs the jobs from one queue, the longest first, each on cores of its own.
`.ci/isolate` gives each job network, process and mount namespaces, and a `/tmp` in memory. The packages that are about disks keep a real one.

| Choice | Why |
|---|---|
| A job is several fleets on four cores, and not one fleet on one core. | A fleet uses under half a core on average, but several at its start. This was reasoned, and one core for each was not tried. |
| The queue is strictly in order. | Letting small jobs fill gaps can starve the job that needs twelve cores. |
| A job calls `go test`, and no test binary is kept. | Linking again costs a job a few seconds. Keeping 160 binaries would cost gigabytes of disk. |
| `examples` and `deploy` left the race run. | They drive a binary that is built without the detector. |
| `state` and `rollout` run once, in `make test`, and only their long tests run again. | They cannot import `os`, so the user makes no difference. |
| A package whose tests start no process and never ask who runs them has no plain run as root. | It runs as `nobody`, and as root with the detector. A skip in the latter then fails. |
| The scripts still run twice, with and without the detector. | The nodes are the test binary, so the two runs differ in timing and in cgo. The race run is the largest part of CI. |

## The runs

The first whole run took 29:10 on 32 cores, with 51,000 core-seconds handed out. Its jobs kept under half of their cores busy:

| Job | Fleets at once, on four cores | Busy, on average |
|---|--:|--:|
| Scripts | 4 | 33 to 51% |
| Scripts with the detector | 3 | 42 to 75% |
| Checks from outside | 4 | 35 to 49% |
| A scenario of the lab | 1 | 27%, and 64% for `chaos` |

So scripts and the checks of trains now run six at once, and the checks of fleets five. A package gets the cores that it kept busy, and 0.7 more, but two at least and four at most.

The second run took 25:21 with a warm compiler's cache, handed out 43,000 core-seconds, and passed. Its last 90 s had only the two jobs of `controller`, whose cost had been recorded from a run that panicked early.
Two packages with the detector cannot be divided, and keep one core busy for long: `sim` for eight minutes, and `consensus` for five.

## Wrong guesses

- I took a job's processor time from `wait4`. That leaves out every process that is killed with its namespace, and made the checks from outside look four times lighter than they are. The cores' own counters are right.
- I gave a package one core if its tests' source was short. The Spin models are short, and ran for over three minutes.
- I expected loopback to be enough. `pasta` wants a default route, so three tests of the builder were skipped, which fails CI. Each job now has a route that leads nowhere. `systemd-analyze` wanted `/run/systemd` too.
- The first report showed only a failed subtest's own lines. A subtest's panic is filed under its parent, so it showed nothing.

## What the new arrangement found

`TestContainers` read a program's process id from the log as soon as the program had printed its first line. The supervisor can log that id later, and with fewer cores it did. The test now waits for both.

## Virtual time

`wire` insisted on `*net.TCPConn`. It now takes any connection, and `wiretest` has a network in memory. The tests of `uplink` take 0.1 s and those of `client` 0.6 s, where they took 8 and 9 s, with the same assertions.
The tests of `store`, `transfer` and `wire` itself still wait on the real clock. They need a boot clock that can be replaced, and `Bulk` needs a real socket.

## The simulator under the detector

`sim` took 484 s with the detector, on two cores, and every new scenario in its tests added ten times its own length. Its only goroutines are those that run racks side by side.
So only its two tests that play every kind of step and fault, on one core and on four, still run with the detector. They took 101 s on a busy machine. All of its tests still run in `make test-slow`.

Moving the tests of `store`, `transfer` and `wire` to virtual time was weighed and left. Their five jobs hold 610 of the run's 43,000 core-seconds, so the most that it could save is 19 s.
