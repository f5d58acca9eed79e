# Services that share a host

**The problem.** Attacks from outside got through in three ways, each of which had been closed once before by another door.

- A program bound another service's `$PORT` without listening, and that service's sound commit was reverted. Or it listened on a
  named port, and got the clients. The supervisor had checked only the main port, only for listeners, and only until the program was ready.
- A program locked the agent's data folder, and the agent never started again.
- An image linked a mounted file to `/dev/null`. runc then took that file for the null device and made it the program's output, and
  the launcher gave it to the program's user.

Two rules were missing. Nothing that others rely on may go to whoever asks first, and root may follow no link that a build has made.
Going through their other cases gave the lists in [the manual](../internal/lab/breakin/README.md#what-a-program-can-reach), and more attacks that
worked: reading another service's build, taking the agent's port while it restarts, taking a `listen` address while its supervisor is down, taking a port that a program has
closed, a link from one mount into another, a link left on the path of a mount, and a working folder behind a folder of root's.

## Ports

My first plan was only to look harder at who holds a port when a program fails. That cannot be enough. The thief sees its victim fail
before the supervisor does, and lets go. Believing the program's own "address already in use" would let any bad build escape blame.

| Option | Outcome |
|---|---|
| Hide the number, by moving the locks out of `/proc/net/unix` | Not enough. It is often in the program's arguments, and a thief can bind all 4,536. |
| Hold the port with a socket of the supervisor's until the program binds | Linux lets only a socket with `SO_REUSEPORT` and the same user past it, and few programs set that. |
| A network namespace for each program | Not tried. Programs reach databases on localhost, and the `kernel` and `inherit` fronts rely on one namespace. |
| Landlock's rules for `bind` | They list what is allowed, which would be 60,000 rules for each start, and they need Linux 6.7. |
| A filter that refuses all of 61000 to 65535 but a program's own | It would break programs that use such a port, as ActiveMQ does, and would not guard fixed ports. |
| Each supervisor's filter on the root cgroup | It would stop every process. But it touches every `bind` of the machine, and a cgroup takes only 64 filters. |
| One table of claimed ports, and a filter on each program's cgroup | Kept, as `portguard`. |

The table is a BPF map, which the agent and the supervisors find by its id. Pinning it would need a mounted bpffs, and would leave
something behind. The ports that the kernel chooses can no longer be the last resort, since a program can ask for a particular one of those
without `bind`. A second range replaces them.

The filter does not bind other processes of the host, and some hosts lack cgroup v2. So two checks remain. Before and after each dial the
supervisor asks which socket listens on the port. That takes 5 µs each time. A new client with one request took 1.11 ms before and 1.15 ms
after, and a start 32 ms and 31 ms, without the filter (medians of three runs of `BenchmarkConnection` and `BenchmarkStart`, under a load
of over 100 on 32 cores, where runs differ by a third). And when a program fails before it is ready, a socket of another user on one of its ports
makes that the host's problem for good. A holder of the program's own user still earns only two excuses, since a build could arrange that.

## Images

Refusing every link on the way to a mount would have refused most images, in which `/var/run` or `/lib` is one. So the launcher follows the
image's links itself, refuses a result that overlaps another mount, and gives runc a path without links.

An image with 400,000 folders took 480 MB outside its limit, which is 1.2 kB for each. Charging that to the program's cgroup would need
a process in the cgroup to make the layer, at each start. So the size is estimated while the description is read, one entry at a time, and
an image that would exceed the limit is refused. The layer is still extra to the limit.

## cgroups by hand

`containerd/cgroups` 3.1.3 was read, and not adopted. It has separate packages for the two versions, with different types, so the choice of
version for each controller would stay. So would the start of a process inside its cgroup, and the sweep by name. What it would replace is
a list of eight file names, and it brings D-Bus and logrus into the binary.
