# Containing a program

The supervisor must be able to stop every process that a program started, and must keep the program from changing its
own build. The *launcher* is the short-lived process that prepares a program's surroundings and then executes it.

**The problem.** A program was known by its process group. A child that called `setsid` left the group, so it went on
answering on the shared socket after a rollback, and a build that served from such a child was excused for ever as "another
process took its port". A program could also write to its build. Its crashes were then put down to the disk, and Python did
this unasked by rewriting a stale `.pyc`. Each was seen on real processes, and has a test in `supervisor/contain_test.go`.

## Whose process is this?

| Option | Outcome |
|---|---|
| A PID namespace | Not tried. It is airtight, but needs an init process for each program, and changes the process ids that a program writes down. |
| A supervisor process for each program | Not tried. It would double the 7 MB that a supervisor costs, and again for each health command. |
| A cgroup | Kept. With version 2 the launcher is created inside it (`CLONE_INTO_CGROUP`). With version 1 it is moved there while it waits for its orders, in the `pids` tree, which systemd delegates. |
| The program's first process as a subreaper, where there is no cgroup | Built, and removed. It is exact, but hands a program children that it never started and may never reap. |
| A variable in the environment as a mark | Built, and removed. `env -i`, `runc` and any server that sets its process title lose it. |
| The supervisor as a subreaper, with the mark in `RLIMIT_LOCKS` | Kept, on every host. |

My wrong guess was that a cgroup is enough for root. `runc run --detach` (1.1.5), started inside a test cgroup, put its
container in `/containtry`, at the top of every tree. The container then had no parent, no environment and no cgroup of ours.
Resource limits do survive all that, Linux has ignored the limit on file locks since 2.4.25, and anyone can read it in
`/proc`. So the supervisor sets that limit to a number that names the supervisor's folder and the program. A login through PAM may
reset it, and then the cgroup still holds the process. Only one that does both gets away.

The cgroups' names and the marks both derive from the supervisor's folder. So an agent that finds no supervisor can kill what one left,
before it reports that nothing runs. If something does not die, the agent lists a draining program in its place.

From the order to ready takes about what it did: 24.2 ms before and 25.4 ms after, with the cgroup and the mount (medians of three
runs of `-bench Start/FRONT_HTTP -benchtime 40x`, on 32 cores with a load of 130, where runs differ by more than that).

A program whose first process exits with status 0 and leaves others is still refused, now whether or not they listen yet.
Keeping it would leave nobody to tell its exit status.

## A build that cannot be written to

The launcher makes a mount namespace and mounts the build on itself, read-only, before it arms the permit's timer. The
namespace is a slave of the host's, so that a program does not keep alive a file system that the host unmounts. The lab had made
its mounts private, which would have let every program pin the disks of other machines through a power cut. It now shares them
within its sandbox.

Without root, a user namespace would give the same mount. It was not chosen: it breaks `sudo` and every other set-user-id
program, shows root's files as nobody's, and several distributions forbid it. The agent write-protects the files instead. It
leaves the folders writable, or `rm -r` of a data folder would fail. Python replaces a cache by renaming, so on such hosts it is
also told not to write any.

## Ports

Supervisors lock a port by binding an abstract socket, and any user can bind those, or the 4,536 ports themselves. Moving the locks to
a folder of root's would have cured only the first. Now neither is needed: after 200 draws the supervisor takes a port that the kernel
chooses. What makes a port safe was always the check of who holds the socket. (That was wrong too: see [neighbours](neighbours.md).)
