# What an idle service costs a host

## The problem

A host with 50 idle services has an agent and 50 supervisors. The aim is 150 MB and a fiftieth of a core for them all. `scripts/idle-host.sh` measures that, with a front and the default
health check of two requests a second for each. The figures here are from single runs on a 32-core virtual machine at a load of about 170, so the processor times are high.

| | Threads | Private MB | Millicores |
|---|--:|--:|--:|
| At first | 621 | 520 | 350 |
| Idle supervisors keep to one processor and a tight heap (`footprint.go`) | 510 | 383 | 275 |
| The agent waits for its supervisors in the poller | 474 | 384 | 295 |

The cost of the second row: a surge on an idle `http` front has one core for up to a second. It then passed 6,000 requests a second in place of 10,400, with a p99 of 38 ms in place of 24, and none failed.

**The aim is missed, and no tuning reaches it.** A Go process of this binary has 2.8 MB of heap before `main`, and 2.3 MB of the collector's own tables. Fifty of those are 250 MB.
One supervisor for all services would reach it. That was not built: one service's program could then take every front of the host down, by killing its parent or by using up its files.
Of the processor time, a quarter is the runtime's monitor thread, which polls after every wake-up. The aim leaves 200 µs for each health check, with its connection.

## A flaky test that was three faults

`blame-supervisor` ships a build that kills its supervisor. Once, under the race detector, it ran out of time with no verdict. A cap on the processor time of its fleet made that happen every time.

1. **The host did not count the failures.** The first program had got the traffic, and was adopted. Each replacement killed the supervisor before it was ready. The adopted program was taken
   for the wanted one, so those losses went unseen, and the host tried for ever. It needs only a program that takes longer to get ready than to kill. `testdata/adoption.txt` in `reconcile` has it now.
2. **Replacing a supervisor took up to six seconds,** while its clients would wait. The sweep reads a mark from `/proc/PID/limits` of every process. `procfs` matches each line of that with a regular expression:
   61 µs for each process, and 748 under the detector. Cutting out the one line takes 30 and 63.
3. **A health command started the whole binary.** The starter is now a package with few imports, and runs from an `init` function. That halves its user time, from 10.8 to 5.7 ms, but the kernel's 12 ms stay.
   Under the detector it went from 136 to 38 ms, since one client of a forge allocates 36 MB there as it is initialised.

The first guess was that health checks had timed out on the starved stable build. The time of the failed run, 90 s, was dismissed as a coincidence with the deadline. It was the deadline.

Starting health commands from a thread of the supervisor, with no starter, would save the rest. It was not built, because a command must be in its cgroup before its first instruction, and only version 2 of cgroups allows that without a helper.

The same profile showed 45% of a script's processor time in parsing the records of other fleets' supervisors, of which earlier tests had left 29,000. Only the first field is read now.
