# SE15: `keep` without an answer stopped programs

**Found by** a tester (a model), in "settings".

**How it showed.** The service was first shipped after the backup. `keep` exited with 0 while no node answered, and hosts stopped it on their return.

**Cause.** A goal was demanded only if the record had a release.

**Fix.** It is always demanded. If enough nodes answer ([SE27](SE27-keep-believed-one-stale-host.md)), none has a goal and the record has no release, the command keeps the record.

**Cost.** None beyond SE27's.

**Test.** `TestKeepNeedsAGoalEvenIfTheRecordHasNoRelease`.
