# The fixes to hosts and builders, after 0.5.0

The tester was a model, and had about half an hour.

## HF1 (W, plain use, REGRESSION from PR39): a shell loop outlives its stop signal
Needs `stop_signal_to: main` and a command that is a shell script with no trap (`while :; do ./job; done`, or a respawn loop: CASE=respawn).
The signal kills the job in hand; the shell is never signalled and starts the next. A rolled-back build began 12 jobs in 12 s, and goes on for the whole drain (for good with `forever`). The replaced build never stopped either.
Promise: once a rollback is committed no host starts the bad build again. 0.5.0 passes; so does the control.
Cause: signalMain uses contain.PastShells for stops, and signalToStop signals the others only once the first process has exited.
Fix: for a stop, signal the passed-over shells (and the rest) as soon as the chosen child has exited; or use PastShells only for reloads.

## HF5 (P, plain use, REGRESSION from LD1's showWholeHistory): a squashed hotfix cannot be built
Needs a fix made on a commit of Fleetwave's (as docs/HOTFIXES.md says), the hold ended, and a squash whose message quotes the request's commits (GitHub's default). The made commit is now among those, with its `Fleetwave-Stands-For:` line.
The builder grafts the squash: `git replace: new commit is the same as the old one`, a setback at every try, so the commit waits. With commits in between (CASE=count) it builds with those cut from its history, and `git rev-list --count` does not advance. 0.5.0 and the control pass.
Cause: mirror.standsFor believes the trailer in any commit. Fix: require Fleetwave as author and the subject "Build ... without"; also skip the graft if the parent is already right.

## HF4 (L, a boot without a disk; OU7 incomplete): a bind mount hides that a :rw mount's disk is missing
The mount names a bind mount (fstab) of the disk's folder, which is made over the folder beneath when the disk is absent. The container starts empty and confirms a write that is hidden later. CASE=within: the disk is mounted inside the named folder.
Promise: STORAGE.md, "The same holds for a :rw mount whose disk is not mounted". Not run on 0.5.0, which has no check of mounts at all.
Cause: CheckMounts asks only whether the recorded mount point is a mount point. Fix: record the file system's identity (statfs f_fsid/type) unless it is tmpfs, and the mounts below the folder.

## HF2 (P, plain use; PR39 incomplete): a reload's signal misses a program behind a wrapper
`helper & ; app`: an elder child that handles SIGHUP (every Go program does, by /proc; not run) takes the signal, and sound data is rolled back. CASE=exit: bash with `trap ... EXIT` catches all fatal signals, so it is not passed over, and all readers are restarted (clients saw no failure in my run).
Promise: DATA.md, "A shell that has no trap for it is passed over, and its child gets it". Not run on 0.5.0, where the shell itself dies (PR39).
Cause: PastShells takes the eldest child that handles it. Fix: prefer the foreground child (the youngest, or the one that does not ignore SIGINT/SIGQUIT as background jobs do), or the one that has the port.

## HF3 (W, rare; PR43 incomplete): live data is ignored while a link's change is held
`output: config/live -> v1`, `hold: true`. A commit turns the link to v2 and is held. A change to v1, which hosts serve, is "ignored: it changes nothing under source.paths", and ships only with a later change to v2. 0.5.0 ignores all such changes (PR43; not run).
Cause: observe calls sourceAt for the branch's commit alone. Fix: add the link's targets before each held change (or in the stable release).

## HF6 (W, plain use; the new shipment ids, a2730316): rollback --each misses a shard that took two commits at once
A family follows a branch. One push has c1 (every shard) and c2 (shard 0). Shard 0 ships c2, the others c1. If they depart later (1 of 2 runs by chance; the script fixes the order with a freeze), `rollback --each` undoes c1 in them, exits 0, and leaves shard 0 on c1's data: "that shipment did not change its data".
The journal admits "the last is the one that departed last", but the shard is left on data of that very shipment, with a false reason. Promise: DATA.md, "undoes the last shipment in the shards whose data it has changed". Not run on 0.5.0.
Cause: a train's shipment id is the release's commit alone. Fix: in ToUndo, match a rollout whose batch contains that commit, or refuse.

## Fixes rerun
HF4 (both cases) and HF5 (both cases) pass at c5998037.

## What held
- Upgrade from 0.5.0 with data in memory, with and without `--build-memory auto`: crash, reboot, rollback, agent back and forth, emptied --data.
- The union driver of d09aba64, run by itself: 945 random undos, 195 conflicts, no wrong result (unique lines, LF and CRLF).
- `rollback --each` past new readers (running or ended, with and without stages), and its repeat.
- e815022d: /var/tmp outlasts drain, exclusion and reboot; log rotation on the lone thread; a run.user's scratch home in /etc/passwd.

## Leads
- `run.user: root` with `home: scratch` still has /root in /etc/passwd (seen once; listGivenHome needs s.User), though STORAGE.md names no exception.
- By reading only: HF4's fix records a passing mount (a backup disk) within a :rw folder, and then refuses every restart once that is unmounted.
- By reading only: the records of :rw mounts do not outlive an emptied identity folder; OU4's link is dropped if the home's disk is missing just then.
- By reading only: a shell that catches SIGINT (bash always does) is not passed over for `stop_signal: SIGINT`.
- Read but not run: OT12, OU1, OU4, OU8, HB7 to HB9, PR41, TN2, TN6 to TN9, TN11, TN13, TN14, CT1 to CT3, CL18, CS5, inherited homes, the stop at half of a rollback's deadline. UW9: only its page.
