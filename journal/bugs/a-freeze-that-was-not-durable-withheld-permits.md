# A freeze that was not durable withheld every permit

**Found by** reading the fix that takes freezes through a restore.

**How it showed.** In virtual time: a bare majority lost its stores just as a service was frozen. No host got a permit for the stable release until a store was back.

**Cause.** The freeze is part of the goal, and any change beyond the assignments gave every group a new epoch. A goal that is not durable is not published, and permits need both to agree.

**Fix.** What operators have stopped no longer counts in a group's epoch. Hosts are still sent the goal.

**Cost.** None.

**Test.** `TestAFreezeThatIsNotDurableWithholdsNoPermit`.
