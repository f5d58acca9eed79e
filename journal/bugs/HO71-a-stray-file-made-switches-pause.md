# HO71. A stray file in the home made each switch a pause

**Found by** a tester (a model), in "stop-fixes".

**How it showed.** A service without data had one empty file in `~/.config`, and no client got an answer for 15 s of a switch.

**Cause.** The fix of M10 took every file for data.

**Fix.** An empty file that is hidden, or in a hidden folder other than `.local/share`, is a tool's mark. Pid files and a few well-known files of tools do not count either. Going by what a program writes once it is ready was rejected: a store that saves only at its stop writes nothing while it serves (HO73). Any other file with contents therefore still counts, since nothing tells a tool's from a store's.

**Cost.** A store that keeps nothing but empty files in a hidden folder is not protected.

**Test.** `TestAToolsMarkDoesNotPutAHomeInUse` in internal/host/volume.
