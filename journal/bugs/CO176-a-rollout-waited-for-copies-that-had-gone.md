# CO176. A rollout waited for copies of a host that had long gone

**Found by** a tester (a model), in "core-fixes-3". The fix of [K36](K36-copies-of-a-host-counted-as-one.md) caused it.

**How it showed.** A rollout that began within ten minutes of the last copy's end waited until its deadline, although the finding had lapsed.

**Cause.** A rollout kept a finding for good, to bridge the moments in which no copy is connected.

**Fix.** It keeps it for a minute after the last report.

**Cost.** None.

**Test.** `TestARolloutGoesOnOnceTheFindingOfCopiesHasLapsed`.
