# A file states what its home is for

**The problem.** Every program had a home that lasted and could be written to, and no file said whether it mattered. So hosts looked into it, and guessed from names, sizes and times
whether to stop the program first, wait for it, or refuse to start without its files. Each refinement bred a narrower bug:

| The guess | It lost data | It stopped a service that had none |
|---|---|---|
| An empty home holds no store. | M10, HO72, HO73 | |
| A file in a home is a store's. | | HO71, HO88, HO100, HO102, HO110 |
| The home of root, or of an agent without root, is nobody's. | OP60 | |
| A change of user may leave these files behind. | OP61, HO113, CO190 | |

**The rule.** `run.home` is `read-only`, `scratch` or `data`. A home that is data is the service's, whoever the user is, and follows the rules of `run.data`.

| Option | Result |
|---|---|
| Refine the guess. | Each earlier fix added a list of names or a time stamp. A store that saves only at its stop shows nothing to any of them. |
| Require the key. | No default is both safe and free of pauses, so this closes the most. But every file gains a line, and every pipeline breaks at the upgrade. |
| `scratch` by default. | A store would confirm writes, and lose them at each start. |
| `data` by default. | Every switch is a pause. One dotfile and an open stream cost 30.4 s, against 0.1 s with `scratch`. |
| **Read-only by default.** | A store that syncs its writes confirmed 0 of 35, and so lost none. One that saves only at its stop still loses them, but fails as it stops, which `status` shows. |

The figures are from a throwaway patch that came before this change, with the scripts ZA1 to ZA3. On the finished code, in one run each, ZA1 confirmed 0 of 34 writes by default and kept 167 of 167 with `data`, and ZA3's longest gap was 0.1 s.

## The upgrade

A host may be offline for weeks, so there is no moment at which the leader knows every home. The migration is therefore no step of the state's. A host that finds files treats the home as data
at once, and reports that until the goal says so too. The goal has one number, `data_home_through`: zero, every release, or the last release before an operator abandoned the home.
Since it is no part of a release, no release's id changes, nothing restarts, and no rollback takes a home away.

Three first ideas were wrong:

- **One look, when the new agent starts.** The old program is still running, and may write its first file as it stops. So a former home is looked into until its last program has ended.
  If the files come that late, the successor is started again.
- **Read-only for every start after the upgrade.** A stable release that writes a pid file would then fail at its next reboot, with nothing to go back to. A release from before the upgrade keeps
  its former home, and the new rule arrives with a rollout, which can fail safely.
- **Let the host's records decide whether to look into the home of a `run.user`.** A new host has none either, and would take `/root` for a store. The agent's memory says which releases it has inherited.

Two mistakes showed only in tests. A read-only home with the mode 0555 kept an agent without root from emptying its own `--data`, so that home is now in memory.
And since a home is now recorded while it is still empty, one that had been moved behind a link was taken for missing.

A tester, which was a model, found a third. An abandoned home ended with the next sequence, so with `--hold` a new secret took the old settings off their files.
It now ends only for settings that state another home.

The script ZA5 upgrades a fleet of 0.4.0 under load, with the only host that has files offline.

**What it costs.** A service that only logged to its home, or ran as a user whose home has other files, becomes data too, and pauses at each switch until somebody abandons the home. The other mistake cannot be undone.

## Data folders do not move

A rollout could change `run.data`, and moved no files. Each way back then hid what had been written since: an abort (OP67), a relabelling in two steps (OP96), and others that had each got a check.
`apply` now refuses the change, and most of those checks are gone. A file may still add a folder, so the refusal to move a host into a stage that lacks it was first deleted, and then brought back.
A verdict, an abort or two relabellings can still give a host a release from before the folder. That program does not know `$DATA`, so no check would show it the files, and to refuse the way back would keep a bad build. They stay in the folder for the next release.
A folder can be mistyped. So one that only a failed rollout had can be changed, but if a wave has served with it that takes `--abandon-data`.

## A drain is stated

A program with data was waited for without limit unless its file stated `drain`, so a hung one kept its host from a rollback (K26). To kill it by default loses writes. A file must now choose, and `forever` is one choice.
That mark is outside the run section and means what leaving the key out did, so stating it changes no release, and an agent of 0.4.0 obeys it.

## Temporary folders and processes

Programs of different services shared `/tmp` and saw each other's arguments (M30).

| Option | Result |
|---|---|
| `TMPDIR` alone. | It hides nothing, and a deep folder breaks the 108 bytes of a socket's path. |
| A namespace of process ids. | Supervisors adopt and signal programs by their ids, and each program would need an init. |
| A `/tmp` for each start. | A lock there would no longer keep the old and the new program apart. |
| **A `/tmp` for each service, and `/proc` with `hidepid`.** | It needs only the mount namespace that programs had already, and Linux 5.8. |

A program with a `run.user` keeps the machine's `/tmp`: that user's other processes can reach its files in any case, and it is the way to a socket that a database has there.

## Limits in a container

A cgroup of version 2 that has processes cannot pass controllers on, unless it is the machine's root. A host that is a container has its agent in such a cgroup, so no program with `run.limits` started (PR38).
The supervisor now first moves those processes to a cgroup below. To wait for the kernel's refusal would not do: it accepts `cpu` and `pids` there, and then allows no further cgroups.
