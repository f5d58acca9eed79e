# HO115. A start changed the mode of a moved home's parent

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** A home had been moved behind a link, and the folder above it got the mode 0711.

**Cause.** The note of the set-up was written with a function that also sets the folder's mode.

**Fix.** The folder is only made, if it is missing.

**Cost.** None.

**Test.** `TestANoteLeavesTheModeOfAHomesParent` in internal/host/volume.
