# HO74. A `stop-first` switch cut a request within its drain

**Found by** a tester (a model) that tried to break the fixes for stopping.

**How it showed.** With `drain: 2m` behind the `http` front, a request of 40 s got a 502 after 30.

**Cause.** The fix of HO10 gave every client 15 s, although that front never waits for an idle one.

**Fix.** There they have half of the drain, up to two minutes. Without any bound, one stream could keep a rollback from its deadline.

**Cost.** With a drain of over four minutes, a request has less time than in 0.3.0.

**Test.** `TestARequestKeepsHalfOfAStatedDrainUnderStopFirst` in internal/host/supervisor.

**Later** the front learnt to tell a request from a stream, by an upgrade or by the type of its answer. Only streams are hurried now, so a sound program's requests have half of any drain again, except at a shutdown.
The cost is that an endless answer of another type holds a `stop-first` switch for that long, as in 0.3.0. [K46](K46-a-fourth-switch-killed-a-request.md) has the same mechanism, and its test.
That broke the rollback's ten minutes, so requests now have [four minutes at most](HO85-an-endless-answer-held-a-rollback.md).
