# OP28. A new key erased the record of a data folder

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A host was enrolled again while its data disk was not mounted, and its program started empty.

**Cause.** The records are in the identity folder, which the runbook has emptied.

**Fix.** Without records, a host that remembers having run the service refuses an absolute folder that is missing, or is empty and still root's. A named folder was covered already, by its link in `--data`. A host that has lost both its identity and `--data` cannot be told from a new one.

**Cost.** None.

**Test.** `TestAFolderOfAnEarlierVersionIsMissedWithoutARecord` in internal/host/volume.
