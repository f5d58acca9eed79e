# HO85. One endless answer kept a `stop-first` service down for half of its drain

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** With `drain: 30m`, a watch that is no event stream held a rollback for 15 minutes.

**Cause.** The second fix of HO74 hurried only the streams that it could recognise.

**Fix.** In a pause, requests have four minutes at most. A slow request and an endless one look the same, so with a drain of over eight minutes either half of that or the rollback's deadline must give.

**Cost.** That form of HO74 stays.

**Test.** `TestAnEndlessAnswerLeavesAStopFirstRollbackHalfOfItsTime` in internal/host/supervisor, in virtual time.
