# HO105. A store in a hidden folder lost its record

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** By reading. A store moves its log into a hidden table as it starts. That then passed for a tool's file, so the home was no longer missed.

**Cause.** The first fix of HO102 recorded no home for files that only starts had written.

**Fix.** That was undone. A hidden log that has changed also keeps the next start's files from passing for a tool's before a kill.

**Cost.** A hung program with both a hidden log and a tool's file that each start rewrites is waited for.

**Test.** `TestAHomeIsMissedForAHiddenFileThatAStartHasMade` and `TestAStartMayMoveWritesFromAHiddenLog` in internal/host/volume.
