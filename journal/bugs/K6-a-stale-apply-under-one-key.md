# K6: a stale `apply` under one key takes back a change

**Found by** reading the code (a model), and shown by a tester (a model), in "orders".

**How it showed.** Two people shared a key file. One applied an older copy, and hosts lost the other's change.

**Cause.** The guard knows operators by their names.

**Fix.** None. It is open. These two histories send the same requests:

1. A pipeline applies `POOL: small`, then `POOL: large`, and after a revert in git `POOL: small`, each time from a fresh machine. The last must be carried out.
2. Bob applies `small`, Ann applies `large` with the same key, and Bob applies his older copy. The last must be refused.

Telling callers apart by their machine or their identity's folder was considered, and refuses the first too. A key for each person, or `--if-version`, tells them apart.

**Cost.** None.

**Test.** The tester's script.
