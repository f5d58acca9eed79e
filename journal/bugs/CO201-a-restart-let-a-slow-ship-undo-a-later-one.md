# CO201. A restart let a slow `ship` undo a later order

**Found by** a tester (a model), in "core-6".

**How it showed.** The controllers were restarted together while a `ship` was hashing. A colleague then shipped or rolled back, and the older ship went out over that.

**Cause.** A ship's beginning was read from the leader's clock, which is up to a minute ahead of an idle log. The restart set the clock back to the log's last entry, so the later order seemed earlier.

**Fix.** The leader commits a tick, and answers with its time. To answer with the time of the last entry would need no write, but two ships that begin in one idle minute could then not be ranked.

**Cost.** Each `ship` begins with a log entry in place of a confirmed read, which adds one sync of the disk. That has not been timed.

**Test.** `controller.TestARestartSetsTheClockBackBeforeNoShipsBeginning`
