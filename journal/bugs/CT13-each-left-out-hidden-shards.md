# CT13: `--each` left out the shards that a key could not see

**Found by** a tester (a model).

**How it showed.** A key for two of three shards rolled those back, said nothing of the third, and exited with 0.

**Cause.** The command took the family from the list of services, which is filtered by the caller's rights.

**Fix.** The call `GetFamily` answers about all of a family, or refuses and says how to name single shards.

**Cost.** A key for some of a family's services can no longer use `--each`, and learns how many services the family has. A grant cannot name a family yet.

**Test.** `data.txtar`, and the script.
