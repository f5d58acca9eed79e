# CO202. A slow `ship` passed a later freeze, or ended a later pause

**Found by** a tester (a model), in "core-6".

**How it showed.** A colleague froze the service during the upload of `ship --despite-freeze`, or paused the running rollout during that of a plain one. The build reached every host.

**Cause.** Neither order had a time, so neither counted as a later one.

**Fix.** The service's record has the time of each. A ship that was begun before one that still holds is refused.

**Cost.** Two added fields. An order that a leader of 0.3.0 took has no time.

**Test.** `state.TestAShipPassesNoFreezeOrPauseThatCameAfterItWasBegun`
