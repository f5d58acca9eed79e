# HO116. A hand-over dropped lines of the log

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** Five hand-overs of six lost a line.

**Cause.** The fix of CO155 kept the log locked until the exit, so a line that had been read was not written.

**Fix.** The lock is held only for the check.

**Cost.** A disk that begins to hang in the last milliseconds still holds up the exit.

**Test.** The tester's script.
