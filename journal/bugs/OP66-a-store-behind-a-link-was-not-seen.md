# OP66. A store behind a link in the home was not seen

**Found by** a tester (a model) of the operator's tools.

**How it showed.** An operator moved `~/db` to a larger disk and left a link. The next `ship` ran two programs on it.

**Cause.** Only regular files counted.

**Fix.** A link counts if somebody else than the home's owner made it, or if it leads to a folder of that owner. Links that programs use as locks lead nowhere, and still do not count.

**Cost.** A service with such a link pauses at each switch until its file states `start-first`.

**Test.** `TestALinkToFilesThatWereMovedPutsAHomeInUse` in internal/host/volume.
