# HO74. A `stop-first` switch cut a request within its drain

**Found by** a tester (a model) that tried to break the fixes for stopping.

**How it showed.** With `drain: 2m` behind the `http` front, a request of 40 s got a 502 after 30.

**Cause.** The fix of HO10 gave every client 15 s, although that front never waits for an idle one.

**Fix.** There they have half of the drain, up to two minutes. Without any bound, one stream could keep a rollback from its deadline.

**Cost.** With a drain of over four minutes, a request has less time than in 0.3.0.

**Test.** `TestARequestKeepsHalfOfAStatedDrainUnderStopFirst` in internal/host/supervisor.
