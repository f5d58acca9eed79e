# The operator's tools, third test

## What held

`orders-under-load.py` gives random orders beside a program that saves only as it stops: restores from a backup and from a log, rotations, new controllers, new keys, emptied disks, reboots and labels.
Two whole runs, one from 0.3.0, lost no write in about 130 orders. Data folders and homes also came through an upgrade from 0.2.0 and from 0.3.0, its rollback, and a reboot.

## Leads

- Seen once, in OP52's control: `keep` takes a rollout over under the backup's policy, so a bake of five minutes ended as a success at once.

These were only read:

- OP41 may need no rollout in the backup: a relabelled host that returns after `keep` may find one running.
- A host that enrolled after the backup, and was off through a rotation before the restore, never comes back on record.
- `keep` leaves the backup's `StartFirstStated`, so two programs may share a home that the newer file no longer shares.
- A host that is relabelled into a later stage may return to a former `run.data`.
- A home that an operator has linked to another disk starts empty if that disk is not mounted (`findHome`).
- Files that root copies into an existing data folder, as "restore a backup" says, are not handed over (`takeOver`).
