# What an idle service costs a host

## The problem

A host with 50 idle services has an agent and 50 supervisors. The aim is 200 MB and 0.05 cores for them all. `test/bench/idle_host.py` measures that, with a front and the default
health check of two requests a second for each. The agent, the supervisors and the programs are real. The programs are not counted.

These are single runs on four cores of a busy virtual machine, with a load of 25 to 70.

| | Threads | Private MB | The agent's cores | The supervisors' |
|---|--:|--:|--:|--:|
| At first | 602 | 521 | 0.023 | 0.143 |
| Idle supervisors keep to one processor and a tight heap (`footprint.go`) | 507 | 404 | 0.023 | 0.118 |
| Fewer wake-ups | 466 | 398 | 0.007 | 0.087 |

On an idle machine of 32 cores, in turn and with `--settle 12 --seconds 10`, the code before took 508, 500 and 504 MB, and 0.27, 0.23 and 0.23 cores. After both changes it took 424, 424 and 423 MB, and 0.117, 0.127 and 0.120 cores.
**Both aims are missed.** I had expected less time there. Perhaps a core that has been asleep is slower.

The second row comes from the work that was [set aside](work-set-aside.md), which measured its cost. A surge on an idle `http` front had one core for up to a second. It then passed 6,000 requests a second in place of 10,400,
and none failed. A supervisor now looks at its load after each health check, so that lasts about half as long. This was not measured again.

## Wake-ups

`strace` showed that a supervisor woke five times a second, and that each time two or three threads and the runtime's monitor ran. Only the two health checks did any work.

- The look at the clock that detects a frozen host now follows a health check, and has a timer of its own only where checks are rare.
- The watch on a program's mounts timed out every second. The kernel tells it of a mount that has gone, so it now does that for five seconds after a change, and then once a minute. A container's still does, since nothing tells it of a replaced file.
- The agent pinged each supervisor a second after its last answer. It now pings all at the same moment. The time from a ping until the supervisor counts as unresponsive is the same.

## The aim for memory is missed

| One process, with `GOMAXPROCS=1 GOGC=25`, after a collection | Private MB |
|---|--:|
| A Go program that only makes HTTP requests of itself | 2.0 |
| `fleetwave`, before `main` | 5.4 |
| An idle supervisor | 7.5 |

So fifty processes of this binary take 270 MB before they do anything. Of the 2 MB that are live before `main`, no package has a tenth.

| Option | Why not |
|---|---|
| Compile regular expressions when they are first used | It saves about 0.4 MB of the 7.5, by the heap profile, and touches forty files. |
| Run the supervisor from an early `init` | I had hoped to skip the other packages. But it imports `fleet`, and is the 337th of 340 to be initialised. |
| Have the kernel merge equal pages | That is off on most hosts, and Go puts each process's heap at another address. |
| A second, small binary | It might reach the aim. Packages, the agent's upgrade and the handover all rest on there being one. |
| One supervisor for all services | It would reach it. One service's program could then take every front of the host down, by killing its parent or by using up its files. |

A supervisor that takes over from another starts with all its processors, and shrinks at once. With the idle settings in its environment, one of an earlier version would have kept to one processor for good.
