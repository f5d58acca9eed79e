# A builder refuses where it used to do less

## Builds that cannot be kept apart

Without `--build-user`, a commit could read the builder's keys. Without namespaces or `pasta`, one service's build could answer another's on loopback
([S15](bugs/S15-loopback-was-shared.md)). The log and `doctor` said so, and the builder ran on. The package only recommended `passt`.

| Option | Why not |
|---|---|
| Give builds no network when `pasta` is missing | Most builds download something. They would fail as if their commits were bad. |
| Run one service's builds at a time | It closes the loopback, and not the keys or `/tmp`. It also makes services wait for each other. |
| A flag for each thing that is lacking | Each lets one commit change another service's build, so they are one decision. |

So the builder does not start, and says what it lacks. `--trust-committers` starts it anyway, and `doctor` still names it. `dev` and the test fleets pass the flag, since all their commits are one person's.

## A pointer that may be a fixture

A build that copies a pointer of Git LFS to the path of an ordinary file with the same text gives the very bytes of a sound build that ships that file.
The paths were used to guess, and the pointer could ship. Failing the commit whenever the pointer had been opened closed that, but a sound case of an existing test was then blamed, and could have been reverted.

So this is neither a build nor a failure of the commit. The builder lets the commit go, as it does when its own disk is full, and `status` says which file to change.
The cost is that builders keep trying it, with a pause of up to 30 s in which each takes none of that service's commits. A result of its own kind would spare that, for a case that needs LFS and a twin file.
