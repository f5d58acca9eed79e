# SE32: The upgrade stranded controllers whose log had its own disk

**Found by** a tester (a model), in "settings".

**How it showed.** With `DATA/raft` as a mount point the conversion from 0.2.0 failed, and then neither version started. With a link, the log moved to the other disk in silence.

**Cause.** The new format was marked before the converter knew that it could rename the folder.

**Fix.** It refuses a link or a mount point before it changes anything, and says how to go on. To convert inside the folder would need a second order of renames that is safe against a kill, for a layout that no document describes.

**Cost.** Such a log must be moved by hand for the upgrade.

**Test.** `TestALogOnAnotherDiskIsLeftAsItIs`.
