# HO70. A program that saved through its own port was cut off

**Found by** a tester (a model) that tried to break the fixes for stopping.

**How it showed.** Its handler of the stop signal fetched a dump from `$PORT`. That connection was reset after 15 s, and nothing was saved.

**Cause.** The fix of HO12 reset every connection that the program had accepted.

**Fix.** Those whose other end is held by the program's own processes are spared.

**Cost.** One more listing of sockets at each look during a drain.

**Test.** `TestAProgramsOwnConnectionToItsPortIsNotCutOff` in internal/host/supervisor.
