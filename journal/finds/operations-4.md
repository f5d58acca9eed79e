# The operator's tools, fourth test

Run each as root: `python3 SCRIPT PATH-OF-FLEETWAVE`. OP77 needs `RELEASED`, the binary of 0.3.0. The finds were made at 857423b8, and are listed worst first.
Each case was run at least twice, and each control once.

## OP71. Files that root restores are not handed over

**What happens.** An operator drains a host, and restores `run.data` by putting "its files at the same path", as root. The program cannot write to them, and `doctor` finds nothing. So it is with a home (`CASE=home`). If the data folder itself is replaced too, all is handed over.

**Promise broken.** SERVICE-FILE: Data folders, "restore a backup".

**Cause.** `takeOver` in internal/host/supervisor/data.go:65 looks only at the folder's own owner.

**Showed** in every run of each case. **Control:** the folder is made anew too, or the home's file is given to its user.

## Verdicts on earlier leads

| Lead of operations-3 | Verdict |
|---|---|
| `keep` takes the backup's policy | A bug: OP70. |
| OP41 without a rollout in the backup | A bug: OP63. |
| A newer host that was off through a rotation | A bug: OP69. |
| `keep` leaves `StartFirstStated` | A bug: OP64. |
| Relabelled into a later stage | A bug: OP62. |
| A linked home whose disk is not mounted | It holds: the host refuses, says why, and starts once the disk is back. A link *within* the home is OP66. |
| Files that root copies in | A bug: OP71. |

host-fixes-2 lists no leads. Its open cases still show, in one run each: HO100 `CASE=upgrade`, HO102, and HO102 `CASE=container`.

## What held

- Three runs of random orders beside a store in its home, one from 0.3.0, lost no write. They had kills of agents and supervisors, emptied disks, labels, deletions, aborts, rotations and restores.
- The upgrade from 0.3.0 under load lost none of 8,985 writes, and changed none of 75 endings. `operations-2/upgrade-under-load.py` now exits with 1, but only because the new command prints `"excluded": []`. It passes without that field.
- From 0.2.0, a data folder and a home came through the upgrade, its rollback, a reboot on the old agent, and an emptied `--data`.
- The manual's two ways to move named folders; a host and an operator that were away for two rotations; a restore in the middle of a rotation, with an older copy of a controller's folder;
  a freeze, a bar and a deletion through a restore with restarted relays; and a service that was deleted in the backup and made again since.

## Leads

Seen once each:

- After a restore, any `hosts label` of a host that is off takes away the newer labels in its certificate, and so its services. The command does print the result.
- A reboot in the minutes between `upgrade` and the replacement of a supervisor of 0.3.0 kills a store that saves to its home for over 30 s, if the package is still 0.3.0.

Only read:

- `Keep` does not refuse a dismissal as the last goal, and a host serves one. With empty relays, that could withdraw every release. Three tries did not show it, probably since the hosts' labels came back before `keep`.
- `fleetwave-programs.service` is not ordered after a data disk that is mounted with `nofail`, so a shutdown may unmount that while a program saves.
