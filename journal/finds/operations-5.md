# The operator's tools, fifth test

Run each as root: `python3 SCRIPT PATH-OF-FLEETWAVE`. The finds were made at 2411f951. Each case was run at least twice, and each control once. At 857423b8 only the first case of each was run, once.

## What held

- `operations-3/orders-under-load.py`, two runs, one from 0.3.0: no write was lost.
- `operations-2/upgrade-under-load.py` from 857423b8: 7,434 writes and 123 endings. Its agents probably stayed as they were, since the new binary's version, `(devel)`, counts as older.
- Pairs of services with the same random orders, one of them through a restore: two runs agreed, one with a backup of 0.3.0. A third differed only in a sample taken during a rollback, and a fourth led to OP94.
- Homes under `--volumes`, through emptied disks, new keys, renamed and closed folders; an emptied `--data` under a running program with the package of 0.3.0; a host of 0.3.0 that cannot upgrade itself;
  a deletion through a rotation, and through a restore with restarted relays; a corrected setting at a gate through a restore.

## Leads

These were only read.

- A rollback that a restore has lost leaves its mark on the next rollout's baseline.
- An excluded host can be relabelled out of a stage in the last wave of a rollout that moves `run.data`.
- A hand-over of restored files that is interrupted after its first 1,000 is never finished.
- Replacing both stores in turn after a restore loses the builds of a service that the backup lacks.
