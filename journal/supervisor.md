# The supervisor: starting, switching and stopping a program

**The problem.** A switch must lose no request (P3), must happen within a permit or not at all (P4, P5), and must
survive the agent's death. So the socket and the programs belong to a second process, which decides nothing.

Figures are from `go test ./internal/host/supervisor -run xxx -bench . -count 3`, on 32 cores that had other work too
(load 13). They are medians of three.

## Staying inside the permit

The launcher arms a SIGKILL timer on the boot clock, and `exec` deletes it, as planned. One addition: a timer
set in the past fires soon but not at once, so the launcher also reads the clock after arming it.
`TestAStarterFrozenBeforeExecIsKilledWhenThePermitEnds` stops a real starter in the gap.

The supervisor cannot see whether the timer or `exec` closed the launcher's connection. If it closed after the permit's end
and the process died of SIGKILL, the host takes the blame. A wrong guess costs one more try.

The switch is a pointer swap between two readings of the clock, under the lock that every client takes.

Still assumed: the boot clock runs while the machine is suspended, and its rate is within 2% of the leader's. A host
that freezes just after a switch wakes up serving what it switched to, until it hears the new goal.

## Programs die with their supervisor

- `PR_SET_PDEATHSIG` reaches only the first process, and is cleared by a change of user. nginx's workers would live on
  and keep the socket. Not tried, for that reason.
- A cgroup or a PID namespace needs root.
- Chosen: a pipe. The supervisor holds both ends, each with `O_ASYNC`, `F_SETOWN` to the program's process group and
  `F_SETSIG` to SIGKILL. When either end closes, the kernel kills the group. The program inherits nothing. Closing the
  pipe is also how the supervisor kills a group, so it cannot hit a reused process number.

A program that left its process group escaped this. The pipe is still there, and [containment](containment.md) covers
the rest.

## Choosing $PORT

Hundreds of hosts may share one loopback, and a program binds its port some time after the supervisor chose it.

- Bind port 0, close it, pass the number: the kernel may give it to any outgoing connection meanwhile.
- Hold the port with `SO_REUSEADDR` and no `listen`: only works for programs that set that option too.
- Chosen: draw from 61000 to 65535, above the kernel's default range; lock the number with an abstract socket; and
  before the program counts as ready, check that the listening socket is open in its own process group.

The first version of that check read `/proc/net/tcp` and `tcp6`. I expected it to cost a few milliseconds.
It cost about fourteen: the kernel walks the whole table of connections to fill the page.

| From the order to ready | `/proc/net/tcp` | `sock_diag` |
|---|--:|--:|
| TCP front | 27.4 ms | 12.2 ms |
| HTTP front | 25.6 ms | 13.4 ms |
| inherited socket, with no check | 9.3 ms | 9.8 ms |

A program whose port is held by a process outside its group, such as `docker run -p`, never gets ready.

## The fronts

| One kept-alive client's round trip | |
|---|--:|
| inherited socket | 117 us |
| TCP front | 241 us |
| HTTP front | 334 us |

The HTTP front moves each request, waits for those in flight, and only then signals the old program. So it asks nothing
of the program: the test's dies on SIGTERM without finishing anything.

The TCP front cannot move a connection. It waits up to half of `drain` for connections to end, then signals. With an
inherited socket the signal goes at once. In both cases the program decides whether a kept-alive client loses a
request: it must answer with `Connection: close`, not hang up on an idle connection. A program that inherits the socket
and ignores the signal takes a share of new clients until `drain` is over. While two programs share a socket the HTTP
check is suspended, since either may answer it.

## A frozen host

A host that wakes finds every timeout passed, and would blame the program. So the supervisor counts each limit in ten
slices. A freeze of any length costs at most one, and a slice that ends very late costs none. But a freeze is not
health either: after more than six seconds with no passed check, "healthy since" starts again.

## Its weight

A supervisor has about 7 MB of its own; the binary's pages are shared. With two checks and ten new clients a second it uses
1.1% of a core (`-bench Quiet -benchtime 10s`, on a machine with a load of 250). I guessed that most of that was the
runtime waking threads for 32 cores, and tried starting it on one and widening under load. That gave 0.86%, and a burst
would have waited up to a second for more cores. Not kept. Threads turned out to matter more: a supervisor has up to 21 on
32 cores, which counts when hundreds share a machine. So it takes its agent's `GOMAXPROCS`.

## A frozen supervisor

A supervisor spoke only when something changed, so one that was stopped with SIGSTOP looked like one with nothing to
say. Now the agent's client sends an empty order after a second of silence, which supervisors of every version answer.
After three seconds the host is unhealthy, and after ten the supervisor is killed. The wait is long because the kill
takes the programs and the socket with it. The seconds are counted one by one, so a freeze of the whole host counts as
one. This is in the agent's client of the supervisor, and not in the state machine, where each ping would be a step on
every simulated host, and a full report from every real one.

The agent has to search `/proc` for the supervisor. `SO_PEERCRED` and `/proc/locks` both name the agent that made the
socket and the lock, and a supervisor that froze before this agent started has told it nothing.
