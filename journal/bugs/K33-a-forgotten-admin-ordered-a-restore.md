# K33: A forgotten admin could order another restore

**Found by** reading the journal, and shown by a tester (a model), in "settings".

**How it showed.** An empty controller with an old identity folder took a restore from an admin who had lost all rights.

**Cause.** It refused only the keys that its member list revokes, and that list was older than the key.

**Fix.** An enrolled admin must be in the list. The backup cannot vouch instead, since the caller brings it. A key that is in an old list, and was revoked later, still passes until a relay or a store connects: nothing on that machine knows better.

**Cost.** While no relay or store is up, a newer admin must use the controller's folder as `--identity`.

**Test.** `restore-by-an-unknown-admin.txtar`.

**Why the rest has no fix.** In one history the admin was revoked after the folder was copied. In the other nobody was, and everything else has burnt. The controller has the same folder and backup in both, and reaches nobody.
It must restore in the second. `knownbugs/run K33` shows the same for [OP8](OP8-a-removed-controller-restored-a-backup.md).
