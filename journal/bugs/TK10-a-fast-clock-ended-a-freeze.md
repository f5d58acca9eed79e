# TK10: a leader with a fast wall clock ended a timed freeze of the fleet

**Found by** a tester (a model).

**How it showed.** A freeze for ten days ended as soon as that controller led.

**Cause.** Its end was kept only as a time of day.

**Fix.** The end is kept on the fleet's clock too, and both times must have come.

**Cost.** The fleet's clock may not count the time without a leader, so a freeze can end late by that much.

**Test.** `state.TestAFastWallClockEndsNoFreezeOfTheFleet`
