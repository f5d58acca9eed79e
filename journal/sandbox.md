# Keeping builds from each other, and comparisons from the keys

**The problem.** `--build-user` named one user, with one home, for the builds of all services. A commit of one service
planted a git hook in that home, and the next clean commit of another shipped a backdoor. A build could also overwrite
another's output while it ran, and leave a daemon behind. Under the packaged unit a comparison's command ran as the
controller, so `cat` printed the fleet's key.

## A user for each service

| Option | |
|---|---|
| `useradd` for each service | Changes the machine, and the unit's `/etc` is read-only. |
| One user, with Landlock or a user namespace for each build | All files still have one owner, so one gap opens everything. Many kernels offer neither. |
| A container runtime | A large dependency, and the toolchain would have to be in an image. |
| **A bare number for each service, and namespaces** | Kept. File ownership does the main work, and holds where namespaces are refused. |

The number is recorded only as the group of the service's workspace, so no table can disagree with the disk. Tools that
look their user up are shown an `/etc/passwd` that has it. Workspaces from before the change are discarded, because they
may hold hooks.

A user alone was not enough. With `CAP_SYS_ADMIN` taken away, the test's attacker still read the victim's files in `/tmp`,
`/var/tmp` and `/dev/shm`, and the builder's arguments. So each command also gets PID, IPC and mount namespaces. The first
sketch kept one `/tmp` for each service. But when the data folder lies under `/tmp`, root has to make a mount point inside
that folder, and would have followed a link that the last build left there. It is now new for each command.

**Leaving nothing behind.** Programs on hosts have cgroups, since they must outlive whoever started them. A build must
not, so a PID namespace suits it better: the kernel empties it when its first process ends, and nothing is left to tidy
after a crash. Without root, the sandbox's reaper process is a subreaper instead. The builder's own polls of git keep
the cheaper shell guard.

## Comparisons

A controller that is not root cannot change user. A second unit to run the commands would help only under systemd, and
refusing them would take the feature from every packaged fleet. Landlock needs no privilege. The first plan allowed
everything but the controller's two folders. But in `fleetwave dev` one user owns three controllers' keys and the
admin's, so the rule is now a list of what may be read. Landlock does not govern `chmod`;
[SECURITY.md](../docs/SECURITY.md#comparisons) says what that leaves. The rules are built with `go-landlock`, but applied by hand to one
thread. The library would restrict every thread, and the command could then signal its reaper.

## Passwords

Rewriting the address with `url.insteadOf` would hide it from git's arguments, but git passes the rewritten address to
`git-remote-http` in that program's. So the login is taken out of the address, and given to a credential helper in the
environment.

## Manifests

Every step along a link rebuilt the whole path so far, and every link walked its chain again. A valid manifest of 78,823
bytes took 122 s on a busy machine, and allocated 47 GB. Positions are now indexes and each link is followed once: 3 ms
for that manifest, and 0.3 s for 200,000 links (`BenchmarkChainedLinks`). The parser was not made interruptible. The
signature and the hash are checked first, so a thief's bytes cost one hash, and revocation closes the connection that
brings more.
