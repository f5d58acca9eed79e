# HO27. After a rollback from a root image the program could not read its data

**Found by** a tester (a model), in "hosts".

**How it showed.** A file that the root image had written stayed root's.

**Cause.** The top folder still had the right owner, so nothing was handed over.

**Fix.** The supervisor notes each program's user beside the folder's record, and hands over when that changes. Walking the folder at every start was rejected as too slow for large ones.

**Cost.** One synced write when the user changes.

**Test.** `TestTheFilesOfEveryFormerUserAreHandedOver` in internal/host/supervisor.
