# Stopping programs that have data

## The problem

Two defaults lost confirmed writes, and each rollout was reported as a success.

| Default | Seen on real processes |
|---|---|
| `replace: start-first` with `run.data` | Three ships lost 153 of 556 synced writes. With `stop-first`, 0 of 249. |
| `drain: 30s`, and a program that needs 35 s to save | Both hosts lost 100 of 100 writes. The log said "stopped", as for a clean exit. |

A third fault was of the same kind: with `drain: 10m` and one stream open on each, 12 ships left 12 programs and 936 MiB on one host.

## Saying that a default was stated

A release's id is a digest of its run section, and start-first is the zero of its enum, so "not stated" needed a place.

| Option | Why not, or why |
|---|---|
| Make `stop-first` the default where there is data | Stored services would change under their owners, and a cache that two programs can share would get a pause at each switch. |
| A third value of the enum, or an `optional` field | Writing `replace: start-first` would give a new id, and so restart every program to change nothing. Released agents would not know the value. |
| **A mark on the service, outside the run section** | No host needs it. Making a file explicit changes no release. |

Hosts do need to know whether a drain was stated. A drain other than 30 s can only have been stated, so the mark `drain_stated` is kept only for a program
with data whose file says exactly 30 s. Every stored id stays, and a stored 30 s counts as not stated, which is the safe reading.
`max_draining` has no filled-in default for the same reason. A `:rw` mount counts as data for both rules.

A stored service that lacks the mark starts no rollout and no canary run. The check is on each release's own settings, and not on the file: after `stop-first` has been applied, a release
that waits at a later stage, or a secret that goes ahead of held settings, would otherwise still be switched the old way. Rollbacks are not held up, since the bad build is the greater danger.
Freezing such services in a migration was considered, but `thaw` and `--despite-freeze` would get round it.

## Waiting, and how the wait ends

A program that is saving and one that hangs look the same, so the host waits. The old program is drained under its own settings, which cannot change, so at first
the only way out was `kill` on each host. Now a host also goes by a newer revision of the settings that has data and states a drain.
An older revision does not count: after a rollback it would kill a program whose own file had asked for patience.

Reading the code showed three more ways to the same kill, none of them in the report:

- Every program but the serving one was tethered, and died with its supervisor. One with data is now recorded while it drains, and the next supervisor adopts it.
  The record says whether it has had its signal, since a second one often means "exit without saving". Its first process may be a shell that has already died, so "alive" means any process.
- An agent that was stopped while it drained an orphaned program went on to sweep, with a context that had ended, and the sweep still killed once.
- The seventeenth program killed the oldest at once.

At first two cases were still killed at once. [The review](#what-a-review-found) found a third, and mended them.
A shutdown waits for ten minutes, and systemd then kills what is left.

## The bound

| Option | Why not, or why |
|---|---|
| Start nothing until a drain has ended | One idle stream would hold a rollback for the whole drain. It is right only for programs with data, and is used for those. |
| Kill the oldest at once, as the old bound of 16 did | It has not even had its signal, since it is waiting for its clients. |
| **Signal the oldest at once, and kill it 5 s later** | Streams end in order, and a kill is reported. |

Three draining programs leave the default drain untouched unless switches come under 10 s apart. Hosts report the count only from two up: a fact for
every ordinary drain would add two reports for each host to every switch.

## The stop signal

Sending it to the main process first was considered as the default. A shell script that traps the signal while it waits for a child in the foreground
runs its trap only when that child ends, so it would be killed where today it stops cleanly. It is a key, `stop_signal_to`.

## Where a named folder lives

It was inside the agent's `--data`, where everything else is a cache that somebody may clear. New ones go beside it.

- A link stays at the old path. Without it, an agent that a rollback brings back would find no folder, and start the database empty.
- Existing folders are not moved. A backup of the old path would quietly save only the link, and a container would find its files under another name.
- "Beside" is wrong if `--data` is a mount point: that is the root disk, or a container's own files, which would be a new way to lose data. The host then refuses until it has `--volumes`.
- A link that leads nowhere is an error, and not a reason to make an empty folder. The disk may only be unmounted.

## What a review found

Each of these was reproduced by a test that fails without its fix.

| Case | Before | Now |
|---|---|---|
| **A container whose command is a shell, at an ordinary switch** | The shell died of the stop signal, the init exited, and the kernel killed the child as it saved. The log said "stopped", and no kill was reported. `stop_signal_to: main` lost the other processes' work in the same way. | The init of a program with data stays until the container is empty. |
| The first process crashes | The rest were killed at once. | They are drained. The fault is reported first, so a start-first successor does not wait. |
| The supervisor dies before the program's switch, as during a migration | It was tethered. | It is recorded from its `exec` on, and the next supervisor drains it. It gets no client, behind any front. |
| The serving program's first process dies just as a successor adopts it | The rest were swept. | They are drained. This one was found by reading, and has no test of its own. |

The container had been missed because the supervisor's tests start none. Its init could have told the supervisor of a crash, and left the rest to it. But an adopted container has no such connection, and a crash
would then have gone unseen for as long as any helper lived. So after a crash the init signals the rest by itself, and waits for one drain at most, even if none is stated.

A crashed program keeps its phase while its other processes drain. As *draining* it would have been forgotten at its end, perhaps before the agent had counted the crash.

The cost: under `stop-first`, a helper that ignores the stop signal now holds up the restart after a crash, as it holds up a switch, and `status` names the host.

Read, and nothing found: the bound on draining programs, the order that ends an overdue wait, and volumes after `--data` has been emptied or the package purged.
The drain of a program that has no supervisor signalled every process, whatever `stop_signal_to` said. It now obeys that.
