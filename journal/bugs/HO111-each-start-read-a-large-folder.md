# HO111. Each start read a large folder whole

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** With a million files in one folder, each start waited for 6.5 s.

**Cause.** The fix of OP71 bounded a walk that reads each folder whole before it looks at any entry.

**Fix.** It reads the names one by one.

**Cost.** None.

**Test.** The tester's script. `TestFilesThatRootHasRestoredAreHandedOver` covers the walk, and not its time.
