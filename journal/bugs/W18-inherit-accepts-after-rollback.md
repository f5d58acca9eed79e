# W18. With front: inherit, a program could begin to accept after its rollback

Fixed. On some hosts the fix hid the clients' addresses, as "Cost" and "Attacked" describe. Those hosts [now refuse the start](../what-a-program-sees.md).

## How it showed

The documents admitted it. A program that was started under a permit, and took long to start, began to accept whenever it chose, even if its host was cut off and the rollout had
been rolled back meanwhile.

## Cause

All programs shared one socket, so there was no switch that a permit could guard.

## Fix

The first fix paused a starting program with SIGSTOP whenever its permit ran out. That left two cases, which somebody else showed by tests: a frozen supervisor, and a program that had to be let go on
to get its stop signal (H13). It is replaced.

Each program now inherits a socket of its own on the front's address (`proxy/group.go`). All are one `SO_REUSEPORT` group, and a BPF program gives each client to the socket of the program that has been
switched to, or else to the front's own, where clients wait. It gives a health check to the program that it is meant for. The kernel asks it too where to move the clients that wait in a socket which
closes, so they keep their connections and their addresses. The sockets keep the BPF program alive, so the serving program gets its clients with no supervisor and no agent.

That removes the pauses, the early kills (H13), the checks that could not be made beside another program (H1), the mending of a socket that was shut down (H12), and the freezing of a program that goes on accepting.

Two other designs were thought through, and not built. A classic BPF program needs no root, but chooses by a position in the group, which changes whenever a program shuts its socket down, and cannot move waiting
clients. The `kernel` front's steering ends with the supervisor, and passes waiting clients through the proxy.

## Cost

**It takes root and Linux 5.14. On any other host the program's socket is on a private port, behind the `tcp` front.** The rule holds there too, but clients come from an address of the host, at the proxy's speed, and their
connections break if the supervisor is killed. In 0.1.0 they did not. The log says so at each start.

By reasoning: a start makes one more socket, by one more short process where ports are filtered. The old program's signal waits up to a second for it to accept the clients that were on their way. Those in the backlog of a
program that hangs wait until it is killed, where its successor used to take them. A program without `health.http` now gets an empty connection at each check. The front's socket keeps `SO_REUSEPORT`, so another process
of root's can bind its address, though it gets no client. Another service's supervisor does not. A supervisor of 0.1.0 goes on sharing its socket until it is replaced. No message has changed.

## Tests

`inherit_test.go`, mostly on both kinds of host. Besides, none of 627,781 requests failed in 1,000 switches, and none of 356,650 in 300 switches among stops, unswitched programs and killed supervisors.

These asserted how the shared socket was managed, and were replaced:

- The tests of the pause, by `TestAProgramThatInheritsGetsNoClientBeforeItsSwitch` and `TestAProgramThatInheritsGetsNoClientWhileItsSupervisorIsFrozen`.
- H1's tests of checks that were not made, by `TestAProgramThatInheritsIsCheckedBesideItsPredecessor` and `TestAProgramThatInheritsCanMoveToAnOverlappingAddress`.
  `TestACheckThatASharedSocketPreventsShowsNoCure` is `TestAnotherProgramsHealthShowsNoCure`, and no longer expects the new program to be unchecked.
- H12's, by `TestAProgramThatShutsItsSocketDownHarmsNoOther`, which allows no failed request.
- `TestAProgramWithoutTheTrafficDiesWithItsSupervisor` asked such a program for its child's number as a client. It now reads that from the log.

## Attacked

Somebody else broke the case without root or Linux 5.14. Every client came from 127.0.0.1, so an upgrade opened to the world whatever such a program allows to localhost. A client from elsewhere now comes from an address of the
host that is not loopback (`proxy.TestAProgramThatInheritsDoesNotTakeAStrangerForLocalhost`). That was run in a network namespace too, as root and as another user, over IPv4 and IPv6. The true address is still lost, and a host with no
IPv4 address but loopback uses 127.0.0.2. Such a program can have only as many clients as there are ephemeral ports. The fix was kept, since the old bugs lost data and served a build after its rollback.

These were run, and failed no request: 1,000 switches among all four fronts on each kind of host, after which the supervisor had no more descriptors or children than after 100; 200 rounds of killed supervisors, killed agents, stops and
programs that shut their sockets down; 20 switches under a supervisor of 0.1.0. A new supervisor then served that address.

By reading, the kernel is told of a switch a moment after the last look at the permit. A supervisor that is frozen just then finishes the switch when it wakes, as one behind a proxy then begins to pass clients on.
The replaced tests were read, and are as strict.

### Why the fix stays on hosts without root or Linux 5.14

A further reader tried the one way to choose a socket that such a host has, a classic BPF program, with three sockets and as an ordinary user. When the serving socket was shut down, the client that waited in it was reset, and
the next went to the socket that had not been switched to. That is H12 and W18 again. A filter on each unswitched socket might stop the second, but nothing there can move a waiting client. No more of it was built.

So the choice is between this bug and the shared socket, and the shared socket was worse. With it a withdrawn build answered clients, and a program was killed half a second after its signal, in the middle of whatever it was writing.
Both came unannounced, during a rollback, and no setting of the host prevented them. The lost address is met far more often, but it is the same at every start, the log and the changelog say so, and root with Linux 5.14,
or the `tcp` front with `proxy_protocol`, brings it back. A program that admits clients by their addresses needs one of those before its host is upgraded.
